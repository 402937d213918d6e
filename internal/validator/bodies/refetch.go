package bodies

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// RefetchLostBodies fetches and stores those bodies of a logged block that the store cannot read. An error that wraps
// ErrUnavailable means that the call may be repeated.
func (c *Cache) RefetchLostBodies(ctx context.Context, items *ledger.BlockItems) error {
	_, distinct := newLookups(slices.Concat(items.Relays, items.Bundles))
	lost := slices.DeleteFunc(distinct, func(target *lookup) bool {
		_, err := c.store.GetBody(target.reference.Digest)
		return err == nil
	})
	if len(lost) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &resolution{Cache: c, isFinalized: true}
	r.idleTimer = time.AfterFunc(finalizedIdleTimeout, func() { cancel(context.DeadlineExceeded) })
	defer r.idleTimer.Stop()
	fetchErr := r.fetchBodies(ctx, slices.Clone(lost))

	var digests []protocol.Hash
	var encodedBodies [][]byte
	for _, target := range lost {
		switch {
		case target.bundle != nil:
			encodedBodies = append(encodedBodies, target.bundle.Body)
		case target.batchBody != nil:
			encodedBodies = append(encodedBodies, target.batchBody.Encoded)
		default:
			continue
		}
		digests = append(digests, target.reference.Digest)
	}
	return cmp.Or(c.store.RestoreBodies(digests, encodedBodies), fetchErr)
}
