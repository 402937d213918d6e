package ledger

import (
	"cmp"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/ledger/replayset"
	"github.com/proofrelay/proofrelay/protocol"
)

// execution is the mutable state of one block in progress.
type execution struct {
	metadata // height is that of the block
	base     *State
	limits   BlockLimits
	load     blockLoad

	balances   *bank.Editor
	channels   *channel.Editor
	replayIDs  replayset.Set
	shards     [shardCount]shard
	deliveries []queuedDelivery
	refunds    []*settlementTally
	// tallies has the result of tallySettlements.
	tallies map[*Relay]*settlementTally
	// isTrial means that the execution only finds out which relay messages apply, and is never finished.
	isTrial bool
	// payouts is the reused memory of one delivery.
	payouts []payout
	// unhashedOutcomes have executed transactions that replayIDs lacks.
	unhashedOutcomes []bundleOutcome
	// hashedCount is counts.Transactions at the latest hashChanges.
	hashedCount int

	// These take effect after the block's transactions, which thus all see the same rules.
	closingTransactions    []*Transaction
	governanceTransactions []*Transaction
	nextGoverned           governanceView

	paymentRecords []paymentlog.Record

	events  eventLog
	skipped []SkippedTransaction
	counts  Counts
}

func (s *State) startBlock() *execution {
	started := &execution{
		metadata:     s.metadata,
		base:         s,
		limits:       s.Limits(),
		balances:     s.balances.Edit(),
		channels:     s.channels.Edit(),
		replayIDs:    s.replayIDs,
		nextGoverned: s.startGovernance(),
		events:       newEventLog(s.active.Version),
	}
	started.height++
	started.channels.Version = s.active.Version
	if s.active == (Upgrade{Version: protocol.Version3, ActivationHeight: started.height}) {
		started.channels.MigrateToVersion3(s.channels)
	}
	started.denomStates = slices.Clone(s.denomStates)
	return started
}

// hashState commits the balances and the replay IDs while hashEvents runs. The three are independent.
func (e *execution) hashState(hashEvents func()) (balances bank.State) {
	var commits sync.WaitGroup
	commits.Go(func() { balances = e.balances.Commit() })
	commits.Go(e.commitReplayIDs)
	hashEvents()
	commits.Wait()
	return balances
}

func (e *execution) commitReplayIDs() {
	editor := e.replayIDs.Edit()
	for _, outcome := range e.unhashedOutcomes {
		for transaction := range outcome.iterateSuccesses {
			// An account sequence prevents a replay by itself, for longer than the set could hold the ID.
			if transaction.AccountSequence() == nil {
				editor.Add(transaction.ID, transaction.ValidUntilHeight)
			}
		}
	}
	e.unhashedOutcomes = nil
	e.replayIDs = editor.Commit(e.height)
}

func (e *execution) hashFullEvents() { e.events.hashFullEvents(e.channels.BuildFullBatches(e.height)) }

func (e *execution) hashAppended() {
	if len(e.unhashedOutcomes) > 0 {
		var commit sync.WaitGroup
		commit.Go(e.commitReplayIDs)
		e.hashFullEvents()
		commit.Wait()
	}
}

func (e *execution) hashChanges() {
	if e.counts.Transactions > e.hashedCount {
		e.hashedCount = e.counts.Transactions
		e.balances = e.hashState(func() {
			e.hashFullEvents()
			e.channels.HashChannels()
		}).Edit()
	}
}

// finishBlock ends a block whose transactions and relay messages are finished.
func (e *execution) finishBlock(proposer protocol.Address, relays []*Relay) *Result {
	e.runShards()
	e.client = e.client.PruneHeights()
	e.finishGovernance()
	var trailer protocol.Trailer
	if !e.isVersion1() {
		e.storeVersion()
		e.storeInboundHistory()
		e.storeLightClient(relays)
		e.accumulateParentHash()
		e.advanceFlows()
		e.finishChannels()
		trailer = e.startTrailer()
	}

	state := new(State)
	var events []hashedEvent
	state.balances = e.hashState(func() {
		events = e.events.hashAllEvents(e.channels.SealBatches(e.parameters.Outbound(), e.height))
	})
	state.payments = e.commitPayments()
	e.activateUpgrade()
	state.metadata = e.metadata
	state.replayIDs = e.replayIDs
	state.channels = e.channels.Commit(state.computeHostDigest())

	events = append(events, e.events.hashEvent(&protocol.BlockSummary{
		Proposer:             proposer,
		ClientHeight:         e.client.LatestHeight(),
		ClientFrozen:         e.client.IsFrozen(),
		ClientValidatorsHash: e.client.ValidatorsHash(),
		GovernanceSequence:   e.governanceSequence,
		Supplies:             state.ListSupplies(),
	}))
	trailer.ProtocolRoot = state.ProtocolRoot()
	trailer.BalancesRoot = state.BalancesRoot()
	encodedEvents, entriesHashes := e.events.commitEvents(events, &trailer)
	return &Result{
		State:          state,
		Trailer:        trailer,
		Events:         encodedEvents,
		EntriesHashes:  entriesHashes,
		PaymentRecords: e.paymentRecords,
		Skipped:        e.skipped,
		Counts:         e.counts,
	}
}

// finishChannels follows a recovery of either light client into a new epoch, and returns the deposits of the
// channels that are deleted.
func (e *execution) finishChannels() {
	e.events.channelChanges = e.channels.FinishChannels(protocol.ComputeEpoch(e.recoveryID, e.client.RecoveryID()))
	for index := range e.events.channelChanges {
		if change := &e.events.channelChanges[index]; change.Kind == protocol.ChannelDeleted && !change.Deposit.IsZero() {
			denom := e.table.getDenomIndex(change.Denom)
			subtractFrom(&e.balances.Totals(denom).HeldFees, change.Deposit)
			e.creditAccount(change.Opener, denom, change.Deposit)
		}
	}
}

// startTrailer extends the set chain, and returns a version 2 trailer without its roots.
func (e *execution) startTrailer() protocol.Trailer {
	if e.base.changedValidators {
		e.setChainHash = protocol.ExtendSetChain(e.setChainHash, e.height, e.base.validators)
	}
	e.version2Height = cmp.Or(e.version2Height, e.active.ActivationHeight)
	return protocol.Trailer{
		NetworkID:                e.parameters.NetworkID,
		ActivationHeight:         e.version2Height,
		SetChainHash:             e.setChainHash,
		RecoveryID:               e.recoveryID,
		MaxTransactionsPerSecond: e.table.Limits.MaxTransactionsPerSecond,
	}
}
