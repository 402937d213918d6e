// The requests of concurrent waits overtake each other, and a pool rejects a gap in the account sequences. Only one
// request with all of a sender's transactions gets them accepted. internal/sdk/txwait/wait_sequence.go is the same in Go.

import { splitIntoRequests, submitToEndpoint } from "./bulk.ts";
import type { Endpoint } from "./endpoint.ts";
import type { EndpointPool } from "./endpoints.ts";

const MIN_RESUBMIT_INTERVAL_MS = 500;

export interface SequencedTransaction {
  sender: string;
  number: bigint;
  /** The signed bytes in base64. */
  encoded: string;
  /** Called when another transaction's removal leaves this one without a predecessor. */
  onPredecessorRemoved: () => void;
}

/** The sequenced transactions of one ledger that running waits submit, until they are included. */
export class SequencedWaits {
  readonly #ledgerId: string;
  readonly #pool: EndpointPool;
  readonly #senders = new Map<string, { transactions: Set<SequencedTransaction>; submitTime: number }>();

  constructor(ledgerId: string, pool: EndpointPool) {
    this.#ledgerId = ledgerId;
    this.#pool = pool;
  }

  addTransaction(transaction: SequencedTransaction): void {
    const waits = this.#senders.get(transaction.sender) ?? { transactions: new Set(), submitTime: -Infinity };
    waits.transactions.add(transaction);
    this.#senders.set(transaction.sender, waits);
  }

  /**
   * With isRejected, the higher numbers are behind a gap, unless the number of transaction is used. They are removed too, and get
   * their own rejections at once. So are the numbers below the proven accountSequence, which no later block can execute.
   */
  removeTransaction(transaction: SequencedTransaction, isRejected = false, accountSequence = 0n): void {
    const transactions = this.#senders.get(transaction.sender)?.transactions;
    if (!transactions?.delete(transaction)) return;
    for (const other of transactions) {
      const isBehindGap = isRejected && transaction.number >= accountSequence && other.number > transaction.number;
      if (isBehindGap || other.number < accountSequence) transactions.delete(other);
      if (isBehindGap || (accountSequence > 0n && other.number <= accountSequence) || other.number === transaction.number + 1n) other.onPredecessorRemoved();
    }
    if (transactions.size === 0) this.#senders.delete(transaction.sender);
  }

  /** Reports whether a rejection of transaction may only be due to the order of requests. */
  hasPredecessor(transaction: SequencedTransaction): boolean {
    const transactions = this.#senders.get(transaction.sender)?.transactions;
    return !!transactions?.has(transaction) && [...transactions].some(({ number }) => number + 1n === transaction.number);
  }

  /** Submits the transactions of sender in order, unless that has just happened. */
  async submitTransactions(sender: string, signal: AbortSignal): Promise<void> {
    const waits = this.#senders.get(sender);
    if (!waits || Math.abs(Date.now() - waits.submitTime) < MIN_RESUBMIT_INTERVAL_MS) return;
    waits.submitTime = Date.now();
    const pending = [...waits.transactions].sort((first, second) => Number(first.number - second.number));
    const [transactions] = splitIntoRequests(pending.map(({ encoded }) => encoded));
    const send = (endpoint: Endpoint, requestSignal: AbortSignal) => submitToEndpoint(endpoint, this.#ledgerId, transactions, requestSignal);
    // Each wait checks its own rejection once it has no predecessor.
    const receiver = await this.#pool.runQuery({ goal: "took the transactions", initialCount: 1, send, selectResult: ([{ endpoint }]) => endpoint, signal });
    // An endpoint that drops the transactions must not get every request.
    receiver.demote();
  }
}
