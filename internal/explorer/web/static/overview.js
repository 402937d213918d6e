// The start page: both ledgers, charts, supply, validators and relayers.

import { renderChart } from "./chart.js";
import { renderBadge, renderCard, renderCoin, renderDefinitions, renderLink, renderNote, renderPayments, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatDuration, formatNumber } from "./format.js";
import { renderLimits } from "./limits.js";

/** @import { Charts, Ledger, Overview, Relayer } from "../api.js" */
/** @import { Column } from "./components.js" */
/** @typedef {{ title: string, annotation: string, unit: string, primary: keyof Charts, secondary?: keyof Charts }} ChartDefinition */

const MIN_CHART_DURATION_MS = 60_000;
/** A value is no longer current once it is older than two intervals of the slower ledger plus this margin. */
const STALE_MARGIN_MS = 5000;
const WARNING_LABELS = { unreachable: "unreachable", stalled: "stalled", frozen: "frozen", unrelayed: "not relayed to", paused: "denom paused", exhausted: "quota exhausted" };

/** @type {ChartDefinition[]} */
const CHARTS = [
  { title: "Rate", annotation: "transfers saved per second", unit: "/s", primary: "rate" },
  { title: "Latency", annotation: "seconds from saved to credited: p99, and p50 dotted", unit: " s", primary: "latency_p99", secondary: "latency_p50" },
  { title: "Header lag", annotation: "source blocks not yet verified by the destination", unit: "", primary: "header_lag" },
  { title: "Backlog", annotation: "transfers not yet acknowledged or refunded", unit: "", primary: "backlog" },
];

/** @param {Overview} overview */
export function renderOverview(overview) {
  return [
    ...renderWarnings(overview),
    ...overview.ledgers.map((_, ledgerIndex) => renderLedger(overview, ledgerIndex)),
    ...CHARTS.map((definition) => renderChartCard(overview, definition)),
    renderLimits(overview),
    renderBacking(overview),
    ...overview.ledgers.map(renderValidators),
    ...overview.ledgers.map(renderRelayers),
    renderCard({ title: "Latest payments", className: "wide" }, renderPayments(overview.latest)),
  ];
}

/** @param {Overview} overview */
function renderWarnings({ warnings, backing }) {
  const violations = backing
    .filter(({ verdict }) => verdict === "unbacked")
    .map(({ denom, ledger }) => `the vouchers of ${denom} exceed their escrow on ${ledger}; run proofrelay audit`);
  return [...violations, ...warnings.map(({ message }) => message)].map((message) => createElement("p", { class: "warning" }, `Warning: ${message}.`));
}

/**
 * @param {Overview} overview
 * @param {number} ledgerIndex
 */
function renderLedger({ ledgers, warnings }, ledgerIndex) {
  const ledger = ledgers[ledgerIndex];
  return renderCard(
    { title: ledger.id, annotation: renderHealth(ledger, warnings), className: `ledger ledger-${ledgerIndex}` },
    renderDefinitions("figures", [
      ["Height", formatNumber(ledger.height)],
      ["Block interval", formatDuration(1000 * ledger.block_interval_s)],
      ["Validators", formatNumber(ledger.validators.length)],
      [`Verified ${ledgers[1 - ledgerIndex].id} height`, ledger.client_frozen ? renderBadge("frozen", "light client frozen") : formatNumber(ledger.client_height)],
    ]),
  );
}

/**
 * @param {Ledger} ledger
 * @param {Overview["warnings"]} warnings
 */
function renderHealth(ledger, warnings) {
  if (ledger.height === 0) {
    return renderBadge("syncing", "waiting for a block");
  }
  const warning = warnings.find((candidate) => candidate.ledger === ledger.id);
  return warning ? renderBadge("failure", WARNING_LABELS[warning.kind]) : renderBadge("live");
}

/**
 * @param {Overview} overview
 * @param {ChartDefinition} definition
 */
function renderChartCard(overview, { title, annotation, unit, primary, secondary }) {
  const maxAge = 2000 * Math.max(...overview.ledgers.map((ledger) => ledger.block_interval_s)) + STALE_MARGIN_MS;
  const legend = overview.ledgers.map(({ id, outbound }, index) => {
    const latest = outbound[primary].at(-1);
    const isCurrent = latest && Date.parse(overview.time) - latest[0] <= maxAge;
    const value = createElement("strong", {}, isCurrent ? formatNumber(latest[1]) + unit : "no recent data");
    return createElement("span", { class: `ledger-${index}` }, renderNote(`${id} → ${overview.ledgers[1 - index].id}`), " ", value);
  });
  const seriesList = overview.ledgers.flatMap(({ outbound }, index) => [
    { className: `ledger-${index} secondary`, points: secondary ? outbound[secondary] : [] },
    { className: `ledger-${index}`, points: outbound[primary] },
  ]);
  return renderCard({ title, annotation }, createElement("div", { class: "legend" }, ...legend), renderChart(annotation, seriesList, computeTimeRange(overview)));
}

/** @param {Overview} overview */
function computeTimeRange({ ledgers, time }) {
  const blockTimes = ledgers.flatMap(({ outbound }) => outbound.rate.map(([blockTime]) => blockTime));
  const endTime = Math.max(Date.parse(time), ...blockTimes);
  return { startTime: Math.min(endTime - MIN_CHART_DURATION_MS, ...blockTimes), endTime };
}

/** @param {Overview} overview */
function renderBacking({ backing }) {
  /** @type {(row: Overview["backing"][number], amount: string) => Element} */
  const renderAmount = ({ denom, ledger }, amount) => renderCoin({ denom, amount }, ledger);
  return renderCard(
    { title: "Escrow against vouchers", annotation: "vouchers on one ledger must never exceed the escrow on the other", className: "wide" },
    renderTable(backing, "Waiting for a block of each ledger.", (row) => `${row.ledger} ${row.denom}`, [
      { title: "Denom", renderCell: (row) => createElement("strong", {}, row.denom) },
      { title: "Home ledger", renderCell: (row) => row.ledger },
      { title: "State", renderCell: (row) => renderBadge(row.verdict) },
      { title: "Escrow", isNumeric: true, renderCell: (row) => renderAmount(row, row.escrowed) },
      { title: "Vouchers", isNumeric: true, renderCell: (row) => renderAmount(row, row.vouchers) },
      { title: "In flight", isNumeric: true, renderCell: (row) => (row.verdict === "backed" ? renderAmount(row, row.in_flight) : "–") },
    ]),
  );
}

/** @param {Ledger} ledger */
function renderValidators(ledger) {
  return renderCard(
    { title: `Validators of ${ledger.id}`, annotation: `heights ${ledger.counted_heights}` },
    renderTable(ledger.validators, "Waiting for a block.", (validator) => validator.address, [
      { title: "Address", renderCell: (validator) => renderLink(validator.address) },
      { title: "Voting power", isNumeric: true, renderCell: (validator) => `${formatNumber(100 * validator.power_share)}%` },
      { title: "Blocks proposed", isNumeric: true, renderCell: (validator) => formatNumber(validator.proposed_count) },
      { title: "Last at height", isNumeric: true, renderCell: (validator) => (validator.proposed_count > 0 ? formatNumber(validator.last_proposed_height) : "–") },
    ]),
  );
}

/** @param {Ledger} ledger */
function renderRelayers(ledger) {
  const truncation = ledger.relayer_count > ledger.relayers.length ? `top ${ledger.relayers.length} of ${formatNumber(ledger.relayer_count)}, ` : "";
  return renderCard(
    { title: `Relayer earnings on ${ledger.id}`, annotation: `${truncation}heights ${ledger.counted_heights}`, className: "wide" },
    renderTable(ledger.relayers, "No relayer was paid in these heights.", (relayer) => relayer.address, [
      { title: "Fee receiver", renderCell: (relayer) => renderLink(relayer.address) },
      { title: "Delivered", isNumeric: true, renderCell: (relayer) => formatNumber(relayer.delivered_count) },
      { title: "Settled", isNumeric: true, renderCell: (relayer) => formatNumber(relayer.settled_count) },
      ...listFeeColumns(ledger),
    ]),
  );
}

/**
 * Returns a column per denom and, if any fee is missing, one that counts those settlements.
 * @param {Ledger} ledger
 */
function listFeeColumns({ id, relayers }) {
  const denoms = new Set(relayers.flatMap(({ fees }) => fees.map((fee) => fee.denom)));
  /** @type {Column<Relayer>[]} */
  const columns = [...denoms].sort().map((denom) => ({
    title: `Fees in ${denom}`,
    isNumeric: true,
    renderCell: ({ fees }) => renderCoin(fees.find((fee) => fee.denom === denom) ?? { denom, amount: "0" }, id),
  }));
  if (relayers.some((relayer) => relayer.unknown_fee_count > 0)) {
    columns.push({ title: "Settled with unknown fee", isNumeric: true, renderCell: (relayer) => formatNumber(relayer.unknown_fee_count) });
  }
  return columns;
}
