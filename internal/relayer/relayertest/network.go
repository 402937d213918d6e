// Package relayertest simulates both ledgers for tests of relayers. The state machine, the proofs,
// the relay pool and RelayService are real. Consensus, gossip and sockets are not, so a test runs
// inside a testing/synctest bubble with the real block intervals in virtual time.
package relayertest

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// ValidatorCount is the number of validators of each ledger.
	ValidatorCount = 7
	// finalityDelay is the time from a slot, at which a block is proposed, to its publication.
	finalityDelay = 200 * time.Millisecond
	// requestLatency precedes every request.
	requestLatency = 5 * time.Millisecond
)

// Network is a simulated ledger pair. Its ledgers advance only during RunUntil.
type Network struct {
	Kestrel, Osprey *Ledger

	t               *testing.T
	config          *netconfig.Network
	validatorsByURL map[string]*Validator
	gateways        sync.Map // handlers by URL
}

// Ledger is one simulated ledger.
type Ledger struct {
	*ledgertest.Ledger
	Validators []*Validator

	schedule          protocol.Schedule
	pending           ledger.Block
	genesisValidators protocol.ValidatorSet

	mutex sync.Mutex
	// published holds the block of each height that validators serve.
	published []*ledgertest.FinalizedBlock
}

// NewNetwork returns both ledgers with their genesis at the current time.
func NewNetwork(t *testing.T) *Network { return NewNetworkWith(t, ledgertest.Options{}) }

// NewNetworkWith is NewNetwork for a pair with the given options.
func NewNetworkWith(t *testing.T, options ledgertest.Options) *Network {
	pair := ledgertest.NewPair(t, options)
	genesisTime := time.Now() // Changing the genesis itself would change the network ID.
	network := &Network{t: t, validatorsByURL: make(map[string]*Validator)}
	endpoints := make(map[string][]string)
	newLedger := func(index int, simulated *ledgertest.Ledger) *Ledger {
		schedule := protocol.Schedule{GenesisTime: genesisTime, BlockInterval: pair.Genesis.Ledgers[index].BlockInterval.Duration}
		l := &Ledger{Ledger: simulated, schedule: schedule, published: []*ledgertest.FinalizedBlock{simulated.GetBlock(0)}}
		l.genesisValidators = pair.Genesis.Ledgers[index].Validators
		for range ValidatorCount {
			validator := l.addValidator()
			network.validatorsByURL[validator.url] = validator
			endpoints[l.ID] = append(endpoints[l.ID], validator.url)
		}
		return l
	}
	network.Kestrel, network.Osprey = newLedger(0, pair.Kestrel), newLedger(1, pair.Osprey)
	network.config = networkfile.Build(pair.Genesis, endpoints)
	network.config.GenesisTime = genesisTime
	return network
}

// BuildOptions returns the options of a relayer on this network that pays ledgertest.RelayerAddress.
func (n *Network) BuildOptions() relayer.Options {
	feeReceivers := map[string]protocol.Address{n.Kestrel.ID: ledgertest.RelayerAddress, n.Osprey.ID: ledgertest.RelayerAddress}
	return relayer.Options{Network: n.config, FeeReceivers: feeReceivers, Transport: n}
}

// StartRelayer calls run in the background until the test ends, and expects it to return nil.
func (n *Network) StartRelayer(run func(ctx context.Context, options relayer.Options) error) {
	result := make(chan error)
	go func() { result <- run(n.t.Context(), n.BuildOptions()) }()
	n.t.Cleanup(func() { assert.NoError(n.t, <-result) })
}

// RunUntil finalizes the block of every slot up to and including offset after genesis.
func (n *Network) RunUntil(offset time.Duration) {
	for {
		slotTime := n.Kestrel.schedule.GetNextSlotTime(time.Now())
		elapsed := slotTime.Sub(n.config.GenesisTime)
		if elapsed > offset {
			return
		}
		time.Sleep(time.Until(slotTime))
		n.Kestrel.proposeBlock()
		if elapsed%n.Osprey.schedule.BlockInterval == 0 {
			n.Osprey.proposeBlock()
		}
		time.Sleep(finalityDelay)
		n.Kestrel.publishBlocks()
		n.Osprey.publishBlocks()
	}
}

// RoundTrip implements http.RoundTripper by calling a validator's handler.
func (n *Network) RoundTrip(request *http.Request) (*http.Response, error) {
	defer request.Body.Close()
	recorder := httptest.NewRecorder()
	select {
	case <-request.Context().Done():
	case <-time.After(requestLatency):
		n.findHandler("http://"+request.URL.Host).ServeHTTP(recorder, request.Clone(request.Context()))
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

// SubmitOperations adds transactions of account 0 to the next block.
func (l *Ledger) SubmitOperations(operations ...protocol.Operation) {
	var transactions []protocol.SignedTransaction
	for _, operation := range operations {
		transactions = append(transactions, l.SignOperation(0, operation))
	}
	l.pending.Bundles = append(l.pending.Bundles, l.BuildBundle(transactions...))
}

// proposeBlock commits the submitted transactions and the contents of all connected relay pools.
func (l *Ledger) proposeBlock() {
	candidates := l.pending
	l.pending = ledger.Block{}
	candidates.Proposer = ledgertest.ProposerAddress
	for _, validator := range l.Validators {
		if !validator.IsPartitioned {
			candidates.Relays = append(candidates.Relays, validator.pool.ListCandidates(l.State())...)
		}
	}
	l.CommitProposal(&candidates, ledger.ProposalOptions{})
}

// publishBlocks makes validators serve every committed block, also those that a test committed.
func (l *Ledger) publishBlocks() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for height := uint64(len(l.published)); height <= l.Height(); height++ {
		l.published = append(l.published, l.GetBlock(height))
		for _, validator := range l.Validators {
			validator.publishBlock(l.published[height])
		}
	}
}
