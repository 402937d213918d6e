// Package transport moves relay messages over the API of validators and gateways: it downloads and verifies them on one
// ledger, and offers and uploads them on the other. The receiving ledger is called the host.
//
// [SplitTasks] divides the planned tasks into chunks, so that downloads, verification and uploads overlap. A chunk then
// passes these steps:
//
//  1. [Offer] asks the host which of the messages its pool lacks. A [Prefetch] may download the chunk at the same time.
//  2. The [Downloader] fetches the missing messages with the header that proves them, and the validator set changes
//     that the host's light client needs to verify that header.
//  3. [Upload] submits the resulting [Payload], and returns one result for each header and message.
//
// Invariants:
//   - A payload holds only messages whose proofs and packets were verified against a verified header, so a lying
//     endpoint cannot make the host penalize this relayer for them.
//   - All messages of a payload are proven at one height.
//   - A task that the downloaded state does not prove is omitted. Package plan derives it again if it is still needed.
package transport
