// Detects a ledger on which the block schedule predicts nothing.

import { UnavailableError } from "./errors.ts";
import { getCommitTime } from "./header.ts";
import type { Ledger } from "./ledger.ts";

/** A ledger is stalled once its latest block is older than two block intervals and this margin. */
const STALL_MARGIN_MS = 5000;

/** Reports whether ledger has stopped finalizing blocks, or no quorum has its latest one. */
export async function isStalled(ledger: Ledger, signal?: AbortSignal): Promise<boolean> {
  // This saves the retries of getTip. A stall whose validators still respond shows only in the time of a header.
  if ((await ledger.getRelayedTip(signal))?.haltTime) return true;
  try {
    const { header } = await ledger.getTip({ signal });
    return Date.now() - getCommitTime(header) > 2 * ledger.config.blockIntervalMs + STALL_MARGIN_MS;
  } catch (error) {
    if (!(error instanceof UnavailableError)) throw error;
    return true;
  }
}
