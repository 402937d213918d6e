// Concurrent payments share their requests about payment IDs, so that a repeated list of them costs a few lookups per
// block and not one per payment.

import { RejectionError } from "./errors.ts";
import type { Ledger } from "./ledger.ts";
import { getNextSlotTime } from "./network.ts";
import { type Finding, MAX_SEARCHED_IDS, PaymentSearch } from "./payment-search.ts";
import { SharedTask } from "./shared-task.ts";
import type { ActiveVersion } from "./state.ts";
import { runWithTimeout, sleep } from "./timers.ts";
import { MAX_VALIDITY_MS } from "./transaction.ts";
import { OVERDUE_DELAY_MS } from "./wait-schedule.ts";

const FIRST_VERSION_WITH_IDS = 4n;
/** How long a search collects IDs before it starts. */
const BATCH_DELAY_MS = 10;

interface Batch {
  paymentIds: Set<string>;
  task: SharedTask<Map<string, Finding | Error>>;
}

/** Returns an error unless the block after height accepts payment IDs. Until one does, no ID is used. */
export function findActivationError({ id, config }: Pick<Ledger, "id" | "config">, { height, value }: { height: bigint; value: ActiveVersion }): RejectionError | undefined {
  if (value.version < FIRST_VERSION_WITH_IDS) return new RejectionError("upgrade_pending", `${id} has not activated protocol version 4, which payment IDs need`);
  const firstHeight = value.firstHeight === 1n ? 1n : value.firstHeight + BigInt(Math.floor(MAX_VALIDITY_MS / config.blockIntervalMs));
  if (height + 1n >= firstHeight) return undefined;
  return new RejectionError("upgrade_pending", `${id} accepts payment IDs from height ${firstHeight}, five minutes after its upgrade, and is at height ${height}`);
}

/** The payment IDs of one ledger. */
export class PaymentFinder {
  readonly #ledger: Ledger;
  /** The search of each sender that has not started yet. */
  readonly #batches = new Map<string, Batch>();
  #isActive = false;
  #activationCheck?: SharedTask<RejectionError | undefined>;
  #blockWait?: { height: bigint; task: SharedTask<void> };

  constructor(ledger: Ledger) {
    this.#ledger = ledger;
  }

  /** Throws unless the ledger accepts payment IDs. A transaction that is signed earlier would stay valid, and execute later. */
  async checkActivation(signal?: AbortSignal): Promise<void> {
    if (this.#isActive) return;
    if (!this.#activationCheck || this.#activationCheck.isFinished) {
      this.#activationCheck = new SharedTask(async (taskSignal) => findActivationError(this.#ledger, await this.#ledger.getSigningVersion(taskSignal)));
    }
    const error = await this.#activationCheck.getResult(signal);
    if (error) throw error;
    this.#isActive = true;
  }

  /** sender is in the form of formatAddress. An unusedHeight is at least a height that a quorum gave during the call. */
  async findRecord(sender: string, paymentId: string, signal?: AbortSignal): Promise<Finding> {
    let batch = this.#batches.get(sender);
    if (!batch || batch.task.isFinished || batch.paymentIds.size === MAX_SEARCHED_IDS) {
      const paymentIds = new Set<string>();
      batch = { paymentIds, task: new SharedTask((taskSignal) => this.#searchBatch(sender, paymentIds, taskSignal)) };
      this.#batches.set(sender, batch);
    }
    batch.paymentIds.add(paymentId);
    const finding = (await batch.task.getResult(signal)).get(paymentId) ?? new Error(`the search lacks payment ID ${paymentId}`);
    if (finding instanceof Error) throw finding;
    return finding;
  }

  async #searchBatch(sender: string, paymentIds: Set<string>, signal: AbortSignal): Promise<Map<string, Finding | Error>> {
    try {
      await sleep(BATCH_DELAY_MS, signal);
    } finally {
      if (this.#batches.get(sender)?.paymentIds === paymentIds) this.#batches.delete(sender);
    }
    const version = await this.#ledger.getVersion(signal);
    if (findActivationError(this.#ledger, version)) return new Map([...paymentIds].map((paymentId) => [paymentId, { unusedHeight: version.height }]));
    return new PaymentSearch(this.#ledger, { sender, paymentIds: [...paymentIds], height: version.height }).findPayments(signal);
  }

  /** Resolves once an endpoint claims to have a block above height, or that block is overdue. It only schedules the next lookup. */
  async waitForBlockAfter(height: bigint, signal?: AbortSignal): Promise<void> {
    if (this.#ledger.verifiedHeight > height) return;
    if (this.#blockWait?.height !== height || this.#blockWait.task.isFinished) {
      this.#blockWait = { height, task: new SharedTask((taskSignal) => this.#pollHeight(height + 1n, taskSignal)) };
    }
    await this.#blockWait.task.getResult(signal);
  }

  async #pollHeight(height: bigint, signal: AbortSignal): Promise<void> {
    const { id, config, pool } = this.#ledger;
    const [endpoint] = pool.listEndpoints();
    const timeoutMs = getNextSlotTime(config, Date.now()) - Date.now() + OVERDUE_DELAY_MS;
    await runWithTimeout(timeoutMs, signal, async (pollSignal) => {
      while (!(await endpoint.waitForHeight(id, height, pollSignal))) await sleep(BATCH_DELAY_MS, pollSignal);
    }).catch(() => signal.aborted || endpoint.demote());
  }
}
