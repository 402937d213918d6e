// The page of one transaction.

import { renderBadge, renderCard, renderCoin, renderDefinitions, renderLink, renderMemo } from "./components.js";
import { createElement } from "./dom.js";
import { formatDuration, formatNumber, formatTime } from "./format.js";

/** @import { Milestone, Payment, Transaction } from "../api.js" */
/** @import { Content } from "./dom.js" */

const DECLINE_CAUSES = {
  paused: "denom paused",
  unlisted: "denom not listed",
  over_limit: "over the inflow limit",
  out_of_order: "an earlier transfer of its channel was not credited",
  unknown: "cause unknown",
};

/** @param {Transaction} transaction */
export function renderTransaction(transaction) {
  const summary = renderCard(
    { title: transaction.packet ? "Transfer" : "Transaction", annotation: renderBadge(transaction.state), className: "wide" },
    createElement("p", { class: "identifier" }, transaction.id ?? `payment ID ${transaction.payment_id}`),
    createElement("p", { class: "detail" }, `${transaction.detail}.`),
    transaction.winner?.id ? createElement("p", {}, "The payment with this ID: ", renderLink(transaction.winner.id)) : "",
  );
  if (!transaction.included) {
    return [summary];
  }
  return [
    summary,
    renderCard({ title: "Timeline" }, createElement("ol", { class: "timeline" }, ...renderSteps(transaction, transaction.included))),
    renderCard({ title: "Details" }, renderDefinitions("fields", listFields(transaction))),
  ];
}

/**
 * @param {Transaction} transaction
 * @param {Milestone} included
 */
function renderSteps({ state, packet, declined, credited, settled }, included) {
  /** @type {(title: string, milestone: Milestone | undefined, fallback?: string, isComplete?: boolean) => Element} */
  const renderStep = (title, milestone, fallback = "", isComplete = Boolean(milestone)) => {
    const description = createElement("p", { class: "note" }, milestone ? describeMilestone(milestone, included) : fallback);
    return createElement("li", { class: isComplete ? "complete" : "" }, createElement("strong", {}, title), description);
  };
  if (!packet) {
    return [renderStep("Executed", included)];
  }
  const saved = renderStep("Saved", included);
  if (declined) {
    const refundTime = declined.refund_time ? ` · refundable from about ${formatTime(declined.refund_time)}` : "";
    const description = createElement("p", { class: "note" }, `${DECLINE_CAUSES[declined.cause]} · destination height ${formatNumber(declined.height)}${refundTime}`);
    const step = createElement("li", { class: "complete declined" }, createElement("strong", {}, "Declined"), description);
    return [saved, step, renderStep("Refunded", settled, "No refund is proven yet.")];
  }
  if (state === "refunded" || packet.refundable) {
    return [saved, renderStep("Refunded", settled, "No refund is proven yet.")];
  }
  return [
    saved,
    state === "saved" || state === "undetermined"
      ? renderStep("Credited", undefined, "No credit is proven yet.")
      : renderStep("Credited", credited, "Proven, but its block is pruned or unreachable.", true),
    renderStep("Acknowledged", settled, `No acknowledgement is proven on ${included.ledger} yet.`),
  ];
}

/**
 * @param {Milestone} milestone
 * @param {Milestone} included
 */
function describeMilestone(milestone, included) {
  const elapsed = milestone === included ? "" : ` · after ${formatDuration(Date.parse(milestone.time) - Date.parse(included.time))}`;
  return `${milestone.ledger} height ${formatNumber(milestone.height)} · ${formatTime(milestone.time)}${elapsed}`;
}

/** @param {Transaction} transaction */
function listFields({ kind = "", ledger = "", returned, payment, payment_id: paymentId, cancel, packet, channel_id: channelId, display_memo: displayMemo }) {
  /** @type {[string, Content][]} */
  const fields = [["Kind", kind]];
  if (paymentId) {
    fields.push(["Payment ID", paymentId]);
  }
  if (cancel) {
    fields.push(["Fee", renderCoin(cancel.fee, ledger)], ["Sender", renderLink(cancel.sender, cancel.sender)]);
  }
  if (payment) {
    fields.push(
      ...listAmounts(payment, ledger, returned),
      ["Sender", renderLink(payment.sender, payment.sender)],
      ["Receiver", renderLink(payment.receiver, payment.receiver)],
      ["Memo", renderMemo(displayMemo)],
    );
  }
  if (channelId !== undefined) {
    fields.push(["Channel", String(channelId)]);
  }
  if (packet) {
    // JSON.parse rounds a larger height.
    const height = Number.isSafeInteger(packet.timeout_height) ? formatNumber(packet.timeout_height) : "2⁵³ or more";
    const estimate = packet.estimated_timeout ? `, about ${formatTime(packet.estimated_timeout)}` : "";
    fields.push(["Sequence", `${formatNumber(packet.sequence)}, in batch ${formatNumber(packet.batch_index)}`], ["Timeout", `destination height ${height}${estimate}`]);
  }
  return fields;
}

/**
 * @param {Payment} payment
 * @param {string} ledgerId
 * @param {string} [returned] What a refund paid back.
 */
function listAmounts({ denom, amount, fee }, ledgerId, returned) {
  /** @param {string | bigint} units */
  const renderAmount = (units) => renderCoin({ denom, amount: String(units) }, ledgerId);
  /** @type {[string, Content][]} */
  const fields = [["Amount", renderAmount(amount)], ["Fee", fee ? renderAmount(fee) : "not recorded in its block"]];
  if (returned) {
    fields.push(["Returned", renderAmount(returned)]);
  }
  if (returned && fee) {
    fields.push(["Fee not returned", renderAmount(BigInt(amount) + BigInt(fee) - BigInt(returned))]);
  }
  return fields;
}
