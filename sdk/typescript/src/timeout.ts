// Converts the timeout of a transfer to a height of its destination.

import { ADDRESS_SIZE, Reader, requireValid } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import { isOutOfRange, requireUnavailable, UnavailableError } from "./errors.ts";
import { MAX_EVENTS_SIZE, verifyBlockEvents } from "./events.ts";
import { getCommitTime } from "./header.ts";
import type { Ledger } from "./ledger.ts";
import { getSlot } from "./network.ts";
import type { Denom } from "./state.ts";
import { EVENT } from "./transfer-proof.ts";
import { parseFields, parseList } from "./transport.ts";

export const MAX_TIMEOUT_MS = 30 * 24 * 3_600_000;

/** A block, and the height of its ledger's light client after it. */
interface ClientState {
  height: bigint;
  timeMs: number;
  clientHeight: bigint;
}

const selectMin = (first: bigint, second: bigint) => (first < second ? first : second);

/**
 * Returns the verified tip of destination. In an outage it adds the slots since the latest block that source has
 * verified. The slot number alone would include every slot that the ledger has ever skipped.
 */
export async function estimateTip(source: Ledger, destination: Ledger, signal?: AbortSignal): Promise<{ height: bigint; value?: Denom[] }> {
  const relayed = await destination.getRelayedTip(signal);
  // The operators' signatures of a halt have shown that the clock is right.
  if (relayed?.haltTime) return { height: addSlots(destination, relayed.height, relayed.haltTime, Date.now()) };
  const tip = relayed ?? (await destination.getTip({ signal, hasFallback: true }).catch(requireUnavailable));
  if (tip) return tip;
  const update = await findLatestClientUpdate(source, signal).catch(requireUnavailable);
  if (!update) return destination.getSigningTip(undefined, signal);
  // A clock that is behind would shorten the timeout.
  return { height: addSlots(destination, update.clientHeight, update.timeMs, Math.max(Date.now(), update.tipTimeMs)) };
}

/** Returns the highest height that ledger can have at nowMs, if it had height at blockTimeMs. */
function addSlots({ config }: Ledger, height: bigint, blockTimeMs: number, nowMs: number): bigint {
  const slot = BigInt(getSlot(config, nowMs));
  return selectMin(slot, height + slot - selectMin(slot, BigInt(getSlot(config, blockTimeMs))));
}

/** The source counts MAX_TIMEOUT_MS from its light client's height, so a timeout near that is shorter by the client's lag. */
export async function computeTimeoutHeight(source: Ledger, destination: Ledger, tipHeight: bigint, blockCount: bigint, signal?: AbortSignal): Promise<bigint> {
  const maxBlockCount = BigInt(Math.floor(MAX_TIMEOUT_MS / destination.config.blockIntervalMs));
  const timeoutHeight = tipHeight + 1n + blockCount;
  if (blockCount <= maxBlockCount / 2n) return timeoutHeight;
  const { clientHeight } = await queryClientState(source, (await source.getTip({ signal })).height, signal);
  if (clientHeight + maxBlockCount <= tipHeight + blockCount / 2n) {
    throw new UnavailableError([], `this timeoutMs needs a relayer, because the light client on ${source.id} is at height ${clientHeight} of ${tipHeight}`);
  }
  return selectMin(timeoutHeight, clientHeight + maxBlockCount);
}

function queryClientState(ledger: Ledger, height: bigint, signal?: AbortSignal): Promise<ClientState> {
  const request = { firstHeight: String(height), maxBlocks: 1, kinds: [EVENT.blockSummary] };
  const send = async (endpoint: Endpoint, requestSignal: AbortSignal) => {
    const response = await endpoint.callLedger(ledger.id, "GetBlockEvents", request, { signal: requestSignal, maxSize: MAX_EVENTS_SIZE });
    const { header, events } = await verifyBlockEvents(ledger, endpoint, parseFields(parseList(response.blocks, 1)[0]), requestSignal);
    const summary = events.find(({ kind }) => kind === EVENT.blockSummary);
    requireValid(header.height === height && summary, `response lacks the summary of height ${height}`);
    return { height, timeMs: getCommitTime(header), clientHeight: new Reader(summary.body.subarray(ADDRESS_SIZE)).readUint() };
  };
  return ledger.pool.runQuery({ goal: `serve height ${height}`, initialCount: 1, send, selectResult: ([{ value }]) => value, signal });
}

/** Returns the first retained block that had the light client's latest height. No state has the time of that header. */
async function findLatestClientUpdate(ledger: Ledger, signal?: AbortSignal): Promise<ClientState & { tipTimeMs: number }> {
  const tip = await queryClientState(ledger, (await ledger.getTip({ signal, hasFallback: true })).height, signal);
  let first = tip;
  // The steps double until one passes the update, and then bisect.
  for (let earlierHeight = 0n, step = 1n; first.height - earlierHeight > 1n; step *= 2n) {
    step = selectMin(step, (first.height - earlierHeight) / 2n);
    const state = await queryClientState(ledger, first.height - step, signal).catch((error: unknown) => {
      if (!(error instanceof UnavailableError && error.errors.some(isOutOfRange))) throw error;
    });
    if (state?.clientHeight === first.clientHeight) first = state;
    else earlierHeight = first.height - step;
  }
  return { ...first, tipTimeMs: tip.timeMs };
}
