import { requireValid } from "./codec.ts";
import { checkInbound } from "./decline.ts";
import { DepositFollower, type DepositPage, type FollowOptions } from "./deposits.ts";
import { Endpoint } from "./endpoint.ts";
import { EndpointPool } from "./endpoints.ts";
import { RejectionError, sanitizeText } from "./errors.ts";
import { formatAddress, parseAddress, type Signer } from "./keys.ts";
import { Ledger } from "./ledger.ts";
import { Lookup } from "./lookup.ts";
import { type Network, parseGatewayOperators, parseUrls, selectRoute } from "./network.ts";
import type { WebSocketClass } from "./socket.ts";
import { type Denom, verifyBalances } from "./state.ts";
import type { Status } from "./status.ts";
import { computeTimeoutHeight, estimateTip, MAX_TIMEOUT_MS } from "./timeout.ts";
import { decodeTransaction, MAX_SEQUENCED_VALIDITY_MS, MAX_VALIDITY_MS, type SignedTransaction, signTransaction, type UnsignedTransaction } from "./transaction.ts";
import { parseBytes } from "./transport.ts";
import { Waiter, type WaitOptions } from "./wait.ts";

const DEFAULT_VALIDITY_MS = 120_000;
const DEFAULT_TIMEOUT_MS = 600_000;

export interface ClientOptions {
  /**
   * Whether the validators of the network file take part in quorums. The default is true, except in a browser with
   * at least two gateway operators. With false, a single operator is trusted about the current validator set.
   */
  useValidators?: boolean;
  /** Replaces the global fetch, for example to add a proxy or a certificate authority. */
  fetch?: typeof fetch;
  /**
   * Carries all waits at a gateway on one connection. Without it, each wait is an HTTP stream. The default is the
   * global WebSocket, unless fetch is set, whose proxy or certificate authority it would bypass.
   */
  WebSocket?: WebSocketClass;
}

export interface CallOptions {
  signal?: AbortSignal;
}

export interface PaymentRequest {
  /** Its prefix selects the ledger that credits the payment. */
  receiver: string;
  /** The token's name on the paying ledger. */
  denom: string;
  /** In base units. */
  amount: bigint;
  /** Paid on top of amount. By default the denom's minimum fee. */
  fee?: bigint;
  memo?: string;
  /** How long a block can execute the transaction: by default 2 minutes, and at most 5, or 5 days with a sequence. */
  validityMs?: number;
  /** Makes the payment execute only after the signer's lower numbers, at most one per number. See getAccountSequence. */
  sequence?: bigint;
}

export interface TransferRequest extends PaymentRequest {
  /** By default 0, which is unordered and open to all. */
  channelId?: bigint;
  /** How long the transfer can be credited before it becomes refundable: by default 10 minutes, and at most 30 days. */
  timeoutMs?: number;
}

export interface Balances {
  height: bigint;
  /** Maps each denom with a nonzero balance to its base units. */
  amounts: Map<string, bigint>;
}

/** Only signed bytes can give `not_included`, since it depends on their network, ledger and validity window. */
type TransactionReference = Pick<SignedTransaction, "encoded"> | { ledgerId: string; id: string };

/** Verifies every answer against the network file. It closes idle connections by itself. */
export class Client {
  readonly #network: Network;
  readonly #ledgers: Ledger[];

  constructor(network: Network, { useValidators, fetch, WebSocket }: ClientOptions = {}) {
    const transports = { fetch: fetch ?? globalThis.fetch, WebSocket: WebSocket ?? (fetch ? undefined : globalThis.WebSocket) };
    const operators = parseGatewayOperators(network.gateways);
    const gateways = operators.flatMap((urls, index) => urls.map((url) => new Endpoint(url, { isOperator: true, index }, transports)));
    if (gateways.length === 0) throw new RejectionError("invalid_field", "the network file lists no gateways");
    useValidators ??= operators.length < 2 || !("location" in globalThis);
    this.#network = network;
    this.#ledgers = network.ledgers.map((config) => {
      const urls = parseUrls("endpoints", useValidators ? config.endpoints : []);
      const validators = urls.map((url, index) => new Endpoint(url, { isOperator: false, index }, transports));
      const roster = { validatorCount: urls.length, operatorCount: operators.length, hasSingleMember: config.validators.length === 1 };
      return new Ledger(config, new EndpointPool(config.id, gateways, validators, roster));
    });
  }

  /** Returns the proven denoms of a ledger, with their minimum fees. */
  async getDenoms(ledgerId: string, { signal }: CallOptions = {}): Promise<Denom[]> {
    return (await selectRoute(this.#ledgers, ledgerId)[0].getTip({ signal })).value;
  }

  /** Returns proven balances that reflect every transfer that this client has seen. */
  async getBalances(addressText: string, { signal }: CallOptions = {}): Promise<Balances> {
    const { ledgerId, address } = parseAddress(addressText);
    const [ledger] = selectRoute(this.#ledgers, ledgerId);
    const onlyGateway = ledger.watchedGateway;
    ledger.watchedGateway = undefined;
    const { height, value } = await ledger.queryLatest(
      (endpoint, minHeight, requestSignal) => {
        const request = { address: formatAddress(ledgerId, address), minHeight: String(minHeight) };
        return endpoint.getBalances(ledgerId, request, requestSignal);
      },
      ({ trailer }, response) => verifyBalances(trailer.balancesRoot, address, parseBytes(response.proof)),
      { signal, onlyGateway },
    );
    const lastIndex = Math.max(...value.keys());
    if (lastIndex >= ledger.denoms.length) await ledger.getTip({ signal });
    requireValid(lastIndex < ledger.denoms.length, `denom index ${lastIndex} is not among the denoms of ${ledgerId}`);
    return { height, amounts: new Map([...value].map(([denomIndex, amount]) => [ledger.denoms[denomIndex].name, amount])) };
  }

  /** Returns the proven number that the next sequenced payment of an address needs. */
  async getAccountSequence(addressText: string, { signal }: CallOptions = {}): Promise<bigint> {
    const { ledgerId, address } = parseAddress(addressText);
    return (await selectRoute(this.#ledgers, ledgerId)[0].getAccountSequence(address, signal)).value;
  }

  /** Yields the payments to an address as blocks arrive. It outlasts outages, but fails if every endpoint lacks a block. */
  followDeposits(addressText: string, options: FollowOptions): AsyncGenerator<DepositPage, never> {
    const { ledgerId, address } = parseAddress(addressText);
    return new DepositFollower(selectRoute(this.#ledgers, ledgerId), address).followPages(options);
  }

  /** Signs a transfer to the receiver's ledger from the other one, unless that ledger's parameters would decline it. It submits nothing. */
  async signTransfer(signer: Signer, request: TransferRequest, { signal }: CallOptions = {}): Promise<SignedTransaction> {
    const [destination, source] = selectRoute(this.#ledgers, parseAddress(request.receiver).ledgerId);
    const timeoutBlocks = countBlocks(destination, "timeoutMs", request.timeoutMs ?? DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS);
    const [payment, tip] = await Promise.all([buildPayment(source, request, signal), estimateTip(source, destination, signal)]);
    if (tip.value) checkInbound(payment, destination.id, tip.value);
    const transfer = { channelId: request.channelId ?? 0n, timeoutHeight: await computeTimeoutHeight(source, destination, tip.height, timeoutBlocks, signal) };
    return signTransaction(this.#network, signer, { ...payment, transfer });
  }

  /** Signs a payment within the receiver's ledger. It submits nothing. */
  async signSend(signer: Signer, request: PaymentRequest, { signal }: CallOptions = {}): Promise<SignedTransaction> {
    const [ledger] = selectRoute(this.#ledgers, parseAddress(request.receiver).ledgerId);
    return signTransaction(this.#network, signer, await buildPayment(ledger, request, signal));
  }

  /**
   * Submits a transaction and waits as wait does. Repeating the call never pays twice. A RejectionError is not
   * final: sign a replacement only once wait gives `not_included`.
   */
  async submitAndWait({ encoded }: Pick<SignedTransaction, "encoded">, options: WaitOptions = {}): Promise<Status> {
    return new Waiter(this.#createLookup({ encoded }), options, encoded).run();
  }

  /** Returns at options.until or at a final state, which the caller must check. It throws HistoryPrunedError if none can be proven. */
  async wait(transaction: TransactionReference, options: WaitOptions = {}): Promise<Status> {
    return new Waiter(this.#createLookup(transaction), options).run();
  }

  /** Returns the most advanced state that the endpoints prove. `unknown` does not mean that the transaction failed. */
  async getStatus(transaction: TransactionReference, { signal }: CallOptions = {}): Promise<Status> {
    return this.#createLookup(transaction).getStatus(signal);
  }

  #createLookup(reference: TransactionReference): Lookup {
    if ("encoded" in reference) {
      const transaction = decodeTransaction(this.#network, reference.encoded);
      return new Lookup(selectRoute(this.#ledgers, transaction.ledgerId), transaction);
    }
    const id = reference.id.trim().toLowerCase();
    if (!/^[0-9a-f]{64}$/.test(id)) throw new RejectionError("invalid_field", `id is "${sanitizeText(id)}", expected 64 hexadecimal digits`);
    return new Lookup(selectRoute(this.#ledgers, reference.ledgerId), id);
  }
}

function countBlocks({ config }: Ledger, field: string, durationMs: number, maxDurationMs: number): bigint {
  if (!(durationMs > 0 && durationMs <= maxDurationMs)) {
    throw new RejectionError("invalid_field", `${field} is ${durationMs}, expected 1 to ${maxDurationMs}`);
  }
  return BigInt(Math.min(Math.ceil(durationMs / config.blockIntervalMs), Math.floor(maxDurationMs / config.blockIntervalMs)));
}

async function buildPayment(source: Ledger, request: PaymentRequest, signal?: AbortSignal): Promise<UnsignedTransaction> {
  const { receiver, denom, amount, memo } = request;
  const maxValidityMs = request.sequence === undefined ? MAX_VALIDITY_MS : MAX_SEQUENCED_VALIDITY_MS;
  const validityBlocks = countBlocks(source, "validityMs", request.validityMs ?? DEFAULT_VALIDITY_MS, maxValidityMs);
  const tip = await source.getSigningTip(typeof request.fee === "bigint" ? undefined : denom, signal);
  const listed = tip.value.find(({ name }) => name === denom);
  if (!listed) {
    const names = tip.value.map(({ name }) => name).join(", ");
    throw new RejectionError("unknown_denom", `denom is "${sanitizeText(denom)}", but the paying ledger ${source.id} has ${names}`);
  }
  const sequence = request.sequence === undefined ? undefined : { number: request.sequence, validFromHeight: tip.height };
  return { ledgerId: source.id, validUntilHeight: tip.height + validityBlocks, sequence, receiver, denom, amount, memo, fee: request.fee ?? listed.minimumFee };
}
