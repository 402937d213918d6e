package bodies

import (
	"context"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// fixture is the caches of three Kestrel validators, and a block with one batch and two bundles.
type fixture struct {
	*ledgertest.Ledger
	t                      testing.TB
	local, proposer, other *Cache
	block                  *ledger.Block
}

func newFixture(t testing.TB) *fixture {
	t.Helper()
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	pair.Osprey.CommitTransactions(pair.Osprey.SignOperation(0, pair.Osprey.BuildTransfer(5)))
	f := &fixture{Ledger: pair.Kestrel, t: t}
	f.block = f.BuildRelayBlock(f.ListPendingRelays()...)
	f.block.Bundles = []*ledger.Bundle{f.buildBundle(2), f.buildBundle(3)}
	meshes := peertest.StartMeshes(t, 3)
	f.local, f.proposer, f.other = f.newCache(meshes[0], vfs.NewMem()), f.newCache(meshes[1], vfs.NewMem()), f.newCache(meshes[2], vfs.NewMem())
	f.block.Proposer = protocol.PublicKey(meshes[1].LocalID()).Address()
	return f
}

func (f *fixture) newCache(mesh *peer.Mesh, fileSystem vfs.FS) *Cache {
	bodyStore, err := store.Open(store.Options{Directory: "data", FS: fileSystem, BlockInterval: 2 * time.Second})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, bodyStore.Close()) })
	return New(Options{Parameters: f.Parameters, Store: bodyStore, Mesh: mesh})
}

func (f *fixture) buildBundle(transactionCount int) *ledger.Bundle {
	transactions := make([]protocol.SignedTransaction, transactionCount)
	for index := range transactions {
		transactions[index] = f.SignOperation(0, f.BuildTransfer(1))
	}
	return f.BuildBundle(transactions...)
}

func (f *fixture) buildItems(inlineBodies bool) *ledger.BlockItems {
	encoded := f.block.EncodeItems(protocol.Trailer{})
	if inlineBodies {
		encoded = ledgertest.EncodeInlineItems(f.block, protocol.Trailer{})
	}
	items, err := ledger.DecodeItems(encoded)
	require.NoError(f.t, err)
	return items
}

func (f *fixture) makeDurable(cache *Cache) {
	digests, err := cache.MakeDurable(f.block)
	require.NoError(f.t, err)
	require.Len(f.t, digests, 1+len(f.block.Bundles))
}

func (f *fixture) resolveProposal(items *ledger.BlockItems, timeout time.Duration) (*ledger.Block, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	return f.local.ResolveProposal(ctx, items, f.block.Proposer, math.MaxInt)
}

// requireResolved requires that the local cache resolves the block to the right bytes.
func (f *fixture) requireResolved(inlineBodies bool) *ledger.Block {
	f.t.Helper()
	block, err := f.resolveProposal(f.buildItems(inlineBodies), time.Minute)
	require.NoError(f.t, err)
	require.Equal(f.t, ledgertest.EncodeInlineItems(f.block, protocol.Trailer{}), ledgertest.EncodeInlineItems(block, protocol.Trailer{}))
	return block
}

func TestPooledBodiesAreNeitherPreparedNorVerifiedAgain(t *testing.T) {
	f := newFixture(t)
	f.local.AddBatchBody(f.block.Relays[1].Body)
	f.local.AddBundle(f.block.Bundles[0])
	f.local.VerifyBundle(f.block.Bundles[1])
	for _, inlineBodies := range []bool{false, true} {
		block := f.requireResolved(inlineBodies)
		require.Same(t, f.block.Relays[1].Body, block.Relays[1].Body)
		require.True(t, slices.Equal(f.block.Bundles, block.Bundles))
	}
	require.EqualValues(t, len(f.block.Bundles[1].Transactions), f.local.verifier.VerifiedCount())
}

func TestInlineBodiesNeedNoPeer(t *testing.T) {
	f := newFixture(t)
	f.requireResolved(true)
	require.EqualValues(t, 5, f.local.verifier.VerifiedCount())
}

func TestManyAndLargeBodiesAreFetched(t *testing.T) {
	f := newFixture(t)
	for _, size := range slices.Concat(slices.Repeat([]int{1}, maxRequestDigests+1), []int{4096, 4096, 100}) {
		f.block.Bundles = append(f.block.Bundles, f.buildBundle(size))
	}
	f.makeDurable(f.proposer)
	f.requireResolved(false)
}

func TestOtherPeersReplaceAFaultyProposer(t *testing.T) {
	for name, handler := range map[string]peer.RequestHandler{
		"refuses": nil,
		"lies": func(context.Context, peer.ID, []byte) ([]byte, error) {
			return protocol.EncodeBundle([][]byte{{1}, {2}, {3}}), nil
		},
		"never answers": func(ctx context.Context, _ peer.ID, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.proposer.mesh.HandleRequest(peer.TypeBodyFetch, handler)
			f.makeDurable(f.other)
			f.requireResolved(false)
		})
	}
}

func TestWithheldBodyFailsOnlyItsRound(t *testing.T) {
	f := newFixture(t)
	f.makeDurable(f.proposer)
	f.block.Bundles = append(f.block.Bundles, f.buildBundle(1))
	_, err := f.resolveProposal(f.buildItems(false), 200*time.Millisecond)
	require.ErrorIs(t, err, ErrUnavailable)

	runtime.GC()
	f.makeDurable(f.other)
	f.requireResolved(false)
	require.EqualValues(t, 6, f.local.verifier.VerifiedCount(), "the work of the failed round is kept")
}

func TestForgedSignatureInvalidatesAProposalFromEverySource(t *testing.T) {
	for _, source := range []string{"inline", "memory", "store", "peer"} {
		t.Run(source, func(t *testing.T) {
			f := newFixture(t)
			f.makeDurable(f.local)
			forged := f.SignOperation(0, f.BuildTransfer(1))
			forged[len(forged)-20] ^= 1
			f.block.Bundles[1] = f.BuildBundle(forged)
			switch source {
			case "memory":
				f.local.VerifyBundle(f.block.Bundles[1])
			case "store":
				f.makeDurable(f.local)
			case "peer":
				f.makeDurable(f.proposer)
			}
			for range 2 {
				_, err := f.resolveProposal(f.buildItems(source == "inline"), time.Minute)
				require.ErrorContains(t, err, "invalid signature")
			}
		})
	}
}

func TestReferenceWithTheWrongSizeMatchesNoSource(t *testing.T) {
	f := newFixture(t)
	f.local.AddBundle(f.block.Bundles[0])
	f.makeDurable(f.local)
	f.makeDurable(f.proposer)
	items := f.buildItems(false)
	items.Bundles[0].Reference.Size--
	_, err := f.resolveProposal(items, 200*time.Millisecond)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestBatchBodyDoesNotPassAsABundle(t *testing.T) {
	f := newFixture(t)
	f.local.AddBatchBody(f.block.Relays[1].Body)
	items := &ledger.BlockItems{Bundles: []protocol.BlockItem{{Kind: protocol.ItemBundle, Reference: f.block.Relays[1].Body.Reference}}}
	_, err := f.resolveProposal(items, time.Minute)
	require.Equal(t, protocol.CodeMalformed, protocol.GetRejectionCode(err))
}

func TestDurableBodiesSurvivePowerLoss(t *testing.T) {
	f := newFixture(t)
	fileSystem := vfs.NewCrashableMem()
	f.makeDurable(f.newCache(f.proposer.mesh, fileSystem))
	f.newCache(f.proposer.mesh, fileSystem.CrashClone(vfs.CrashCloneCfg{}))

	block, err := f.local.ResolveFinalized(t.Context(), f.buildItems(false), f.block.Proposer)
	require.NoError(t, err)
	require.Equal(t, ledger.Counts{Transactions: 5, SentPackets: 5, CreditedPackets: 1}, f.CommitBlock(block).Counts)
	require.Zero(t, f.local.verifier.VerifiedCount())
}

func TestCacheRetainsOnlyBodiesThatAreInUse(t *testing.T) {
	f := newFixture(t)
	f.local.AddBundle(f.block.Bundles[0])
	for range 20 {
		f.local.AddBundle(f.buildBundle(1))
		f.local.VerifyBundle(f.buildBundle(1))
	}
	require.Eventually(t, func() bool {
		runtime.GC()
		f.local.bundles.mutex.Lock()
		defer f.local.bundles.mutex.Unlock()
		return len(f.local.bundles.entries) == 1
	}, time.Minute, 10*time.Millisecond)
	found, _ := f.local.bundles.findBody(f.block.Bundles[0].Reference)
	require.Same(t, f.block.Bundles[0], found)
}

func FuzzFetchMessages(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	f.makeDurable(f.proposer)
	expected := f.block.Bundles[0]
	fuzzer.Add(expected.Reference.Digest[:])
	fuzzer.Add(protocol.AppendBytes(nil, expected.Body))
	fuzzer.Add(protocol.AppendBytes(nil, f.block.Bundles[1].Body))
	fuzzer.Fuzz(func(t *testing.T, message []byte) {
		served, _ := f.proposer.serveFetch(t.Context(), peer.ID{}, message)
		alloctest.RequireBounded(t, len(message)+len(served), func() {
			_, _ = f.proposer.serveFetch(t.Context(), peer.ID{}, message)
		})
		for _, response := range [][]byte{message, served} {
			var target *lookup
			var task *fetchTask
			alloctest.RequireBounded(t, len(response), func() {
				target = &lookup{lookupKey: lookupKey{protocol.ItemBundle, expected.Reference}}
				task = &fetchTask{resolution: &resolution{Cache: f.local, isFinalized: true}, missing: []*lookup{target}}
				require.NoError(t, task.acceptResponse(response))
			})
			if len(task.missing) == 0 {
				require.Equal(t, expected.Body, target.bundle.Body)
			}
		}
	})
}

func TestSignaturesBeyondTheLimitAreNotVerified(t *testing.T) {
	f := newFixture(t)
	_, err := f.local.ResolveProposal(t.Context(), f.buildItems(true), f.block.Proposer, 1)
	require.ErrorContains(t, err, "more than 1 signatures")
	require.Zero(t, f.local.verifier.Backlog())
	require.Zero(t, f.local.verifier.VerifiedCount())
}

func TestVerificationOfAProposalStopsSoonAfterItsFirstForgery(t *testing.T) {
	f := newFixture(t)
	f.local.verificationWindow = 10
	f.block.Bundles = nil
	for range 100 {
		forged := f.SignOperation(0, f.BuildTransfer(1))
		forged[len(forged)-20] ^= 1
		f.block.Bundles = append(f.block.Bundles, f.BuildBundle(forged))
	}
	valid := f.buildBundle(1)
	f.block.Bundles = append(f.block.Bundles, valid)
	_, err := f.resolveProposal(f.buildItems(true), time.Minute)
	require.ErrorContains(t, err, "invalid signature")
	require.Eventually(t, func() bool { return f.local.verifier.Backlog() == 0 }, time.Minute, time.Millisecond)
	require.LessOrEqual(t, f.local.verifier.VerifiedCount(), uint64(10))

	// The bundles that were left unverified still get their own results.
	_, verification := f.local.VerifyBundle(f.block.Bundles[99])
	require.Error(t, verification.Wait())
	_, verification = f.local.VerifyBundle(valid)
	require.NoError(t, verification.Wait())
}
