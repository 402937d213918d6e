// Selects the view from the URL fragment (#q=ID, #q=ADDRESS or #q=ADDRESS&id=PAYMENT_ID) and keeps it up to date.

import { renderAccount } from "./account.js";
import { renderNote, setDenoms } from "./components.js";
import { patchChildren } from "./dom.js";
import { abbreviateIdentifier, escapeControlCharacters } from "./format.js";
import { captureFocus, switchView } from "./history.js";
import { renderOverview } from "./overview.js";
import { InputError, parseQuery } from "./query.js";
import { renderTransaction } from "./transaction.js";

/** @import { Account } from "../api.js" */

const SITE_TITLE = document.title;
const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15_000;
/** One request searches a limited part of a history, so a rare memo can take several. */
const MAX_EMPTY_PAGES = 10;

const viewElement = /** @type {HTMLElement} */ (document.getElementById("view"));
const errorElement = /** @type {HTMLElement} */ (document.getElementById("error"));
const searchForm = /** @type {HTMLFormElement} */ (document.getElementById("search"));
const queryInput = /** @type {HTMLInputElement} */ (document.getElementById("query"));

let navigationController = new AbortController();

/**
 * @param {string} path
 * @param {AbortSignal} signal
 */
async function fetchJson(path, signal) {
  const response = await fetch(path, { signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]) }).catch(() => undefined);
  const body = await response?.json().catch(() => undefined);
  if (response?.ok && body) {
    return body;
  }
  const message = body?.error ?? (response?.status === 429 ? "this server is overloaded" : "this server does not answer");
  throw response?.status === 400 ? new InputError(message) : new Error(message);
}

/**
 * Returns the document at path, once the symbols of its denoms are known too.
 * @type {typeof fetchJson}
 */
async function fetchDocument(path, signal) {
  const [body, denoms] = await Promise.all([fetchJson(path, signal), fetchJson("api/denoms", signal)]);
  setDenoms(denoms);
  return body;
}

/** @type {(address: string, parameters: URLSearchParams, signal: AbortSignal) => Promise<Account>} */
async function fetchAccount(address, parameters, signal) {
  const query = new URLSearchParams([...parameters].filter(([name, value]) => name !== "q" && `${name}=${value}` !== "view=payments"));
  for (let pageCount = 1; ; pageCount++) {
    /** @type {Account} */
    const account = await fetchDocument(`api/addresses/${address}?${query}`, signal);
    // A relayer or a validator has fee income, which is no payment.
    if (pageCount === 1 && parameters.size === 1 && account.payments.length === 0) {
      /** @type {Account} */
      const withChanges = await fetchJson(`api/addresses/${address}?view=changes`, signal);
      if (withChanges.changes?.some(({ kind }) => kind.endsWith("_income"))) {
        parameters.set("view", "changes");
        return withChanges;
      }
    }
    if ((account.changes ?? account.payments).length > 0 || !account.next_cursor || pageCount === MAX_EMPTY_PAGES) {
      return account;
    }
    query.set("cursor", account.next_cursor);
  }
}

/** @type {(parameters: URLSearchParams, signal: AbortSignal) => Promise<Node[]>} */
async function loadView(parameters, signal) {
  const text = parameters.get("q")?.trim();
  if (!text) {
    document.title = SITE_TITLE;
    return renderOverview(await fetchDocument("api/overview", signal));
  }
  const { kind, identifier } = parseQuery(text);
  document.title = `${kind === "transactions" ? "Transaction" : "Address"} ${abbreviateIdentifier(identifier.split(".")[0])} · ${SITE_TITLE}`;
  const paymentId = parameters.get("id");
  if (kind === "addresses" && paymentId) {
    return renderTransaction(await fetchDocument(`api/addresses/${identifier}/payment?${new URLSearchParams({ id: paymentId })}`, signal));
  }
  return kind === "transactions"
    ? renderTransaction(await fetchDocument(`api/transactions/${identifier}`, signal))
    : renderAccount(await fetchAccount(identifier, parameters, signal), parameters);
}

/** @param {string} message An empty message hides the error. */
function showError(message) {
  patchChildren(errorElement, [new Text(escapeControlCharacters(message))]);
  errorElement.hidden = message === "";
}

/**
 * Refreshes the view until signal aborts. A failure leaves the last contents in place.
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 */
async function refreshView(parameters, signal) {
  const placeholder = renderNote("Loading…");
  showError("");
  const restoreFocus = captureFocus(viewElement);
  switchView(viewElement, placeholder);
  while (!signal.aborted) {
    try {
      const contents = await loadView(parameters, signal);
      signal.throwIfAborted();
      patchChildren(viewElement, contents);
      restoreFocus();
      showError("");
    } catch (error) {
      placeholder.remove();
      if (signal.aborted) {
        return;
      }
      if (error instanceof InputError) {
        document.title = `Invalid input · ${SITE_TITLE}`;
        showError(`Invalid input: ${error.message}.`);
        return;
      }
      showError(`This page is not up to date, and retries by itself: ${/** @type {Error} */ (error).message}.`);
    }
    // A hidden tab gets no animation frames, so it stops polling.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), REFRESH_INTERVAL_MS));
  }
}

function showCurrentLocation() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  queryInput.value = parameters.get("q") ?? "";
  navigationController.abort();
  navigationController = new AbortController();
  void refreshView(parameters, navigationController.signal);
}

searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  let query = queryInput.value.trim();
  try {
    query = parseQuery(query).identifier;
  } catch {
    // The view of the new location shows the cause.
  }
  location.hash = new URLSearchParams({ q: query }).toString();
});
window.addEventListener("hashchange", showCurrentLocation);
showCurrentLocation();
