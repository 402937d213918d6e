// Turns a gateway's report about a transaction into a proven status.

import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { encodeString, encodeUint, requireValid } from "./codec.ts";
import type { Endpoint } from "./endpoints.ts";
import { isValidSignature } from "./keys.ts";
import type { Ledger } from "./ledger.ts";
import { hasReached, type Status } from "./status.ts";
import { MAX_VALIDITY_MS, type SignedTransaction } from "./transaction.ts";
import { readTransferProof } from "./transfer-proof.ts";
import { type Fields, parseBytes, parseFields, parseList, parseUint } from "./transport.ts";
import { MAX_VALIDATORS } from "./validators.ts";

/** Returns the name of a TransactionState. */
export function formatState(state: string): string {
  return `TRANSACTION_STATE_${state.toUpperCase()}`;
}

/** One transaction of the ledger source. */
export class Lookup {
  readonly source: Ledger;
  readonly destination: Ledger;
  readonly id: string;
  /** The heights that can execute the transaction. They are known only from bytes that hash to id. */
  readonly #window?: { firstHeight: bigint; lastHeight: bigint };

  /** transaction is an ID, or a result of decodeTransaction. */
  constructor([source, destination]: [Ledger, Ledger], transaction: string | SignedTransaction) {
    this.source = source;
    this.destination = destination;
    this.id = typeof transaction === "string" ? transaction : transaction.id;
    if (typeof transaction !== "string") {
      const firstHeight = transaction.validUntilHeight - BigInt(Math.floor(MAX_VALIDITY_MS / source.config.blockIntervalMs));
      this.#window = { firstHeight: firstHeight > 1n ? firstHeight : 1n, lastHeight: transaction.validUntilHeight };
    }
  }

  buildRequest(): Fields {
    return { ledgerId: this.source.id, id: this.id, validUntilHeight: this.#window?.lastHeight.toString() };
  }

  /** Returns the most advanced status that several gateways prove. */
  getStatus(signal?: AbortSignal): Promise<Status> {
    const { pool } = this.source;
    const send = async (gateway: Endpoint, requestSignal: AbortSignal) => {
      const response = await gateway.callGateway("GetTransferProof", this.buildRequest(), requestSignal);
      return this.verifyUpdate(gateway, parseFields(response.status), requestSignal);
    };
    return pool.runQuery(
      {
        goal: `reported on transaction ${this.id}`,
        initialCount: pool.quorumSize,
        send,
        selectResult: (answers, isLast) => {
          const { value } = answers.reduce((first, second) => (hasReached(first.value.state, second.value.state) ? first : second));
          return hasReached(value.state) || pool.isQuorum(answers) || isLast ? value : undefined;
        },
        signal,
      },
      pool.listGateways(),
    );
  }

  /** Returns what a WatchTransactionResponse proves, whatever state it claims. */
  async verifyUpdate(gateway: Endpoint, update: Fields, signal?: AbortSignal): Promise<Status> {
    const { source, destination, id } = this;
    if (update.proof) {
      const { status, headers } = readTransferProof(parseBytes(update.proof), { sourceId: source.id, destinationId: destination.id });
      requireValid(status.id === id, `proof is of transaction ${status.id}, expected ${id}`);
      for (const { ledgerId, header } of headers) {
        await (ledgerId === source.id ? source : destination).authenticateHeader(gateway, header, signal);
      }
      return status;
    }
    if (update.state === formatState("not_included")) {
      const signers = parseList(update.statements, MAX_VALIDATORS).map((statement) => this.#verifyStatement(parseFields(statement)));
      const isProven = await source.includesHonestValidator(gateway, signers, signal);
      requireValid(isProven, "the non-inclusion statements do not have more than a third of the current voting power");
      return { id, state: "not_included" };
    }
    if (update.state === formatState("pending")) return { id, state: "pending" };
    requireValid(!update.state || update.state === formatState("unknown"), "the state has no proof; a version 1 block has none");
    return { id, state: "unknown" };
  }

  /** Returns the public key that signed a statement about the whole validity window. */
  #verifyStatement(statement: Fields): string {
    const firstHeight = parseUint(statement.firstHeight);
    const lastHeight = parseUint(statement.lastHeight);
    const coversWindow = this.#window && firstHeight <= this.#window.firstHeight && lastHeight >= this.#window.lastHeight;
    requireValid(coversWindow, `heights ${firstHeight} to ${lastHeight} of a statement do not cover the validity window`);
    const { publicKey, signature } = parseFields(statement.signature);
    requireValid(typeof publicKey === "string" && /^[0-9a-f]{64}$/.test(publicKey), "statement has no public key");
    const signedBytes = concatBytes(
      utf8ToBytes("PRN2"),
      encodeString(this.source.id),
      hex.decode(this.source.config.networkId),
      hex.decode(this.id),
      encodeUint(firstHeight),
      encodeUint(lastHeight),
    );
    requireValid(isValidSignature(hex.decode(publicKey), signedBytes, parseBytes(signature)), "statement has an invalid signature");
    return publicKey;
  }
}
