// Package bodies makes the bodies of block items available: a bundle's transactions and a batch's
// packets. It resolves a block's items from memory, else from the store, else from peers, and it
// serves the same bodies to peers.
//
// Invariants:
//   - A body is used only if its size and SHA-256 digest equal the item's reference.
//   - ResolveProposal returns only bundles whose signatures this process has verified. A bundle in
//     memory is verified once, also if a proposal names it while its verification is in progress.
//   - The cache holds weak references. A prepared body stays in it as long as a pool or a block
//     holds the body, so the pools' limits bound the cache and it needs no eviction rule.
//   - A validator calls MakeDurable before it prevotes. Every finalized block's bodies are therefore
//     on the disks of honest validators with more than a third of the voting power.
package bodies

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/batchverify"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// windowSignaturesPerCore keeps every core of the verifier supplied with full batches.
const windowSignaturesPerCore = 2048

// Options holds the parameters of New.
type Options struct {
	Parameters *ledger.Parameters
	Store      *store.Store
	Mesh       *peer.Mesh
	// Verifier and Registerer are optional.
	Verifier   *batchverify.Verifier
	Registerer prometheus.Registerer
}

// Cache finds prepared bodies by reference. It is safe for concurrent use.
type Cache struct {
	parameters *ledger.Parameters
	store      *store.Store
	mesh       *peer.Mesh
	verifier   *batchverify.Verifier
	metrics    *metrics
	// verificationWindow is how many signatures of a proposal may wait for their results at once.
	verificationWindow int

	bundles     weakIndex[ledger.Bundle]
	batchBodies weakIndex[ledger.BatchBody]
	// interrupted retains the bodies of the last resolution if its context ended, so that the next
	// round continues its work.
	interrupted atomic.Pointer[[]*lookup]
}

// New returns an empty cache, and registers its handler of peer.TypeBodyFetch on options.Mesh.
func New(options Options) *Cache {
	cache := &Cache{
		parameters: options.Parameters, store: options.Store, mesh: options.Mesh, verifier: cmp.Or(options.Verifier, batchverify.New()),
	}
	cache.verificationWindow = windowSignaturesPerCore * runtime.GOMAXPROCS(0)
	cache.metrics = newMetrics(options.Registerer, cache.verifier)
	options.Mesh.HandleRequest(peer.TypeBodyFetch, cache.serveFetch)
	return cache
}

// Verification is the result of the signature checks of one bundle. The zero value is a success.
type Verification struct {
	// getFuture enqueues the signatures at its first call.
	getFuture func() batchverify.VerificationFuture
}

// enqueueSignatures is idempotent.
func (v Verification) enqueueSignatures() (future batchverify.VerificationFuture) {
	if v.getFuture != nil {
		future = v.getFuture()
	}
	return future
}

// Wait returns nil if every signature is valid.
func (v Verification) Wait() error {
	if index := slices.Index(v.enqueueSignatures().Wait(), false); index >= 0 {
		return fmt.Errorf("transaction %d of the bundle has an invalid signature", index)
	}
	return nil
}

// VerifyBundle caches bundle and starts the verification of its signatures. If an equal bundle is
// already cached, it returns that one, which the caller retains instead.
func (c *Cache) VerifyBundle(bundle *ledger.Bundle) (*ledger.Bundle, Verification) {
	cached, verification := c.addUnverifiedBundle(bundle)
	verification.enqueueSignatures()
	c.bundles.markPooled(cached.Reference)
	return cached, verification
}

// addUnverifiedBundle is VerifyBundle without the start of the verification.
func (c *Cache) addUnverifiedBundle(bundle *ledger.Bundle) (*ledger.Bundle, Verification) {
	transactions := bundle.Transactions // The index must not hold a strong reference to bundle.
	getFuture := sync.OnceValue(func() batchverify.VerificationFuture { return c.verifier.Enqueue(transactions) })
	return c.bundles.addIfAbsent(bundle.Reference, bundle, Verification{getFuture})
}

// AddBundle caches a bundle whose signatures are verified, and writes it to the store unsynced.
func (c *Cache) AddBundle(bundle *ledger.Bundle) {
	c.bundles.addVerified(bundle.Reference, bundle)
	c.writeAhead(bundle.Reference, bundle.Body)
}

// IsPooled reports whether VerifyBundle or AddBundle has cached the bundle with the given reference.
func (c *Cache) IsPooled(reference protocol.BodyReference) bool { return c.bundles.isPooled(reference) }

// AddBatchBody caches the body of a proven batch, and writes it to the store unsynced.
func (c *Cache) AddBatchBody(body *ledger.BatchBody) {
	c.batchBodies.addVerified(body.Reference, body)
	c.writeAhead(body.Reference, body.Encoded)
}

// FindBatchBody returns the cached batch body with the given reference, or nil.
func (c *Cache) FindBatchBody(reference protocol.BodyReference) *ledger.BatchBody {
	body, _ := c.batchBodies.findBody(reference)
	return body
}

// writeAhead takes the write of a body off the consensus path. It ignores an error, because
// MakeDurable repeats the write and reports it.
func (c *Cache) writeAhead(reference protocol.BodyReference, body []byte) {
	_ = c.store.PutBody(reference.Digest, body)
}

func listBodies(block *ledger.Block) (digests []protocol.Hash, encodedBodies [][]byte) {
	for _, relay := range block.Relays {
		if relay.Body != nil {
			digests = append(digests, relay.Body.Reference.Digest)
			encodedBodies = append(encodedBodies, relay.Body.Encoded)
		}
	}
	for _, bundle := range block.Bundles {
		digests = append(digests, bundle.Reference.Digest)
		encodedBodies = append(encodedBodies, bundle.Body)
	}
	return digests, encodedBodies
}

// RestoreBodies is MakeDurable for a block that is already in the log. It writes only what the store has lost.
func (c *Cache) RestoreBodies(block *ledger.Block) error {
	return c.store.RestoreBodies(listBodies(block))
}

// MakeDurable writes and syncs every body of block, and returns their digests in block order. From
// then on peers can fetch them.
func (c *Cache) MakeDurable(block *ledger.Block) ([]protocol.Hash, error) {
	digests, encodedBodies := listBodies(block)
	for index, digest := range digests {
		if err := c.store.PutBody(digest, encodedBodies[index]); err != nil {
			return nil, fmt.Errorf("write body %s: %w", digest, err)
		}
	}
	return digests, c.store.SyncBodies(digests)
}
