// Package watch wakes the clients that wait for a transaction or a batch.
//
// A waiting client has a [Task] instead of a goroutine, and subscribes it to a key in a [Hub]. For each new block, the
// hub looks up the block's transactions and batches, and schedules the subscribed tasks. A block thus costs one map
// lookup per transaction and per batch, however many clients wait for something else.
//
// A [Queue] runs the scheduled tasks on a bounded number of workers, which yield regularly so that followers and
// relayers do not wait behind a whole block's tasks. A [Pacer] is a queue that also limits its rate while the gateway's
// network link is congested.
//
// Invariants:
//   - A task gets no data and reads the index itself, so a run may be spurious or merged with another.
//   - A run of a task starts after each call of [Task.Schedule]. A client that subscribes first and then reads the
//     index therefore misses nothing.
//   - Scheduled tasks start in the order of their creation, so the client that has waited longest is served first.
package watch
