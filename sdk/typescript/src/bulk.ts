// Calls for many transactions at once.

import { base64 } from "@scure/base";
import { requireValid } from "./codec.ts";
import type { Endpoint } from "./endpoint.ts";
import type { Answer } from "./endpoints.ts";
import { RejectionError } from "./errors.ts";
import type { Ledger } from "./ledger.ts";
import { parseRejection, type Rejection, selectRejection } from "./rejections.ts";
import { CANCELLATION, onAbort } from "./timers.ts";
import { parseFields, parseList } from "./transport.ts";

/** The limits of SubmitTransactions. Counting the size in base64 leaves room for the encoding of the list. */
const MAX_REQUEST_TRANSACTIONS = 4096;
const MAX_REQUEST_SIZE = 3 << 20;
const MAX_RESULTS_SIZE = MAX_REQUEST_TRANSACTIONS << 10;

/** Splits transactions, which are in base64, into the lists of consecutive requests. */
export function splitIntoRequests(transactions: string[]): string[][] {
  const requests: string[][] = [];
  let requestSize = Infinity;
  for (const transaction of transactions) {
    if (requestSize + transaction.length > MAX_REQUEST_SIZE || requests.at(-1)?.length === MAX_REQUEST_TRANSACTIONS) {
      requests.push([]);
      requestSize = 0;
    }
    requests.at(-1)?.push(transaction);
    requestSize += transaction.length;
  }
  return requests;
}

/** Sends one SubmitTransactions request. transactions are in base64, and the result is null for each accepted one. */
export async function submitToEndpoint(endpoint: Endpoint, ledgerId: string, transactions: string[], signal: AbortSignal): Promise<(Rejection | null)[]> {
  const response = await endpoint.callLedger(ledgerId, "SubmitTransactions", { transactions }, { signal, maxSize: MAX_RESULTS_SIZE });
  const results = parseList(response.results, transactions.length);
  requireValid(results.length === transactions.length, `response has ${results.length} results, expected ${transactions.length}`);
  return results.map((result) => parseRejection(parseFields(result)));
}

/** Returns, for each of transactions, undefined if an endpoint has accepted it, and otherwise the rejection of a quorum. */
export async function submitTransactions(ledger: Ledger, transactions: Uint8Array[], signal?: AbortSignal): Promise<(RejectionError | undefined)[]> {
  const results: (RejectionError | undefined)[] = [];
  for (const chunk of splitIntoRequests(transactions.map((encoded) => base64.encode(encoded)))) results.push(...(await submitChunk(ledger, chunk, signal)));
  return results;
}

async function submitChunk({ id, pool }: Ledger, chunk: string[], signal?: AbortSignal): Promise<(RejectionError | undefined)[]> {
  const createRequest = (transactions: string[]) => (endpoint: Endpoint, requestSignal: AbortSignal) => submitToEndpoint(endpoint, id, transactions, requestSignal);
  const first = await pool.runQuery({ goal: "took the transactions", initialCount: 1, send: createRequest(chunk), selectResult: ([answer]) => answer, signal });
  // An endpoint that drops the transactions must not get every resubmission.
  first.endpoint.demote();
  const rejected = chunk.filter((_, index) => first.value[index]);
  if (rejected.length === 0) return chunk.map(() => undefined);
  // A quorum gets the rejected transactions, so that one endpoint cannot censor them.
  const selectResult = (answers: Answer<(Rejection | null)[]>[], isLast: boolean) => {
    const confirmed = rejected.map((_, index) =>
      selectRejection(answers.map(({ endpoint, value }) => ({ endpoint, value: value[index] })), (agreeing) => pool.isQuorum(agreeing), isLast),
    );
    return isLast || !confirmed.includes(undefined) ? confirmed : undefined;
  };
  const confirmed = await pool.runQuery({ goal: "answered the rejected transactions", initialCount: pool.quorumSize, send: createRequest(rejected), selectResult, signal });
  let rejectedIndex = 0;
  return first.value.map((claim) => {
    const rejection = claim && confirmed[rejectedIndex++];
    return rejection === null ? undefined : (rejection ?? new RejectionError("overloaded", "no quorum of endpoints agrees on a rejection; submit it again"));
  });
}

/** Maps inputs with at most maxConcurrency running tasks. The first error aborts the others. */
export async function mapConcurrently<Input, Output>(
  inputs: readonly Input[],
  { maxConcurrency, signal }: { maxConcurrency: number; signal?: AbortSignal },
  task: (input: Input, signal: AbortSignal) => Promise<Output>,
): Promise<Output[]> {
  const controller = new AbortController();
  const removeListener = onAbort(signal, (reason) => controller.abort(reason));
  const outputs = new Array<Output>(inputs.length);
  let nextIndex = 0;
  const runWorker = async () => {
    for (let index; (index = nextIndex++) < inputs.length; ) {
      controller.signal.throwIfAborted();
      outputs[index] = await task(inputs[index], controller.signal);
    }
  };
  try {
    await Promise.all(Array.from({ length: Math.min(maxConcurrency, inputs.length) }, runWorker));
    return outputs;
  } finally {
    removeListener();
    controller.abort(CANCELLATION);
  }
}
