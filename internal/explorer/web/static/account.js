// The page of one address.

import { renderCard, renderCoin, renderLink, renderMemo, renderNote, renderPayments, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatHeights, formatNumber, formatTime } from "./format.js";
import { buildFragment } from "./query.js";

/** @import { Account } from "../api.js" */

/**
 * @param {Account} account
 * @param {URLSearchParams} parameters Those of the URL fragment.
 */
export function renderAccount(account, parameters) {
  const annotation = account.balances_error ? "" : `balances proven at height ${formatNumber(account.balances_height)}`;
  return [
    renderCard({ title: `Address on ${account.ledger}`, annotation, className: "wide" }, createElement("p", { class: "identifier" }, account.address), renderBalances(account)),
    renderCard(
      { title: "History", className: "wide" },
      renderFilters(parameters),
      renderCoverage(account),
      account.changes ? renderChanges(account) : renderPayments(account, account.address),
      renderPaging(account, parameters),
    ),
  ];
}

/** @param {Account} account */
function renderBalances({ ledger, balances, balances_error: error }) {
  if (error) {
    return createElement("p", { class: "warning" }, `Balances are unknown and the history may be outdated: ${error}.`);
  }
  const items = balances.map((coin) => createElement("li", { "data-key": coin.denom }, renderCoin(coin, ledger)));
  return items.length > 0 ? createElement("ul", { class: "balances" }, ...items) : renderNote("Every balance is 0.");
}

/** @param {URLSearchParams} parameters */
function renderFilters(parameters) {
  /** @type {(view: string, label: string) => Element} */
  const renderTab = (view, label) =>
    createElement("a", { href: buildFragment(parameters, { view, cursor: "" }), "aria-current": String(view === (parameters.get("view") ?? "payments")) }, label);
  const memoForm = renderSearchForm({ name: "memo", label: "Exact memo", action: "Filter", value: parameters.get("memo") ?? "" }, (memo) =>
    buildFragment(parameters, { memo, cursor: "" }),
  );
  const paymentForm = renderSearchForm({ name: "payment-id", label: "Exact ID of a payment from this address", action: "Find", value: "" }, (id) =>
    buildFragment(new URLSearchParams(), { q: parameters.get("q") ?? "", id }),
  );
  return createElement("nav", { class: "filters" }, renderTab("payments", "Payments"), renderTab("changes", "All balance changes"), memoForm, paymentForm);
}

/**
 * @param {{ name: string, label: string, action: string, value: string }} field
 * @param {(text: string) => string} buildTarget Returns the URL fragment for the entered text.
 */
function renderSearchForm({ name, label, action, value }, buildTarget) {
  const input = createElement("input", { id: name, type: "search", placeholder: label, "aria-label": label, value });
  const form = createElement("form", { id: `${name}-search` }, input, createElement("button", {}, action));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = buildTarget(/** @type {HTMLInputElement} */ (input).value);
    // Going back restores this element, which must then show its own page's value.
    /** @type {HTMLFormElement} */ (form).reset();
  });
  return form;
}

/** @param {Account} account */
function renderChanges({ ledger, changes = [] }) {
  return renderTable(changes, "No balance changes here.", (change) => `${change.time} ${change.kind} ${change.id}`, [
    { title: "Time", renderCell: (change) => formatTime(change.time) },
    { title: "Kind", renderCell: (change) => change.kind.replaceAll("_", " ") },
    { title: "ID", renderCell: (change) => (change.id ? renderLink(change.id) : renderNote("–")) },
    { title: "Change", isNumeric: true, renderCell: (change) => renderCoin(change, ledger, change.debit ? "−" : "+") },
    { title: "Memo", renderCell: (change) => renderMemo(change.display_memo) },
  ]);
}

/** @param {Account} account */
function renderCoverage({ coverage, incoming_truncated: isIncomingTruncated }) {
  const ranges = coverage.map((range) => `${formatHeights(range.first_height, range.last_height)} of ${range.ledger}`);
  const caveats = coverage
    .filter((range) => range.first_height > 1)
    .map((range) => ` Earlier blocks of ${range.ledger} are ${range.copying ? "not copied yet" : "pruned"}.`);
  if (isIncomingTruncated) {
    caveats.push(" Older pages may have more waiting or refunded transfers.");
  }
  return createElement("p", { class: "coverage", "data-describes-table": "" }, `Covers ${ranges.join(" and ")}.${caveats.join("")}`);
}

/**
 * @param {Account} account
 * @param {URLSearchParams} parameters
 */
function renderPaging({ next_cursor: nextCursor }, parameters) {
  /** @type {(id: string, label: string, cursor: string) => Element} */
  const renderPageLink = (id, label, cursor) => createElement("a", { id, "data-key": id, href: buildFragment(parameters, { cursor }) }, label);
  return createElement(
    "nav",
    { class: "paging", "data-describes-table": "" },
    parameters.has("cursor") ? renderPageLink("newest", "← Newest", "") : "",
    nextCursor ? renderPageLink("older", "Older →", nextCursor) : "",
  );
}
