// Package rest serves the gateway's data as decoded JSON and server-sent events. openapi.yaml describes the routes.
//
// The handlers translate between HTTP and package service. A caller that only reads the JSON trusts the gateway, and
// may pay again after a misleading answer. The handlers therefore keep these invariants:
//
//   - A transaction is reported as `not_included` only if the request has its reference, which holds the signed bytes.
//     With an ID alone, the ledger and the validity window would be the caller's unchecked claim.
//   - If another transaction has used the payment ID of the requested one, the answer is the state of that winner, or
//     `conflict` if it pays something else.
//   - An executed transaction whose outcome the index cannot show is `undetermined`. An error status would look like a
//     rejection.
//   - An unknown query parameter is rejected, because a misspelled filter would silently select other rows.
package rest
