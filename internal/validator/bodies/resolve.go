package bodies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// finalizedIdleTimeout ends an attempt to fetch the bodies of a committed block if none arrives for that long.
const finalizedIdleTimeout = 10 * time.Second

// ErrUnavailable means that the context or a timeout ended the search for a body. Any other error of a
// Resolve method means that the block is invalid.
var ErrUnavailable = errors.New("body is unavailable")

// ResolveProposal returns the prepared block of items, with every transaction signature verified.
// It asks peers for missing bodies, proposer first, until ctx ends; a deadline on ctx makes a
// proposer that withholds a body lose its round.
// It starts the verification of at most maxSignatures signatures.
func (c *Cache) ResolveProposal(
	ctx context.Context, items *ledger.BlockItems, proposer protocol.Address, maxSignatures int,
) (*ledger.Block, error) {
	return (&resolution{Cache: c, proposer: proposer, maxSignatures: maxSignatures}).resolveItems(ctx, items)
}

// ResolveFinalized is ResolveProposal for a block that a quorum has committed. It does not verify
// transaction signatures, because the honest members of that quorum did.
func (c *Cache) ResolveFinalized(
	ctx context.Context, items *ledger.BlockItems, proposer protocol.Address,
) (*ledger.Block, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &resolution{Cache: c, proposer: proposer, isFinalized: true, retained: make(map[lookupKey]*lookup)}
	r.idleTimer = time.AfterFunc(finalizedIdleTimeout, func() { cancel(context.DeadlineExceeded) })
	defer r.idleTimer.Stop()
	if interrupted := c.interrupted.Load(); interrupted != nil {
		for _, previous := range *interrupted {
			r.retained[previous.lookupKey] = previous
		}
	}
	return r.resolveItems(ctx, items)
}

// resolution is one call of a Resolve method.
type resolution struct {
	*Cache
	proposer    protocol.Address
	isFinalized bool
	// idleTimer and retained are set only if isFinalized. retained has the lookups of an interrupted resolution, whose
	// bundles may be unverified and are therefore not in the cache.
	idleTimer *time.Timer
	retained  map[lookupKey]*lookup
	// linkTimeout, unless 0, is a request timeout that the local link has needed.
	linkTimeout atomic.Int64

	maxSignatures  int
	signatureCount atomic.Int64
}

// lookupKey includes the kind because the same bytes could parse as both kinds of body.
type lookupKey struct {
	kind      protocol.ItemKind
	reference protocol.BodyReference
}

// lookup is the search for one distinct body. It is complete once bundle or batchBody is set.
type lookup struct {
	lookupKey
	inlineBody []byte

	bundle       *ledger.Bundle
	batchBody    *ledger.BatchBody
	verification Verification
}

func (l *lookup) isComplete() bool { return l.bundle != nil || l.batchBody != nil }

func (r *resolution) resolveItems(ctx context.Context, items *ledger.BlockItems) (*ledger.Block, error) {
	defer r.metrics.resolution.ObserveSince(time.Now())
	byItem, distinct := newLookups(slices.Concat(items.Relays, items.Bundles))
	err := runAll(len(distinct), func(index int) error { return r.findLocally(distinct[index]) })
	if err == nil {
		err = r.fetchBodies(ctx, slices.DeleteFunc(slices.Clone(distinct), (*lookup).isComplete))
	}
	if errors.Is(err, ErrUnavailable) {
		r.interrupted.Store(&distinct)
	}
	if err != nil {
		return nil, err
	}
	r.interrupted.Store(nil)
	return r.assembleBlock(items, byItem)
}

// newLookups returns the lookup of each item, and the distinct lookups of items that have a body.
func newLookups(items []protocol.BlockItem) (byItem, distinct []*lookup) {
	parallel.ForEach(len(items), func(index int) {
		if item := &items[index]; item.Body != nil {
			item.Reference = protocol.NewBodyReference(item.Body)
		}
	})
	byKey := make(map[lookupKey]*lookup, len(items))
	for _, item := range items {
		key := lookupKey{kind: item.Kind, reference: item.Reference}
		if byKey[key] == nil {
			byKey[key] = &lookup{lookupKey: key}
			if item.Kind.HasBody() {
				distinct = append(distinct, byKey[key])
			}
		}
		if item.Body != nil {
			byKey[key].inlineBody = item.Body
		}
		byItem = append(byItem, byKey[key])
	}
	return byItem, distinct
}

// findLocally completes target from memory, the block itself or the store, if one has the body.
func (r *resolution) findLocally(target *lookup) error {
	if r.findInMemory(target) {
		return nil
	}
	if previous := r.retained[target.lookupKey]; previous != nil && previous.isComplete() {
		*target = *previous
		return nil
	}
	if target.inlineBody != nil {
		return r.prepareBody(target, target.inlineBody, "inline")
	}
	// Peers can replace an unreadable body, and the store reports its own failures.
	if body, err := r.store.GetBody(target.reference.Digest); err == nil && len(body) == target.reference.Size {
		return r.prepareBody(target, body, "store")
	}
	return nil
}

func (r *resolution) findInMemory(target *lookup) (found bool) {
	if target.kind == protocol.ItemBundle {
		target.bundle, target.verification = r.bundles.findBody(target.reference)
	} else {
		target.batchBody = r.FindBatchBody(target.reference)
	}
	if target.isComplete() {
		r.metrics.resolvedBodies.WithLabelValues("memory").Inc()
	}
	return target.isComplete()
}

// prepareBody completes target from body, which matches its reference. source labels the metric.
func (r *resolution) prepareBody(target *lookup, body []byte, source string) (err error) {
	r.metrics.resolvedBodies.WithLabelValues(source).Inc()
	if r.idleTimer != nil {
		r.idleTimer.Reset(finalizedIdleTimeout)
	}
	if target.kind == protocol.ItemBundle {
		target.bundle, err = r.parameters.PrepareBundle(body)
	} else {
		target.batchBody, err = r.parameters.PrepareBatchBody(body)
	}
	if err != nil {
		return fmt.Errorf("body %s: %w", target.reference.Digest, err)
	}
	if target.bundle != nil && !r.isFinalized {
		if r.signatureCount.Add(int64(target.bundle.SignatureCount())) > int64(r.maxSignatures) {
			return fmt.Errorf("bundles have more than %d signatures", r.maxSignatures)
		}
		target.bundle, target.verification = r.addUnverifiedBundle(target.bundle)
	}
	return nil
}

// assembleBlock builds the block from the complete lookups of its relay messages and bundles.
func (r *resolution) assembleBlock(items *ledger.BlockItems, byItem []*lookup) (*ledger.Block, error) {
	block := &ledger.Block{Proposer: r.proposer, Relays: make([]*ledger.Relay, len(items.Relays))}
	err := runAll(len(items.Relays), func(index int) (err error) {
		if block.Relays[index], err = r.parameters.PrepareEnvelope(items.Relays[index].Envelope,
			byItem[index].batchBody); err != nil {
			return fmt.Errorf("item %d: %w", index, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	bundles := byItem[len(items.Relays):]
	if err := r.verifyBundles(bundles); err != nil {
		return nil, err
	}
	for _, resolved := range bundles {
		block.Bundles = append(block.Bundles, resolved.bundle)
	}
	return block, nil
}

// verifyBundles starts verifications only one window ahead of their results. A forged signature costs
// several times as much as a valid one and the verifier cannot cancel its queue, so a whole block of
// forgeries would delay the next proposal and all admission.
func (r *resolution) verifyBundles(bundles []*lookup) error {
	var startedCount, pendingSignatures int
	for _, oldest := range bundles {
		for ; startedCount < len(bundles) && pendingSignatures < r.verificationWindow; startedCount++ {
			bundles[startedCount].verification.enqueueSignatures()
			pendingSignatures += bundles[startedCount].bundle.SignatureCount()
		}
		if err := oldest.verification.Wait(); err != nil {
			return fmt.Errorf("body %s: %w", oldest.reference.Digest, err)
		}
		pendingSignatures -= oldest.bundle.SignatureCount()
	}
	return nil
}

// runAll calls work in parallel for each index below count, and returns the error of the lowest index.
func runAll(count int, work func(index int) error) error {
	results := make([]error, count)
	parallel.ForEach(count, func(index int) { results[index] = work(index) })
	return cmp.Or(results...)
}
