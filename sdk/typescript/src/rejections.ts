import { RejectionError, sanitizeText } from "./errors.ts";
import { type Fields, parseFields } from "./transport.ts";

/** One endpoint's unconfirmed rejection. */
export interface Rejection {
  code: string;
  field: string;
  reason: string;
}

/** Starts the reason of `wrong_sequence` if a block has used the sequence. Other reasons describe a gap or a pooled transaction. */
const USED_SEQUENCE_PREFIX = "is used";

/** Reports whether the endpoints behind rejection have a block that used the transaction's account sequence. */
export function claimsUsedSequence({ message }: RejectionError): boolean {
  return message.startsWith(`wrong_sequence: sequence: ${USED_SEQUENCE_PREFIX}`);
}

/** Returns the rejection of a SubmitResult, or null. */
export function parseRejection({ rejection }: Fields): Rejection | null {
  if (!rejection) return null;
  const { code, field, reason } = parseFields(rejection);
  return { code: sanitizeText(code), field: sanitizeText(field), reason: sanitizeText(reason) };
}

/**
 * Returns null if any endpoint accepted the transaction, and otherwise the rejection of a quorum, or undefined.
 * Honest reasons can differ, for example in a height, so with isLast the code and the field suffice.
 */
export function selectRejection<Answer extends { value: Rejection | null }>(
  answers: readonly Answer[],
  isQuorum: (agreeing: Answer[]) => boolean,
  isLast: boolean,
): RejectionError | null | undefined {
  if (answers.some(({ value }) => value === null)) return null;
  const findConfirmed = (...keys: (keyof Rejection)[]) =>
    answers.find((candidate) => isQuorum(answers.filter(({ value }) => keys.every((key) => value?.[key] === candidate.value?.[key]))))?.value;
  const whole = findConfirmed("code", "field", "reason");
  if (whole) return new RejectionError(whole.code, `${whole.field}: ${whole.reason}`);
  const partial = isLast && findConfirmed("code", "field");
  if (!partial) return undefined;
  // Only the endpoints that have the latest block may know that the sequence is used.
  const isSequenceUsed = answers.some(({ value }) => value?.code === partial.code && value.reason.startsWith(USED_SEQUENCE_PREFIX));
  const prefix = isSequenceUsed ? `${USED_SEQUENCE_PREFIX} at some endpoint, possibly by this transaction; ` : "";
  return new RejectionError(partial.code, `${partial.field}: ${prefix}the endpoints agree on the code ${partial.code}, but not on its details`);
}
