// Elements that several views share.

import { createElement } from "./dom.js";
import { abbreviateIdentifier, escapeControlCharacters, formatAmount, formatTime } from "./format.js";

/** @import { Coin, Timeline } from "../api.js" */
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
  return createElement("section", { class: `card ${className}`, "aria-label": title }, heading, ...children);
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

/** @param {Coin} coin */
export function renderCoin({ amount, denom }) {
  return createElement("span", {}, `${formatAmount(amount)} `, renderNote(denom));
}

/** @param {string} memo */
export function renderMemo(memo) {
  return createElement("bdi", { class: "memo" }, escapeControlCharacters(memo));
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
 * @param {Column<Row>[]} columns
 */
export function renderTable(rows, emptyMessage, columns) {
  if (rows.length === 0) {
    return renderNote(emptyMessage);
  }
  /** @type {(tagName: string, cells: Content[]) => Element} */
  const renderRow = (tagName, cells) =>
    createElement("tr", {}, ...cells.map((cell, index) => createElement(tagName, { class: columns[index].isNumeric ? "numeric" : "" }, cell)));
  const head = createElement("thead", {}, renderRow("th", columns.map((column) => column.title)));
  const body = createElement("tbody", {}, ...rows.map((row) => renderRow("td", columns.map((column) => column.renderCell(row)))));
  return createElement("div", { class: "table" }, createElement("table", {}, head, body));
}

/**
 * @param {Timeline} timeline
 * @param {string} [currentAddress] The address whose page this is.
 */
export function renderPayments({ payments }, currentAddress) {
  /** @param {string} address */
  const renderParty = (address) => (address === currentAddress ? renderNote("this address") : renderLink(address));
  return renderTable(payments, "No payments in the indexed heights.", [
    { title: "Saved", renderCell: (payment) => formatTime(payment.time) },
    { title: "ID", renderCell: (payment) => renderLink(payment.id) },
    { title: "Sender", renderCell: (payment) => renderParty(payment.sender) },
    { title: "Receiver", renderCell: (payment) => renderParty(payment.receiver) },
    { title: "Amount", isNumeric: true, renderCell: renderCoin },
    { title: "Memo", renderCell: (payment) => renderMemo(payment.memo) },
    { title: "State", renderCell: (payment) => renderBadge(payment.state) },
  ]);
}
