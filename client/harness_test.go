package client_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/mempool"
	"github.com/proofrelay/proofrelay/internal/validator/rpc"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

const testTimeout = time.Minute

var (
	senderKey = ledgertest.DeriveAccountKey(0)
	// streamID carries channel 0.
	streamID = protocol.BuildStreamID(0, false)
	// receiver is the receiver of ledgertest's BuildTransfer.
	receiver = ledgertest.DeriveAccountKey(1).Address()
)

// testNetwork is a ledger pair whose validators are real API servers without consensus. A test
// commits blocks, publishes them to some validators, and tampers with the responses of others.
type testNetwork struct {
	// hasServedBlocks means that the current query of fuzzResponses has read blocks.
	hasServedBlocks atomic.Bool

	*ledgertest.Pair
	t               testing.TB
	ctx             context.Context
	config          *client.Network
	client          *client.Client
	kestrel, osprey *testLedger
}

type testLedger struct {
	*ledgertest.Ledger
	sdk        *client.Ledger
	validators []*testValidator
}

// startNetwork returns a network of four validators per ledger, and makes the test parallel.
func startNetwork(t *testing.T) *testNetwork {
	t.Parallel()
	return startNetworkOfSize(t, 4)
}

// startVersion3Network is startNetwork without an accumulator, so its history can have gaps.
func startVersion3Network(t *testing.T) *testNetwork {
	t.Parallel()
	return startNetworkWith(t, ledgertest.Options{Version: protocol.Version3})
}

func startNetworkOfSize(t testing.TB, validatorCount int) *testNetwork {
	return startNetworkWith(t, ledgertest.Options{ValidatorCount: validatorCount})
}

func startNetworkWith(t testing.TB, options ledgertest.Options) *testNetwork {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	n := &testNetwork{Pair: ledgertest.NewPair(t, options), t: t, ctx: ctx}
	n.config = networkfile.Build(n.Genesis, nil)
	n.kestrel = n.startLedger(n.Kestrel, &n.config.Ledgers[0])
	n.osprey = n.startLedger(n.Osprey, &n.config.Ledgers[1])
	n.openClient()
	return n
}

func (n *testNetwork) startLedger(source *ledgertest.Ledger, config *client.LedgerConfig) *testLedger {
	started := &testLedger{Ledger: source}
	for _, member := range config.Validators {
		validator := startValidator(n.t, source, source.GetValidatorKey(member.PublicKey))
		started.validators = append(started.validators, validator)
		config.Endpoints = append(config.Endpoints, "http://"+validator.address)
	}
	return started
}

// openClient replaces the client by one that has verified nothing and asks validator 0 first.
func (n *testNetwork) openClient() {
	opened, err := client.New(n.config, client.WithTransportWrapper(func(transport http.RoundTripper) http.RoundTripper {
		return &tamperingTransport{transport, n.listValidators()}
	}))
	require.NoError(n.t, err)
	n.t.Cleanup(opened.Close)
	n.client = opened
	n.kestrel.sdk = opened.Ledgers()[0]
	n.osprey.sdk = opened.Ledgers()[1]
	n.kestrel.sdk.UseFileOrder()
	n.osprey.sdk.UseFileOrder()
}

func (n *testNetwork) listValidators() []*testValidator {
	return slices.Concat(n.kestrel.validators, n.osprey.validators)
}

// publishBlocks brings every validator up to its ledger's latest block.
func (n *testNetwork) publishBlocks() { publishBlocksTo(n.listValidators()) }

// publishFirstBlocks gives both ledgers a tip.
func (n *testNetwork) publishFirstBlocks() {
	n.Kestrel.CommitEmptyBlocks(1)
	n.Osprey.CommitEmptyBlocks(1)
	n.publishBlocks()
}

func publishBlocksTo(validators []*testValidator) {
	for _, validator := range validators {
		validator.publishBlocks()
	}
}

// commitTransfer commits a Kestrel block with one transfer to receiver.
func (n *testNetwork) commitTransfer(amount uint64, edits ...func(*protocol.Transfer)) client.Reference {
	signed := n.signTransfer(amount, edits...)
	require.Empty(n.t, n.Kestrel.CommitTransactions(signed).Skipped)
	return n.newReference(signed)
}

func (n *testNetwork) signTransfer(amount uint64, edits ...func(*protocol.Transfer)) protocol.SignedTransaction {
	transfer := n.Kestrel.BuildTransfer(amount)
	for _, edit := range edits {
		edit(transfer)
	}
	return n.Kestrel.SignOperation(0, transfer)
}

func setTimeoutHeight(height uint64) func(*protocol.Transfer) {
	return func(transfer *protocol.Transfer) { transfer.TimeoutHeight = height }
}

func (n *testNetwork) newReference(signed protocol.SignedTransaction) client.Reference {
	reference, err := client.NewReference(signed)
	require.NoError(n.t, err)
	return reference
}

func (n *testNetwork) getStatus(reference client.Reference) *client.Status {
	n.t.Helper()
	status, err := n.kestrel.sdk.GetStatus(n.ctx, reference)
	require.NoError(n.t, err)
	return status
}

// testValidator serves one ledger's blocks. It is also its server's mempool.
type testValidator struct {
	// feeClass is the fee estimate.
	feeClass atomic.Int64
	t        testing.TB
	ledger   *ledgertest.Ledger
	key      protocol.PrivateKey
	address  string
	store    *store.Store
	tip      *chain.Tip

	mutex        sync.Mutex
	pooled       []protocol.SignedTransaction
	fault        fault
	requestCount int
}

func startValidator(t testing.TB, source *ledgertest.Ledger, key protocol.PrivateKey) *testValidator {
	storage, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem(), BlockInterval: time.Second, Identity: source.Parameters.Identity()})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	v := &testValidator{t: t, ledger: source, key: key, address: listener.Addr().String(), store: storage, tip: chain.NewTip()}
	v.tip.Publish(&chain.PublishedBlock{State: source.GetBlock(0).State})
	v.tip.SetReady(true)
	server, err := rpc.NewServer(rpc.Options{
		LedgerID: source.ID, PrivateKey: key, Tip: v.tip, Store: storage, Mempool: v, GenesisValidators: source.GetBlock(0).State.Validators(),
		NewRelayHandler: func(proofrelayv1connect.LedgerServiceHandler) http.Handler { return http.NotFoundHandler() },
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- server.Serve(ctx, listener) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-stopped)
		require.NoError(t, storage.Close())
	})
	return v
}

func (v *testValidator) publishBlocks() {
	for height := v.store.LatestHeight() + 1; height <= v.ledger.Height(); height++ {
		block := v.ledger.GetBlock(height)
		header := block.Header.Encode()
		require.NoError(v.t, v.store.AppendBlock(&store.LoggedBlock{
			Height: height, Items: block.Items, SignedHeader: header, ChangesValidatorSet: block.Header.ChangesValidators(),
		}))
		v.store.SetAccumulatorFirstHeight(block.State.GetAccumulatorFirstHeight())
		require.NoError(v.t, v.store.AppendEvents(height, block.Events))
		v.tip.Publish(&chain.PublishedBlock{Height: height, SignedHeader: header, State: block.State})
		// The store writes its archive in the background.
		require.NoError(v.t, poll.WaitUntil(context.Background(), 100*time.Microsecond, func() bool {
			return height < v.ledger.Height() || v.store.GetArchive().GetSignedRanges().Contains(height) || v.store.Err() != nil
		}))
	}
}

// pruneHistory makes the history of validators, which have no block yet, start after height.
func pruneHistory(validators []*testValidator, height uint64) {
	for _, v := range validators {
		var changes []store.ValidatorSetChange
		for changeHeight := uint64(1); changeHeight <= min(height, v.ledger.Height()); changeHeight++ {
			if header := v.ledger.GetBlock(changeHeight).Header; header.ChangesValidators() {
				changes = append(changes, store.ValidatorSetChange{Height: changeHeight, SignedHeader: header.Encode()})
			}
		}
		require.NoError(v.t, v.store.ImportSnapshot(&store.LoggedBlock{Height: height}, changes, func(io.Writer) error { return nil }))
	}
}

func (v *testValidator) Submit(_ netip.Addr, transactions [][]byte) (results []mempool.Result, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	state := v.tip.Latest().State
	for _, encoded := range transactions {
		transaction, err := state.Parameters().PrepareTransaction(encoded)
		if err == nil {
			err = state.CheckTransaction(&transaction)
		}
		if err == nil {
			v.pooled = append(v.pooled, slices.Clone(encoded))
		} else if protocol.GetRejectionCode(err) == protocol.CodeDuplicate {
			err = nil
		}
		results = append(results, mempool.Result{ID: transaction.ID, Rejection: err})
	}
	return results, nil
}

func (v *testValidator) GetStatus(id protocol.Hash) mempool.Status {
	return mempool.Status{IsPooled: slices.ContainsFunc(listPooled(v), func(signed protocol.SignedTransaction) bool { return signed.ID() == id })}
}

func (v *testValidator) EstimateFeeClass() protocol.FeeClass {
	return protocol.FeeClass(v.feeClass.Load())
}

func (v *testValidator) CountTransactions() int { return len(listPooled(v)) }

func listPooled(validators ...*testValidator) (pooled []protocol.SignedTransaction) {
	for _, v := range validators {
		v.mutex.Lock()
		pooled = append(pooled, v.pooled...)
		v.mutex.Unlock()
	}
	return pooled
}
