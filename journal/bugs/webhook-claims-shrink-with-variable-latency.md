# Webhook throughput fell if the receiver's latency varied

**Found by.** An independent tester (a model), on the [fix of late retries](webhook-first-retry-is-late-after-backlog.md).

**Symptom.** With exponentially distributed latencies of 0.3 s, the service delivered 55 events a second, and release 0.4.0 delivered 183.

**Cause.** That fix made claims small, and a worker still waited for the slowest request of each. Its other slots were idle meanwhile. An empty claim also raised the next one's size to the maximum.

**Fix.** The workers share their slots, and each claims again once it has started its last request. A claim's size follows the receiver's mean latency, and each task is released within 250 ms of its answer.

**Test.** `TestSlowRequestsLeaveNoSlotIdle`.

**Cost.** Up to four commits a second for each claim that has requests in flight.
