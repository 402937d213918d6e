// Selects the view from the URL fragment (#q=ID or #q=ADDRESS) and keeps it up to date.

import { renderAccount } from "./account.js";
import { renderNote } from "./components.js";
import { patchChildren } from "./dom.js";
import { renderOverview } from "./overview.js";
import { renderTransaction } from "./transaction.js";

/** @typedef {(signal: AbortSignal) => Promise<Node[]>} ViewLoader */

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 30_000;

const viewElement = /** @type {HTMLElement} */ (document.getElementById("view"));
const errorElement = /** @type {HTMLElement} */ (document.getElementById("error"));
const searchForm = /** @type {HTMLFormElement} */ (document.getElementById("search"));
const queryInput = /** @type {HTMLInputElement} */ (document.getElementById("query"));

let navigationController = new AbortController();

/** The server refused the input, so a retry cannot succeed. */
class InputError extends Error {}

/**
 * @param {string} path
 * @param {AbortSignal} signal
 */
async function fetchJson(path, signal) {
  const response = await fetch(path, { signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]) });
  if (response.ok) {
    return response.json();
  }
  const { error } = await response.json().catch(() => ({ error: `HTTP status ${response.status}` }));
  throw response.status < 500 && response.status !== 429 ? new InputError(error) : new Error(error);
}

/** @type {(query: string, limit: string) => ViewLoader} */
function selectViewLoader(query, limit) {
  if (query === "") {
    return (signal) => fetchJson("api/overview", signal).then(renderOverview);
  }
  const transactionId = /^(?:0x)?([0-9a-f]+)$/i.exec(query)?.[1];
  if (transactionId) {
    return (signal) => fetchJson(`api/transactions/${transactionId}`, signal).then(renderTransaction);
  }
  return (signal) => fetchJson(`api/addresses/${encodeURIComponent(query)}?${new URLSearchParams({ limit })}`, signal).then(renderAccount);
}

/** @param {string} message An empty message hides the error. */
function showError(message) {
  patchChildren(errorElement, [new Text(message)]);
  errorElement.hidden = message === "";
}

/**
 * Refreshes the view until signal aborts. A failure leaves the last contents in place.
 * @param {ViewLoader} loadView
 * @param {AbortSignal} signal
 */
async function refreshView(loadView, signal) {
  const placeholder = renderNote("Loading…");
  viewElement.replaceChildren(placeholder);
  showError("");
  while (!signal.aborted) {
    try {
      const contents = await loadView(signal);
      signal.throwIfAborted();
      patchChildren(viewElement, contents);
      showError("");
    } catch (error) {
      placeholder.remove();
      if (signal.aborted) {
        return;
      }
      if (error instanceof InputError) {
        showError(`Invalid input: ${error.message}`);
        return;
      }
      showError(`This page is not up to date, and retries by itself. ${String(error)}`);
    }
    // A hidden tab gets no animation frames, so it stops polling.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), REFRESH_INTERVAL_MS));
  }
}

function showCurrentLocation() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  queryInput.value = (parameters.get("q") ?? "").trim();
  navigationController.abort();
  navigationController = new AbortController();
  void refreshView(selectViewLoader(queryInput.value, parameters.get("limit") ?? ""), navigationController.signal);
}

searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = new URLSearchParams({ q: queryInput.value.trim() }).toString();
});
window.addEventListener("hashchange", showCurrentLocation);
showCurrentLocation();
