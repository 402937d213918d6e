import { OverloadError } from "./errors.ts";

/** The reason of every abort that no caller sees. The default reason captures a stack trace each time. */
export const CANCELLATION = new Error("the task is no longer needed");

/** Concurrent calls share one event listener per signal, because Node.js warns about more than ten. */
const abortCallbacks = new WeakMap<AbortSignal, Set<() => void>>();

/** Calls abort once signal aborts, unless the returned function was called before. */
export function onAbort(signal: AbortSignal | undefined, abort: (reason: unknown) => void): () => void {
  // AbortSignal.any would leak memory for a signal that outlives many calls.
  const callback = () => abort(signal?.reason);
  if (signal?.aborted) callback();
  if (!signal || signal.aborted) return () => undefined;
  const callbacks = abortCallbacks.get(signal) ?? new Set();
  if (callbacks.size === 0) signal.addEventListener("abort", runAbortCallbacks);
  abortCallbacks.set(signal, callbacks.add(callback));
  return () => {
    if (callbacks.delete(callback) && callbacks.size === 0) signal.removeEventListener("abort", runAbortCallbacks);
  };
}

function runAbortCallbacks(this: AbortSignal): void {
  abortCallbacks.get(this)?.forEach((callback) => callback());
}

/** Returns the result of a task that cannot be aborted, or throws the reason of signal without waiting for it. */
export async function runUntilAbort<Value>(task: () => Value | Promise<Value>, signal?: AbortSignal): Promise<Value> {
  signal?.throwIfAborted();
  const result = task();
  let removeListener: (() => void) | undefined;
  try {
    await Promise.race([result, new Promise((resolve) => (removeListener = onAbort(signal, resolve)))]);
    signal?.throwIfAborted();
    return await result;
  } finally {
    removeListener?.();
  }
}

/** Resolves after durationMs, or throws the reason of signal. */
export async function sleep(durationMs: number, signal?: AbortSignal): Promise<void> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  let removeListener: (() => void) | undefined;
  await new Promise((resolve) => {
    timer = setTimeout(resolve, durationMs);
    removeListener = onAbort(signal, resolve);
  });
  clearTimeout(timer);
  removeListener?.();
  signal?.throwIfAborted();
}

/** Runs task with a signal that aborts with signal, or after timeoutMs plus the result of getExtensionMs. */
export async function runWithTimeout<Value>(
  timeoutMs: number,
  signal: AbortSignal | undefined,
  task: (signal: AbortSignal) => Promise<Value>,
  getExtensionMs = (): number => 0,
): Promise<Value> {
  const controller = new AbortController();
  const checkTimeout = (usedExtensionMs: number): void => {
    const extensionMs = getExtensionMs();
    if (extensionMs > usedExtensionMs) timer = setTimeout(() => checkTimeout(extensionMs), extensionMs - usedExtensionMs);
    else controller.abort(new OverloadError(`no result within ${timeoutMs} ms`));
  };
  let timer = setTimeout(() => checkTimeout(0), timeoutMs);
  const removeListener = onAbort(signal, (reason) => controller.abort(reason));
  try {
    return await task(controller.signal);
  } finally {
    clearTimeout(timer);
    removeListener();
  }
}
