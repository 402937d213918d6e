// Package membudget accounts for the memory of concurrent requests.
//
// Each request holds a [Lease] on a [Budget], and reserves bytes as it needs them. Refusing every reservation at a full
// budget would let slow clients exclude all others. A request therefore marks its lease as evictable while it waits for
// its client. A full budget asks its [Policy] for such a lease, releases it and aborts its request. It refuses the
// reservation only if the policy selects none.
//
// Several budgets can join a [Pool], which limits the sum of their usage. Each keeps a guaranteed part that it can use
// however full the pool is.
//
// Invariants:
//   - The leases of a budget never exceed its capacity.
//   - A lease that is not evictable is never aborted, and no lease is aborted after its release.
//   - The usage of an address is counted over all budgets of a pool, so spreading its requests does not make it look
//     light.
package membudget
