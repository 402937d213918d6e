import type { Status } from "./status.ts";

/** A header, a proof or a response is malformed or does not verify. */
export class InvalidProofError extends Error {
  override name = "InvalidProofError";
}

/** A header's validator set does not follow from the network file's, which may pin a later one. */
export class UntrustedSetError extends InvalidProofError {}

/** Completes the message of an error that has an UntrustedSetError among its causes. */
export const UNTRUSTED_SET_HINT = "; one endpoint has a header that needs an earlier network file";

/** Too few endpoints gave a valid answer. `errors` has the failure of each. A retry is always safe. */
export class UnavailableError extends AggregateError {
  override name = "UnavailableError";
}

/** Rethrows error unless it is an UnavailableError. */
export function requireUnavailable(error: unknown): undefined {
  if (!(error instanceof UnavailableError)) throw error;
}

/** No endpoint or archive serves a valid copy of a block now. Followers and waits retry. */
export class ArchiveUnavailableError extends UnavailableError {
  override name = "ArchiveUnavailableError";
}

/** An archive says that it lacks a file or a block, which is no sign of a fault. */
export class MissingDataError extends Error {}

/** Nobody retains the blocks from before protocol version 4 that would prove the outcome of a transaction. It may have paid. */
export class HistoryPrunedError extends Error {
  override name = "HistoryPrunedError";
}

/** Reports whether one endpoint's failure says that it has pruned a block. */
export function isOutOfRange(error: unknown): boolean {
  return String(error).includes("out_of_range");
}

/** A gateway lacks a block that it may still copy, because one of its upstream endpoints has failed. */
export class UpstreamFailedError extends Error {}

/** A gateway of an earlier release cannot decode a request in JSON that has a field of a later one. */
export class UnknownFieldError extends Error {}

/** An endpoint answers, but lacks a block that it normally gets within moments. */
export class LagError extends Error {}

/** An endpoint refuses work, closes the connection or is silent. fetch cannot tell a closed connection from a missing server. */
export class OverloadError extends Error {
  /** The delay that the endpoint asked for with Retry-After. */
  retryDelayMs = 0;
}

function listCauses(error: unknown): Error[] {
  if (error instanceof UnavailableError) return error.errors.flatMap(listCauses);
  return error instanceof Error ? [error, ...listCauses(error.cause)] : [];
}

/** Reports whether error, or one of its causes, has type. */
export function hasCause(error: unknown, type: new () => object): boolean {
  return listCauses(error).some((cause) => cause instanceof type);
}

/** Reports whether error shows an overload by more than a failed connection, whose server may be down. */
export function isCertainOverload(error: unknown): boolean {
  return listCauses(error).some((cause) => cause instanceof OverloadError && !cause.cause);
}

/**
 * Reports whether errors show an overload. Failed connections do so only if they outnumber the endpoints that have
 * responded, with a LagError or with one of answerCount answers. Otherwise their servers are taken to be down.
 */
export function isLikelyOverload(errors: unknown[], answerCount = 0): boolean {
  const countCauses = (type: new () => Error) => errors.flatMap(listCauses).filter((cause) => cause instanceof type).length;
  return errors.some(isCertainOverload) || countCauses(OverloadError) > countCauses(LagError) + answerCount;
}

/**
 * An input is invalid, or a quorum of endpoints refuses a transaction. The latter has no proof: the transaction
 * can still execute until it expires.
 */
export class RejectionError extends Error {
  override name = "RejectionError";
  /** A stable code, such as `insufficient_funds`. */
  readonly code: string;

  constructor(code: string, message: string) {
    super(`${code}: ${message}`);
    this.code = code;
  }
}

export function hasCode(error: unknown, code: string): boolean {
  return error instanceof RejectionError && error.code === code;
}

/** A payment with another kind, channel, receiver, denom, amount or memo has used the payment ID. That is proven and final. */
export class PaymentConflictError extends Error {
  override name = "PaymentConflictError";
  readonly winner: Status;

  constructor(winner: Status) {
    super(`the payment ID was used by a different payment, transaction ${winner.id}`);
    this.winner = winner;
  }
}

/** The network's genesis lists the payment ID as used. No block proves its payment, and no transaction can use the ID. */
export class UsedInGenesisError extends Error {
  override name = "UsedInGenesisError";
}

/** Makes an endpoint's text safe to log. */
export function sanitizeText(text: unknown): string {
  return typeof text === "string" ? text.slice(0, 300).replace(/\p{C}/gu, "") : "";
}

export function toError(thrown: unknown): Error {
  return thrown instanceof Error ? thrown : new Error(String(thrown));
}
