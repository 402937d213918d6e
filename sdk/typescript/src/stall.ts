// Detects a ledger on which the block schedule predicts nothing.

import type { Endpoint } from "./endpoint.ts";
import type { Answer } from "./endpoints.ts";
import { OverloadError, UnavailableError } from "./errors.ts";
import { getCommitTime, parseTrustedHeader } from "./header.ts";
import type { Ledger } from "./ledger.ts";
import { runWithTimeout } from "./timers.ts";

/** A ledger is stalled once its latest block is older than two block intervals and this margin. */
const STALL_MARGIN_MS = 5000;
/** Suffices for three hedges. Silent endpoints would otherwise delay each quote by several request timeouts. */
const STALL_QUERY_TIMEOUT_MS = 2500;
const MAX_TIP_AGE_MS = 500;

/**
 * Reports whether ledger has stopped finalizing blocks, or no endpoint shows a recent one in time. latencyMs is the duration of
 * a comparable query, and extends the timeout on a slow link. The result decides no payment, so one endpoint suffices.
 */
export async function isStalled(ledger: Ledger, latencyMs: number, signal?: AbortSignal): Promise<boolean> {
  const { pool, config } = ledger;
  const hasRecentTip = async (endpoint: Endpoint, requestSignal: AbortSignal) => {
    const header = parseTrustedHeader((await endpoint.getTip(ledger.id, MAX_TIP_AGE_MS)).header);
    await ledger.verifySignatures(endpoint, header, requestSignal);
    return Date.now() - getCommitTime(header) <= 2 * config.blockIntervalMs + STALL_MARGIN_MS;
  };
  const selectResult = (answers: Answer<boolean>[]) => (answers.some(({ value }) => value) ? false : pool.isQuorum(answers) || undefined);
  // runQuery would take the timeout for an overload, and delay later queries.
  const queryTips = (querySignal: AbortSignal) =>
    pool.askEndpoints({ goal: "gave a recent tip", initialCount: 1, send: hasRecentTip, selectResult, signal: querySignal }, pool.listEndpoints());
  try {
    return await runWithTimeout(STALL_QUERY_TIMEOUT_MS + latencyMs, signal, queryTips);
  } catch (error) {
    signal?.throwIfAborted();
    if (!(error instanceof UnavailableError || error instanceof OverloadError)) throw error;
    return true;
  }
}
