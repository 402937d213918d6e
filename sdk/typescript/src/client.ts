import { mapConcurrently, submitTransactions } from "./bulk.ts";
import { type Checkpoint, CHECKPOINT_VERSION } from "./checkpoint.ts";
import { requireValid } from "./codec.ts";
import { bindCredentials } from "./credentials.ts";
import { checkTransfer } from "./decline.ts";
import { DepositFollower, type DepositPage, type FollowOptions } from "./deposits.ts";
import { Endpoint } from "./endpoint.ts";
import { EndpointPool } from "./endpoints.ts";
import { PaymentConflictError, RejectionError, sanitizeText, UnavailableError } from "./errors.ts";
import { type FeeOptions, selectDefaultFee } from "./fee.ts";
import { keepSocketOpen } from "./keepalive.ts";
import { formatAddress, getAddress, parseAddress, type Signer } from "./keys.ts";
import { Ledger } from "./ledger.ts";
import { Lookup } from "./lookup.ts";
import { getNextSlotTime, type Network, parseGatewayOperators, parseUrls, selectRoute } from "./network.ts";
import { Operators } from "./operators.ts";
import { completePayment, type Payment } from "./pay.ts";
import { derivePaymentId } from "./payment-id.ts";
import { AmbiguousIdError, hasTwoSpellings, SpelledPayment } from "./payment-spellings.ts";
import { isClaim } from "./payment-text.ts";
import { findPayment, getPaymentStatus, type Intent, type LedgerPair, PaymentWaiter } from "./payment-wait.ts";
import type { WebSocketClass } from "./socket.ts";
import { isStalled } from "./stall.ts";
import { type Denom, verifyBalances } from "./state.ts";
import type { Status, UnusedId } from "./status.ts";
import { computeTimeoutHeight, estimateTip, MAX_TIMEOUT_MS } from "./timeout.ts";
import { runUntilAbort } from "./timers.ts";
import { decodeTransaction, MAX_SEQUENCED_VALIDITY_MS, MAX_VALIDITY_MS, parseReceiver, signCancel, type SignedTransaction, signTransaction, type UnsignedTransaction } from "./transaction.ts";
import { parseBytes } from "./transport.ts";
import type { UnusualOptions } from "./unusual.ts";
import { checkWaitOptions, Waiter, type WaitOptions } from "./wait.ts";

const DEFAULT_VALIDITY_MS = 120_000;
const DEFAULT_TIMEOUT_MS = 600_000;
/** What a quote allows for each of submitting, finalizing and relaying, unless that is over half a block interval. */
const QUOTE_MARGIN_MS = 500;
/** The queries of one getStatuses call that run at once. */
const MAX_CONCURRENT_QUERIES = 64;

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

export interface PaymentRequest extends UnusualOptions, FeeOptions {
  /** The caller's identifier, such as a withdrawal's UUID. The paying ledger executes at most one transaction per signer and id. */
  id?: string;
  /** Its prefix selects the ledger that credits the payment. */
  receiver: string;
  /** The token's name on the paying ledger. */
  denom: string;
  /** In base units. */
  amount: bigint;
  /** Paid on top of amount. The least fee is the denom's minimum fee, or twice that with an id. For the default, see maxFeeMultiple. */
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

export interface SpellingOptions {
  /**
   * Ignores the normalized spelling of id, under which `proofrelay payout` and the custody service pay. Without it, a call reports
   * their payment of id, and throws PaymentConflictError if a payment of that spelling may belong to this id or to another. Set it
   * if "Ab" and "ab" are different payments, and neither program uses the key.
   */
  exactId?: boolean;
}

export interface PayRequest extends TransferRequest, SpellingOptions {
  /** The ledger that pays. The payment is a send if the receiver is on it. Each ledger has its own IDs. */
  ledgerId: string;
  id: string;
}

export interface CancelRequest extends UnusualOptions, FeeOptions, SpellingOptions {
  /** These two are those of the payment. */
  ledgerId: string;
  id: string;
  /** Any denom of the ledger. */
  feeDenom: string;
  /** Paid only if the cancel uses the ID. The least fee is twice the denom's minimum fee. For the default, see maxFeeMultiple. */
  fee?: bigint;
}

export type QuoteRequest = Pick<PayRequest, "ledgerId" | "receiver" | "denom" | "maxFeeMultiple"> & Pick<PaymentRequest, "id">;

export interface Quote {
  /** The default fee of such a payment, in base units of its denom. */
  fee: bigint;
  /** When the block schedule expects the receiver to have the funds, if the payment is submitted now. */
  arrivalTime: Date;
  /** A ledger of the payment that is stalled or unreachable. arrivalTime then does not hold. */
  stalledLedgerId?: string;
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
  readonly #hasSockets: boolean;

  constructor(network: Network, { useValidators, fetch, WebSocket }: ClientOptions = {}) {
    const transports = { fetch: fetch ?? globalThis.fetch, WebSocket: WebSocket ?? (fetch ? undefined : globalThis.WebSocket) };
    const operators = parseGatewayOperators(network.gateways);
    const gateways = operators.flatMap((urls, index) => urls.map((url) => new Endpoint(url, { isOperator: true, index }, transports)));
    if (gateways.length === 0) throw new RejectionError("invalid_field", "the network file lists no gateways");
    useValidators ??= operators.length < 2 || !("location" in globalThis);
    this.#network = network;
    this.#hasSockets = !!transports.WebSocket;
    const operatorKeys = Operators.create(network);
    this.#ledgers = network.ledgers.map((config) => {
      const urls = parseUrls("endpoints", useValidators ? config.endpoints : []);
      const validators = urls.map((url, index) => new Endpoint(url, { isOperator: false, index }, transports));
      const roster = { validatorCount: urls.length, operatorCount: operators.length, hasSingleMember: config.validators.length === 1 };
      const mirrors = parseUrls("archives", config.archives).map((url) => bindCredentials(url, transports.fetch));
      return new Ledger(config, new EndpointPool(config.id, gateways, validators, roster), operatorKeys, mirrors);
    });
  }

  /**
   * Keeps a socket to one gateway open until signal aborts, and then resolves. Payments in that time need no handshake.
   * A lost socket is replaced, at another gateway if there is one. Without this call, an idle socket closes after 2 s.
   */
  async stayOnline({ signal }: Required<CallOptions>): Promise<void> {
    if (!this.#hasSockets) throw new RejectionError("invalid_field", "stayOnline needs a global WebSocket or the option WebSocket");
    await keepSocketOpen(this.#ledgers[0].pool, signal);
  }

  /** Returns the validator sets at the verified tips of both ledgers, for importCheckpoint. */
  async exportCheckpoint({ signal }: CallOptions = {}): Promise<Checkpoint> {
    const entries = this.#ledgers.map(async (ledger) => {
      const { height, setChainHash, validators } = await ledger.getCheckpoint(signal);
      const members = validators.toSorted((first, second) => (first.publicKey < second.publicKey ? -1 : 1)).map(({ publicKey, power }) => ({ public_key: publicKey, power: Number(power) }));
      return [ledger.id, { height: Number(height), set_chain_hash: setChainHash, validators: members }] as const;
    });
    return { version: CHECKPOINT_VERSION, network_id: this.#network.ledgers[0].networkId, ledgers: Object.fromEntries(await Promise.all(entries)) };
  }

  /**
   * Returns the proven denoms of a ledger, with their minimum fees. A voucher has the symbol and decimals of its home
   * ledger, and no symbol while that is unreachable, so that one amount never has two display values.
   */
  async getDenoms(ledgerId: string, { signal }: CallOptions = {}): Promise<Denom[]> {
    const [ledger, other] = selectRoute(this.#ledgers, ledgerId);
    const otherTip = other.getTip({ signal }).catch((error: unknown) => {
      if (!(error instanceof UnavailableError)) throw error;
    });
    const [tip, homeTip] = await Promise.all([ledger.getTip({ signal }), otherTip]);
    return tip.value.map((denom) => {
      if (!denom.name.startsWith(`${other.id}/`)) return denom;
      const home = homeTip?.value.find(({ name }) => `${other.id}/${name}` === denom.name);
      return { ...denom, symbol: home?.symbol ?? "", decimals: home?.decimals ?? 0 };
    });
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
    await ledger.loadDenoms(lastIndex + 1, onlyGateway, signal);
    requireValid(lastIndex < ledger.denoms.length, `denom index ${lastIndex} is not among the denoms of ${ledgerId}`);
    return { height, amounts: new Map([...value].map(([denomIndex, amount]) => [ledger.denoms[denomIndex].name, amount])) };
  }

  /** Returns the proven number that the next sequenced payment of an address needs. */
  async getAccountSequence(addressText: string, { signal }: CallOptions = {}): Promise<bigint> {
    const { ledgerId, address } = parseAddress(addressText);
    return (await selectRoute(this.#ledgers, ledgerId)[0].getAccountSequence(address, signal)).value;
  }

  /** Yields the payments to an address as blocks arrive. It outlasts outages, but fails if everyone lacks a block from before protocol version 4. */
  followDeposits(addressText: string, options: FollowOptions): AsyncGenerator<DepositPage, never> {
    const { ledgerId, address } = parseAddress(addressText);
    return new DepositFollower(selectRoute(this.#ledgers, ledgerId), address).followPages(options);
  }

  /**
   * Makes the payment request.id at most once, however often and from however many processes it is called. It signs and
   * submits, signs again after an expiry, and waits through outages. A call with a higher fee speeds up a pending payment.
   *
   * It returns the proven status of the one transaction that used the ID, which may be an earlier call's. Check its
   * state: `cancelled` and `refunded` are final, and paying again then takes a new ID. Of the errors, only
   * PaymentConflictError and UsedInGenesisError are final. After any other, the payment may have executed or still
   * execute, so repeat the call or call cancelPayment.
   */
  async pay(signer: Signer, { ...request }: PayRequest, options: WaitOptions = {}): Promise<Status> {
    checkWaitOptions(options);
    const ledgers = selectRoute(this.#ledgers, request.ledgerId);
    const isSend = parseAddress(request.receiver).ledgerId === request.ledgerId;
    if (isSend && request.channelId) throw new RejectionError("invalid_field", `channelId is ${request.channelId}, but a payment within ${request.ledgerId} has no channel`);
    const { id: receiverLedgerId } = ledgers[isSend ? 0 : 1];
    const receiver = formatAddress(receiverLedgerId, parseReceiver(request, receiverLedgerId));
    const content = { receiver, denom: request.denom, amount: request.amount, memo: request.memo ?? "", channelId: isSend ? undefined : (request.channelId ?? 0n) };
    const createPayment = (id: string): Payment => {
      const signPayment = () => (isSend ? this.signSend(signer, { ...request, id }, options) : this.signTransfer(signer, { ...request, id }, options));
      return { ...describeId(signer, { ...request, id }), content, hasFixedFee: request.fee !== undefined, signTransaction: signPayment };
    };
    const payment = createPayment(request.id);
    if (request.exactId || !hasTwoSpellings(request.id)) return completePayment(ledgers, payment, options);
    const createCancel = (id: string) => this.#createCancel(signer, { ledgerId: request.ledgerId, id, feeDenom: request.denom, maxFeeMultiple: request.maxFeeMultiple }, options);
    return new SpelledPayment(ledgers, payment.sender, request.id, options).completeText(createCancel, createPayment);
  }

  /**
   * Uses request.id for a transaction that pays nobody, unless a payment uses it first. It returns the status of whichever
   * did: `cancelled`, or else the current state of the payment. An id with two spellings takes two cancels. Its errors are those
   * of pay, but it throws PaymentConflictError only as exactId describes, or if the id is reserved for the other ledger.
   */
  async cancelPayment(signer: Signer, { ...request }: CancelRequest, options: Omit<WaitOptions, "until"> = {}): Promise<Status> {
    const ledgers = selectRoute(this.#ledgers, request.ledgerId);
    const createCancel = (id: string) => this.#createCancel(signer, { ...request, id }, options);
    const cancel = createCancel(request.id);
    const waitOptions = { ...options, until: "saved" } as const;
    const result =
      request.exactId || !hasTwoSpellings(request.id)
        ? completePayment(ledgers, cancel, waitOptions)
        : new SpelledPayment(ledgers, cancel.sender, request.id, waitOptions).completeText(createCancel);
    return result.catch((error: unknown) => {
      if (!(error instanceof PaymentConflictError) || error instanceof AmbiguousIdError || isClaim(error.winner)) throw error;
      return error.winner;
    });
  }

  #createCancel(signer: Signer, request: CancelRequest, options: CallOptions): Payment {
    return { ...describeId(signer, request), hasFixedFee: request.fee !== undefined, signTransaction: () => this.signCancel(signer, request, options) };
  }

  /**
   * Returns the proven status of the payment that sender has made for id, or of its cancel, or `unused`. Only cancelPayment rules out
   * a later payment. It is `unknown` while only one of two spellings is cancelled or refunded. PaymentConflictError is as for cancelPayment.
   */
  async findPayment(sender: string, id: string, { signal, exactId }: CallOptions & SpellingOptions = {}): Promise<Status | UnusedId> {
    const { ledgerId, address } = parseAddress(sender);
    const ledgers = selectRoute(this.#ledgers, ledgerId);
    const intent = { sender: formatAddress(ledgerId, address), paymentId: derivePaymentId(id) };
    const lookup = exactId || !hasTwoSpellings(id) ? findPayment(ledgers, intent, signal) : new SpelledPayment(ledgers, intent.sender, id, { signal }).findStatus();
    const [found] = await Promise.all([lookup, ledgers[0].payments.checkActivation(signal)]);
    if (found.state !== "unused" && isClaim(found)) throw new PaymentConflictError(found);
    return found;
  }

  /** Returns the fee and the arrival time of a payment. Pass that fee when signing, so that the user pays what was shown. */
  async quotePayment(request: QuoteRequest, { signal }: CallOptions = {}): Promise<Quote> {
    const [source] = selectRoute(this.#ledgers, request.ledgerId);
    const [destination] = selectRoute(this.#ledgers, parseAddress(request.receiver).ledgerId);
    const route = [...new Set([source, destination])];
    const startTime = performance.now();
    const [{ fee }, ...relayedTips] = await Promise.all([
      buildEnvelope(source, { id: request.id, denom: request.denom, maxFeeMultiple: request.maxFeeMultiple }, signal),
      ...route.map((ledger) => ledger.getRelayedTip(signal)),
    ]);
    const latencyMs = performance.now() - startTime;
    // A stall that the operators have not confirmed shows only in the time of a header.
    const stalls = await Promise.all(route.map(async (ledger, index) => !!relayedTips[index]?.haltTime || isStalled(ledger, latencyMs, signal)));
    const stalled = route.find((_, index) => stalls[index]);
    let arrivalTimeMs = Date.now();
    for (const { config } of route) {
      const marginMs = Math.min(QUOTE_MARGIN_MS, config.blockIntervalMs / 2);
      arrivalTimeMs = getNextSlotTime(config, arrivalTimeMs + marginMs) + marginMs;
    }
    return { fee, arrivalTime: new Date(arrivalTimeMs), ...(stalled && { stalledLedgerId: stalled.id }) };
  }

  /** Signs the transaction of cancelPayment. It submits nothing. */
  async signCancel(signer: Signer, request: CancelRequest, { signal }: CallOptions = {}): Promise<SignedTransaction> {
    const { ledgerId, id, feeDenom, fee, maxFeeMultiple, confirmUnusual } = request;
    const envelope = await buildEnvelope(selectRoute(this.#ledgers, ledgerId)[0], { id, denom: feeDenom, fee, maxFeeMultiple, confirmUnusual }, signal);
    return signCancel(this.#network, bindSignal(signer, signal), { ...envelope, id, feeDenom });
  }

  /** Signs a transfer to the receiver's ledger from the other one, unless a pause, a missing denom or an inflow limit would now stop it. It submits nothing. */
  async signTransfer(signer: Signer, request: TransferRequest, { signal }: CallOptions = {}): Promise<SignedTransaction> {
    const [destination, source] = selectRoute(this.#ledgers, parseAddress(request.receiver).ledgerId);
    const timeoutBlocks = countBlocks(destination, "timeoutMs", request.timeoutMs ?? DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS);
    const [payment, tip] = await Promise.all([buildPayment(source, request, signal), estimateTip(source, destination, signal)]);
    await checkTransfer(payment, payment.listed, destination, tip, signal);
    const transfer = { channelId: request.channelId ?? 0n, timeoutHeight: await computeTimeoutHeight(source, destination, tip.height, timeoutBlocks, signal) };
    return signTransaction(this.#network, bindSignal(signer, signal), { ...payment, transfer });
  }

  /** Signs a payment within the receiver's ledger. It submits nothing. */
  async signSend(signer: Signer, request: PaymentRequest, { signal }: CallOptions = {}): Promise<SignedTransaction> {
    const [ledger] = selectRoute(this.#ledgers, parseAddress(request.receiver).ledgerId);
    return signTransaction(this.#network, bindSignal(signer, signal), await buildPayment(ledger, request, signal));
  }

  /**
   * Submits a transaction and waits as wait does. Repeating the call never pays twice. A RejectionError is not
   * final: without an id, sign a replacement only once wait gives `not_included`.
   */
  async submitAndWait({ encoded }: Pick<SignedTransaction, "encoded">, options: WaitOptions = {}): Promise<Status> {
    return this.#runWait({ encoded }, options, true);
  }

  /**
   * Returns at options.until or at a final state, which the caller must check. It throws HistoryPrunedError if none can be
   * proven. If signed bytes lose their payment ID, it follows the winner, or throws PaymentConflictError.
   */
  async wait(transaction: TransactionReference, options: WaitOptions = {}): Promise<Status> {
    return this.#runWait(transaction, options, false);
  }

  /** Returns the most advanced state that the endpoints prove. `unknown` does not mean that the transaction failed. */
  async getStatus(transaction: TransactionReference, { signal }: CallOptions = {}): Promise<Status> {
    return queryStatus(this.#parseReference(transaction), signal, false);
  }

  /** Returns what getStatus gives for each of transactions, in their order. It fails if one of those queries does. */
  async getStatuses(transactions: readonly TransactionReference[], { signal }: CallOptions = {}): Promise<Status[]> {
    const options = { maxConcurrency: MAX_CONCURRENT_QUERIES, signal };
    return mapConcurrently(transactions, options, (transaction, querySignal) => queryStatus(this.#parseReference(transaction), querySignal, true));
  }

  /**
   * Submits transactions of either ledger, up to 4,096 per request, and does not wait. It returns, in their order, undefined
   * for each accepted one and a quorum's rejection for each other. No result is final: an accepted transaction can be lost,
   * and a rejected one can execute until it expires. Submitting the same bytes again never pays twice.
   */
  async submitTransactions(transactions: readonly Pick<SignedTransaction, "encoded">[], { signal }: CallOptions = {}): Promise<(RejectionError | undefined)[]> {
    const decoded = transactions.map(({ encoded }) => decodeTransaction(this.#network, encoded));
    const submitToLedger = async (ledger: Ledger) => {
      const encoded = decoded.filter(({ ledgerId }) => ledgerId === ledger.id).map((transaction) => transaction.encoded);
      return [ledger.id, (await submitTransactions(ledger, encoded, signal)).values()] as const;
    };
    const resultsByLedger = new Map(await Promise.all(this.#ledgers.map(submitToLedger)));
    return decoded.map(({ ledgerId }) => resultsByLedger.get(ledgerId)?.next().value);
  }

  #runWait(reference: TransactionReference, options: WaitOptions, isSubmitting: boolean): Promise<Status> {
    checkWaitOptions(options);
    const [ledgers, target] = this.#parseReference(reference);
    if (hasPaymentId(target)) return new PaymentWaiter(ledgers, target, options).followTransaction(target, isSubmitting);
    return new Waiter(new Lookup(ledgers, target), options, { encoded: isSubmitting && typeof target !== "string" ? target.encoded : undefined }).run();
  }

  #parseReference(reference: TransactionReference): [LedgerPair, SignedTransaction | string] {
    if ("encoded" in reference) {
      const transaction = decodeTransaction(this.#network, reference.encoded);
      // Version 1 bytes name no network, so their validity window proves nothing about this one.
      return [selectRoute(this.#ledgers, transaction.ledgerId), transaction.format === "PRT1" ? transaction.id : transaction];
    }
    const id = reference.id.trim().toLowerCase();
    if (!/^[0-9a-f]{64}$/.test(id)) throw new RejectionError("invalid_field", `id is "${sanitizeText(id)}", expected 64 hexadecimal digits`);
    return [selectRoute(this.#ledgers, reference.ledgerId), id];
  }
}

function queryStatus([ledgers, target]: [LedgerPair, SignedTransaction | string], signal: AbortSignal | undefined, isBulk: boolean): Promise<Status> {
  return hasPaymentId(target) ? getPaymentStatus(ledgers, target, signal, isBulk) : new Lookup(ledgers, target, isBulk).getStatus(signal);
}

function hasPaymentId(target: SignedTransaction | string): target is SignedTransaction & Intent {
  return typeof target !== "string" && target.paymentId !== undefined;
}

function describeId({ publicKey }: Signer, { ledgerId, id }: PayRequest | CancelRequest): Intent {
  return { sender: getAddress(ledgerId, publicKey), paymentId: derivePaymentId(id) };
}

/** Returns a signer whose calls end when signal aborts. A later signature is discarded. */
function bindSignal(signer: Signer, signal?: AbortSignal): Signer {
  return { publicKey: signer.publicKey, sign: (message) => runUntilAbort(() => signer.sign(message), signal) };
}

function countBlocks({ config }: Ledger, field: string, durationMs: number, maxDurationMs: number): bigint {
  if (!(durationMs > 0 && durationMs <= maxDurationMs)) {
    throw new RejectionError("invalid_field", `${field} is ${durationMs}, expected 1 to ${maxDurationMs}`);
  }
  return BigInt(Math.min(Math.ceil(durationMs / config.blockIntervalMs), Math.floor(maxDurationMs / config.blockIntervalMs)));
}

async function buildPayment(source: Ledger, request: PaymentRequest, signal?: AbortSignal): Promise<UnsignedTransaction & { listed: Denom }> {
  const { receiver, denom, amount, memo } = request;
  return { ...(await buildEnvelope(source, request, signal)), receiver, denom, amount, memo };
}

/** Returns the fields that a payment shares with a cancel, and the parameters of its denom. */
async function buildEnvelope(source: Ledger, request: Omit<PaymentRequest, "receiver" | "amount">, signal?: AbortSignal) {
  const { id, denom, confirmUnusual } = request;
  const maxValidityMs = request.sequence === undefined ? MAX_VALIDITY_MS : MAX_SEQUENCED_VALIDITY_MS;
  const validityBlocks = countBlocks(source, "validityMs", request.validityMs ?? DEFAULT_VALIDITY_MS, maxValidityMs);
  const defaultFeeDenom = typeof request.fee === "bigint" ? undefined : denom;
  const [tip] = await Promise.all([source.getSigningTip(defaultFeeDenom, signal), id === undefined || source.payments.checkActivation(signal)]);
  const listed = tip.value.find(({ name }) => name === denom);
  if (!listed) {
    const names = tip.value.map(({ name }) => name).join(", ");
    throw new RejectionError("unknown_denom", `denom is "${sanitizeText(denom)}", but the paying ledger ${source.id} has ${names}`);
  }
  const sequence = request.sequence === undefined ? undefined : { number: request.sequence, validFromHeight: tip.height };
  const { minimumFee } = listed;
  const fee = request.fee ?? selectDefaultFee(minimumFee, tip.feeClass, request);
  return { ledgerId: source.id, validUntilHeight: tip.height + validityBlocks, id, sequence, fee, minimumFee, confirmUnusual, listed };
}
