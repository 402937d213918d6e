package ledger_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	simulationAccountCount = 3
	simulationBlockCount   = 60
	// longTimeoutBlocks lets most packets outlive a history, and declined ones expire after it.
	longTimeoutBlocks = 40
)

// scenario selects what a history has besides transfers and channels.
type scenario struct {
	name    string
	version protocol.Version
	// upgrades lets each ledger activate each version at a height of its own.
	upgrades bool
	// governsDenoms lists and pauses denoms, and changes fees, deposits and flow limits.
	governsDenoms bool
	// recovers freezes and recovers light clients, also after a fork.
	recovers bool
}

var scenarios = []scenario{
	{name: "version1", version: protocol.Version1},
	{name: "version3", version: protocol.Version3, governsDenoms: true},
	{name: "version4", version: protocol.Version4},
	{name: "version3 upgrade", version: protocol.Version3, upgrades: true, governsDenoms: true, recovers: true},
	{name: "upgrade", version: protocol.Version1, upgrades: true},
	{name: "version2 upgrade", version: protocol.Version2, upgrades: true, governsDenoms: true, recovers: true},
	{name: "governance", version: protocol.Version4, governsDenoms: true},
	{name: "recovery", version: protocol.Version4, recovers: true},
	{name: "combined", version: protocol.Version1, upgrades: true, governsDenoms: true, recovers: true},
}

// TestPromisesHoldUnderArbitraryRelaying runs transfers in both directions, on both orderings, while
// a relayer delays, drops, reorders and replays every message with a proof from any height. The
// model checks P2 to P4 after each block. An honest relayer must then finish everything (P1).
//
// The seed is fixed unless -rapid.seed is given; -rapid.checks sets the number of histories per scenario.
func TestPromisesHoldUnderArbitraryRelaying(t *testing.T) {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		require.NoError(t, seed.Set("1"))
	}
	if checks := flag.Lookup("rapid.checks"); checks.Value.String() == checks.DefValue {
		require.NoError(t, checks.Value.Set("30"))
	}
	for _, selected := range scenarios {
		t.Run(selected.name, func(t *testing.T) {
			t.Parallel()
			rapid.Check(t, selected.runHistory)
		})
	}
}

// simulation is one history. Its choices are uniform, from a generator that rapid seeds, because rapid's own
// bias toward small values would make the rare operations either dominant or absent.
type simulation struct {
	scenario
	*promiseModel
	random *rand.Rand
}

func (s scenario) runHistory(t *rapid.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{Version: s.version, ValidatorCount: 2, AccountCount: simulationAccountCount})
	history := &simulation{scenario: s, promiseModel: newPromiseModel(t, pair)}
	history.random = rand.New(rand.NewChaCha8(protocol.HashBytes(rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "seed"))))
	for _, host := range history.hosts {
		host.CommitTransactions(host.SignOperation(0, buildOpenChannel(host)), host.SignOperation(1, buildOpenChannel(host)))
	}
	for range simulationBlockCount {
		history.checkNewBlocks()
		host := drawElement(history, history.hosts...)
		if s.recovers && history.drawChance(15) {
			history.forkCounterparty(host)
		}
		history.commitRandomBlock(host)
	}
	for _, host := range history.hosts {
		history.checkNewBlocks()
		if host.State().Client().IsFrozen() {
			recoverClient(host)
		}
		if s.upgrades && host.State().Version() == protocol.Version1 {
			host.Upgrade()
		}
	}
	history.finishTransfers()
}

func drawElement[E any](s *simulation, elements ...E) E {
	return elements[s.random.IntN(len(elements))]
}

// drawChance returns true once in count calls.
func (s *simulation) drawChance(count int) bool { return s.random.IntN(count) == 0 }

// drawRecent returns a number up to latest, and favors those close to it.
func (s *simulation) drawRecent(latest uint64) uint64 {
	return latest - s.random.Uint64N(1+min(latest, drawElement(s, 0, 2, 6, latest)))
}

func (s *simulation) drawPastBlock(host *ledgertest.Ledger) *ledgertest.FinalizedBlock {
	return host.GetBlock(1 + s.drawRecent(host.Height()-1))
}

func (s *simulation) commitRandomBlock(host *ledgertest.Ledger) {
	candidates := &ledger.Block{Proposer: ledgertest.ProposerAddress}
	for range s.random.IntN(8) {
		if relay := s.drawRelay(host); relay != nil {
			candidates.Relays = append(candidates.Relays, relay, host.FetchHeader(relay.Message.Height))
		}
	}
	for range s.random.IntN(3) {
		transactions := make([]protocol.SignedTransaction, 1+s.random.IntN(4))
		for index := range transactions {
			transactions[index] = s.drawTransaction(host)
		}
		candidates.Bundles = append(candidates.Bundles, host.BuildBundle(transactions...))
	}
	replayedBlock := s.drawPastBlock(host).Block
	candidates.Bundles = slices.Concat(candidates.Bundles, replayedBlock.Bundles)
	candidates.Relays = slices.Concat(candidates.Relays, replayedBlock.Relays)
	block, _ := host.CommitProposal(candidates, ledger.ProposalOptions{})
	if s.drawChance(10) {
		s.checkRestoredExecution(host, block)
	}
}

// checkRestoredExecution executes block in steps, on a copy of its parent from a snapshot.
func (s *simulation) checkRestoredExecution(host *ledgertest.Ledger, block *ledgertest.FinalizedBlock) {
	restored := restoreState(s.t, host, block.State.Height()-1).WithPaymentIndex(host.BuildPaymentIndex())
	require.Equal(s.t, block.Trailer, executeInSteps(s.t, restored, block.Block).Trailer)
}

// drawRelay returns any message that the counterparty could ever prove, or nil.
func (s *simulation) drawRelay(host *ledgertest.Ledger) *ledger.Relay {
	key := protocol.RelayKey{Kind: drawElement(s, protocol.RelayReceiveBatch, protocol.RelayReceiveBatch,
		protocol.RelayAcknowledgeBatch, protocol.RelayTimeoutBatch, protocol.RelayPruneReceipts)}
	source := host.State().Channels()
	destination := host.Counterparty.State().Channels()
	if key.Kind == protocol.RelayReceiveBatch || key.Kind == protocol.RelayPruneReceipts {
		source, destination = destination, source
	}
	streamCount := 0
	for streamID, state := range source.Streams(0) {
		if streamCount++; s.drawChance(streamCount) {
			received, _ := destination.GetReceiveState(streamID)
			key.StreamID = streamID
			key.Index = drawElement(s, state.SettledBelow, received.NextSequence, s.drawRecent(max(state.NextBatchIndex, 1)-1))
		}
	}
	message, body, err := s.drawPastBlock(host.Counterparty).State.BuildRelayMessage(key)
	if err != nil {
		require.ErrorIs(s.t, err, ledger.ErrNotProvable)
		return nil
	}
	message.FeeReceiver = ledgertest.RelayerAddress
	return host.PrepareRelay(message, body)
}
