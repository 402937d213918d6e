// Elements that several views share.

import { createElement } from "./dom.js";
import { abbreviateIdentifier, formatAmount, formatDecimalAmount, formatTime } from "./format.js";

/** @import { Coin, Denoms, Timeline } from "../api.js" */
/** @import { Content } from "./dom.js" */

/**
 * @template Row
 * @typedef {{ title: string, isNumeric?: boolean, renderCell: (row: Row) => Content }} Column
 */

/**
 * @param {{ title: string, annotation?: Content, className?: string }} heading
 * @param {...Content} children
 */
export function renderCard({ title, annotation = "", className = "" }, ...children) {
  const heading = createElement("div", { class: "card-heading" }, createElement("h2", {}, title), renderNote(annotation));
  return createElement("section", { class: `card ${className}`, "aria-label": title, "data-key": title }, heading, ...children);
}

/** @param {Content} content */
export function renderNote(content) {
  return createElement("span", { class: "note" }, content);
}

/** @param {string} state */
export function renderBadge(state, label = state) {
  return createElement("span", { class: `badge ${state}` }, label);
}

/** @param {string} identifier A transaction ID or an address. */
export function renderLink(identifier, label = abbreviateIdentifier(identifier)) {
  return createElement("a", { class: "identifier", href: `#${new URLSearchParams({ q: identifier })}`, title: identifier }, label);
}

/** @type {Denoms} */
let knownDenoms = {};

/** @param {Denoms} denoms The symbols and decimals that renderCoin uses from now on. */
export function setDenoms(denoms) {
  knownDenoms = denoms;
}

/**
 * Shows base units and, if the denom has a symbol, the decimal amount beside them.
 * @param {Coin} coin
 * @param {string} ledgerId The ledger on which the denom has that name.
 */
export function renderCoin({ amount, denom }, ledgerId, sign = "") {
  const coin = createElement("span", { class: "coin" }, createElement("span", {}, `${sign}${formatAmount(amount)} `, renderNote(denom)));
  const unit = knownDenoms[ledgerId]?.find(({ name }) => name === denom);
  if (unit?.symbol) {
    coin.append(" ", createElement("bdi", { class: "note" }, `(${sign}${formatDecimalAmount(amount, unit.decimals)} ${unit.symbol})`));
  }
  return coin;
}

/** @param {string} [displayMemo] A memo whose control characters the server has escaped. */
export function renderMemo(displayMemo = "") {
  return createElement("bdi", { class: "memo" }, displayMemo);
}

/**
 * @param {"figures" | "fields"} className
 * @param {[string, Content][]} entries
 */
export function renderDefinitions(className, entries) {
  const rows = entries.map(([label, value]) => createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)));
  return createElement("dl", { class: className }, ...rows);
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {string} emptyMessage
 * @param {(row: Row) => string} getKey Identifies a row across refreshes.
 * @param {Column<Row>[]} columns
 */
export function renderTable(rows, emptyMessage, getKey, columns) {
  if (rows.length === 0) {
    return renderNote(emptyMessage);
  }
  /** @type {(tagName: string, column: Column<Row>, content: Content) => Element} */
  const renderCell = (tagName, { title, isNumeric }, content) =>
    createElement(tagName, { class: isNumeric ? "numeric" : "", "data-title": title }, content);
  /** @param {Row} row */
  const renderRow = (row) =>
    createElement("tr", { "data-key": getKey(row) }, ...columns.map((column) => renderCell("td", column, column.renderCell(row))));
  const head = createElement("thead", {}, createElement("tr", {}, ...columns.map((column) => renderCell("th", column, column.title))));
  return createElement("div", { class: "table" }, createElement("table", {}, head, createElement("tbody", {}, ...rows.map(renderRow))));
}

/**
 * @param {Timeline} timeline
 * @param {string} [currentAddress] The address whose page this is.
 */
export function renderPayments({ payments }, currentAddress) {
  /** @param {string} address */
  const renderParty = (address) => (address === currentAddress ? renderNote("this address") : renderLink(address));
  return renderTable(payments, "No payments here.", (payment) => payment.id ?? "", [
    { title: "Saved", renderCell: (payment) => formatTime(payment.time) },
    { title: "ID", renderCell: (payment) => (payment.id ? renderLink(payment.id) : renderNote("not indexed")) },
    { title: "Sender", renderCell: (payment) => renderParty(payment.sender) },
    { title: "Receiver", renderCell: (payment) => renderParty(payment.receiver) },
    { title: "Amount", isNumeric: true, renderCell: (payment) => renderCoin(payment, payment.ledger) },
    { title: "Memo", renderCell: (payment) => renderMemo(payment.display_memo) },
    { title: "State", renderCell: (payment) => renderBadge(payment.declined ? "declined" : payment.state) },
  ]);
}
