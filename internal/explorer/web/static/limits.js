// The start page's table of paused and limited denoms.

import { renderBadge, renderCard, renderCoin, renderNote, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatAmount, formatDuration } from "./format.js";

/** @import { Overview } from "../api.js" */

/** @param {Overview} overview */
export function renderLimits({ ledgers, denoms }) {
  const rows = ledgers
    .flatMap(({ id }) => (denoms[id] ?? []).map((denom) => ({ ...denom, ledgerId: id })))
    .filter((row) => row.paused || row.flow_limit.window_seconds > 0);
  const unknownIds = ledgers.map(({ id }) => id).filter((id) => !denoms[id]?.length);
  const caveat = unknownIds.length > 0 ? `Those of ${unknownIds.join(" and ")} are unknown.` : "";
  /** @type {(row: (typeof rows)[number], limit: string, remaining?: string) => Element} */
  const renderQuota = ({ name, ledgerId }, limit, remaining) =>
    limit === "0"
      ? renderNote("no limit")
      : createElement("span", {}, `${remaining ? formatAmount(remaining) : "unknown"} of `, renderCoin({ denom: name, amount: limit }, ledgerId));
  return renderCard(
    { title: "Pauses and limits", annotation: rows.length > 0 ? caveat : "", className: "wide" },
    renderTable(rows, caveat || "No denom is paused or limited.", (row) => `${row.ledgerId} ${row.name}`, [
      { title: "Denom", renderCell: (row) => createElement("strong", {}, row.name) },
      { title: "Ledger", renderCell: (row) => row.ledgerId },
      { title: "State", renderCell: (row) => renderBadge(row.paused ? "paused" : "limited") },
      { title: "Remaining outflow", isNumeric: true, renderCell: (row) => renderQuota(row, row.flow_limit.max_outflow, row.remaining_outflow) },
      { title: "Remaining inflow", isNumeric: true, renderCell: (row) => renderQuota(row, row.flow_limit.max_inflow, row.remaining_inflow) },
      { title: "Window", isNumeric: true, renderCell: ({ flow_limit: limit }) => (limit.window_seconds > 0 ? formatDuration(1000 * limit.window_seconds) : "–") },
    ]),
  );
}
