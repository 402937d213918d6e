// The page of one address.

import { renderCard, renderDefinitions, renderNote, renderPayments } from "./components.js";
import { createElement } from "./dom.js";
import { formatAmount, formatHeights, formatNumber } from "./format.js";

/** @import { Account } from "../api.js" */

const MAX_TIMELINE_LIMIT = 1000;

/** @param {Account} account */
export function renderAccount(account) {
  const annotation = account.balances_error ? "" : `balances proven at height ${formatNumber(account.balances_height)}`;
  return [
    renderCard({ title: `Address on ${account.ledger}`, annotation, className: "wide" }, createElement("p", { class: "identifier" }, account.address), renderBalances(account)),
    renderCard({ title: "Timeline", annotation: renderTruncation(account), className: "wide" }, renderCoverage(account), renderPayments(account, account.address)),
  ];
}

/** @param {Account} account */
function renderBalances({ balances, balances_error: error }) {
  if (error) {
    return renderNote(`Balances are unknown: ${error}`);
  }
  return balances.length > 0 ? renderDefinitions("figures", balances.map((coin) => [coin.denom, formatAmount(coin.amount)])) : renderNote("Every balance is 0.");
}

/** @param {Account} account */
function renderCoverage({ coverage }) {
  const ranges = coverage.map((range) => `${formatHeights(range.first_height, range.last_height)} of ${range.ledger}`);
  const isComplete = coverage.every((range) => range.first_height === 1);
  const caveat = isComplete ? "" : " Earlier payments are not listed here; look them up by ID.";
  return createElement("p", { class: "coverage" }, `Covers payments saved at ${ranges.join(" and ")}.${caveat}`);
}

/** @param {Account} account */
function renderTruncation({ address, payments, truncated }) {
  if (!truncated) {
    return "";
  }
  const description = `only the newest ${formatNumber(payments.length)}`;
  if (payments.length >= MAX_TIMELINE_LIMIT) {
    return description;
  }
  const href = `#${new URLSearchParams({ q: address, limit: String(MAX_TIMELINE_LIMIT) })}`;
  return createElement("span", {}, `${description} · `, createElement("a", { href }, `show up to ${formatNumber(MAX_TIMELINE_LIMIT)}`));
}
