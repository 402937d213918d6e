// A verifying client of one ledger, over the API's HTTP JSON form.

import { setTimeout as sleep } from "node:timers/promises";

import { type EventMessage, findBatch, verifyEvents } from "./events.ts";
import { peekHeight, type Validator, type VerifiedHeader, verifyHeader } from "./header.ts";
import type { LedgerConfig } from "./network.ts";
import { type BatchHeader, type StateClaim, verifyStateProof } from "./proofs.ts";
import type { SignedTransaction } from "./transfer.ts";

const REQUEST_TIMEOUT_MS = 10_000;
const POLL_INTERVAL_MS = 200;

/** The response fields that this client reads. JSON omits a field with a zero value. */
interface Responses {
  GetHeader: { header: string };
  ListValidatorSetChanges: { headers?: string[] };
  SubmitTransactions: { results: { rejection?: Record<string, string> }[] };
  GetTransaction: { block?: { header: string; events: EventMessage[] } };
  GetStateProof: { header: string; proof: string };
}

/** Sends every request to one validator, which can delay or refuse an answer but cannot forge one. */
export class LedgerClient {
  readonly #ledger: LedgerConfig;
  readonly #endpoint: string;
  /** The verified headers that changed the validator set, in ascending order of height. */
  #setChanges: VerifiedHeader[] = [];

  constructor(ledger: LedgerConfig, endpoint = ledger.endpoints[0]) {
    this.#ledger = ledger;
    this.#endpoint = endpoint;
  }

  async getLatestHeader(): Promise<VerifiedHeader> {
    return this.#verifyHeader((await this.#callMethod("GetHeader", {})).header);
  }

  /** A rejection is one validator's unproven claim: the transaction may still execute until it expires. */
  async submitTransaction(transaction: SignedTransaction): Promise<void> {
    const request = { transactions: [transaction.encoded.toString("base64")] };
    const [{ rejection }] = (await this.#callMethod("SubmitTransactions", request)).results;
    if (rejection) throw new Error(`transaction ${transaction.id} was rejected: ${JSON.stringify(rejection)}`);
  }

  /** Waits until a finalized block has saved the transfer transactionId, and returns its batch. */
  async waitForBatch(transactionId: string, signal: AbortSignal): Promise<BatchHeader> {
    for (;;) {
      const { block } = await this.#callMethod("GetTransaction", { id: transactionId });
      if (block) {
        verifyEvents(block.events, (await this.#verifyHeader(block.header)).eventsRoot);
        return findBatch(block.events, transactionId);
      }
      await sleep(POLL_INTERVAL_MS, undefined, { signal });
    }
  }

  /** Verifies claim and returns the height at which it held. The caller decides whether that is recent enough. */
  async proveState(claim: StateClaim): Promise<bigint> {
    const response = await this.#callMethod("GetStateProof", { key: claim.key.toString("base64") });
    const header = await this.#verifyHeader(response.header);
    verifyStateProof(header.protocolRoot, claim, Buffer.from(response.proof, "base64"));
    return header.height;
  }

  async #verifyHeader(base64Header: string): Promise<VerifiedHeader> {
    await this.#followSetChanges();
    const encoded = Buffer.from(base64Header, "base64");
    return verifyHeader(encoded, this.#ledger.id, this.#getValidatorsAt(peekHeight(encoded)));
  }

  #getValidatorsAt(height: bigint): Validator[] {
    return this.#setChanges.findLast((change) => change.height < height)?.nextValidators ?? this.#ledger.validators;
  }

  async #followSetChanges(): Promise<void> {
    const changes = [...this.#setChanges];
    for (;;) {
      const afterHeight = String(changes.at(-1)?.height ?? 0n);
      const { headers } = await this.#callMethod("ListValidatorSetChanges", { afterHeight });
      if (!headers?.length) break;
      for (const encoded of headers) {
        const previous = changes.at(-1) ?? { height: 0n, nextValidators: this.#ledger.validators };
        const change = verifyHeader(Buffer.from(encoded, "base64"), this.#ledger.id, previous.nextValidators);
        if (change.height <= previous.height) {
          throw new Error(`set change has height ${change.height}, expected above ${previous.height}`);
        }
        changes.push(change);
      }
    }
    if (changes.length > this.#setChanges.length) this.#setChanges = changes;
  }

  async #callMethod<Method extends keyof Responses>(method: Method, request: object): Promise<Responses[Method]> {
    const response = await fetch(`${this.#endpoint}/proofrelay.v1.LedgerService/${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify(request),
      redirect: "error",
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const body: unknown = await response.json();
    if (!response.ok) throw new Error(`${method} failed with HTTP ${response.status}: ${JSON.stringify(body)}`);
    return body as Responses[Method];
  }
}
