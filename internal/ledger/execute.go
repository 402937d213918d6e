package ledger

import (
	"fmt"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/replayset"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// Execute runs block at the height after that of s. An error means that the block is invalid. The
// caller compares Result.Trailer with the block's trailer.
func (s *State) Execute(block *Block) (*Result, error) {
	if err := s.checkLanes(block); err != nil {
		return nil, fmt.Errorf("block %d: %w", s.height+1, err)
	}
	execution := s.startExecution(block.Proposer)
	for _, relay := range block.Relays {
		if err := execution.applyRelay(relay); err != nil {
			return nil, fmt.Errorf("block %d: %w", execution.height, describeRelayError(relay.Key(), err))
		}
	}
	execution.finishRelayLanes()
	var skipped []SkippedTransaction
	for _, outcome := range execution.applyBundles(block.Bundles) {
		skipped = append(skipped, outcome.listSkipped()...)
	}
	return execution.finishBlock(skipped), nil
}

// execution is the mutable state of one block in progress.
type execution struct {
	metadata    // height is that of the block
	afterRelays metadata
	base        *State
	proposer    protocol.Address
	balances    *bank.Editor
	channels    *channel.Editor
	shards      [shardCount]shard

	outcomes       []bundleOutcome
	relayEvents    []protocol.Event
	includedEvents []*protocol.TransactionsIncluded
	sends          []protocol.ExecutedSend
	counts         Counts
}

func (s *State) startExecution(proposer protocol.Address) *execution {
	started := &execution{metadata: s.metadata, base: s, proposer: proposer, balances: s.balances.Edit(), channels: s.channels.Edit()}
	started.height++
	return started
}

// finishBlock hashes the block's changes. The balances, the replay IDs, and the batches with the
// events are independent of each other, and are hashed concurrently.
func (e *execution) finishBlock(skipped []SkippedTransaction) *Result {
	e.distributeCharges()
	e.client = e.client.PruneHeights()
	state := &State{metadata: e.metadata}

	var commits sync.WaitGroup
	commits.Go(func() { state.balances = e.balances.Commit() })
	commits.Go(func() { state.replayIDs = e.commitReplayIDs() })
	events := e.encodeEvents(e.channels.SealBatches(e.parameters.Outbound(), e.height))
	commits.Wait()

	state.channels = e.channels.Commit(state.computeHostDigest())
	events = append(events, protocol.EncodeEvent(&protocol.BlockSummary{
		Proposer:             e.proposer,
		ClientHeight:         e.client.LatestHeight(),
		ClientFrozen:         e.client.IsFrozen(),
		ClientValidatorsHash: e.client.ValidatorsHash(),
		GovernanceSequence:   e.governanceSequence,
		Supplies:             state.ListSupplies(),
	}))
	return &Result{
		State: state,
		Trailer: protocol.Trailer{
			ProtocolRoot: state.ProtocolRoot(),
			BalancesRoot: state.BalancesRoot(),
			EventsRoot:   protocol.ComputeEventsRoot(events),
		},
		Events:           events,
		ValidatorUpdates: diffValidators(e.base.validators, e.validators),
		Skipped:          skipped,
		Counts:           e.counts,
	}
}

func (e *execution) commitReplayIDs() replayset.Set {
	editor := e.base.replayIDs.Edit()
	for _, outcome := range e.outcomes {
		for transaction := range outcome.iterateSuccesses {
			editor.Add(transaction.ID, transaction.ValidUntilHeight)
		}
	}
	return editor.Commit(e.height)
}

// encodeEvents returns all events but the summary: those of the relay messages in block order,
// then the included transactions, the sends and the new batches.
func (e *execution) encodeEvents(batches []*channel.Batch) []protocol.EncodedEvent {
	events := e.relayEvents
	for _, event := range e.includedEvents {
		events = append(events, event)
	}
	for sends := range slices.Chunk(e.sends, protocol.MaxEventEntries) {
		events = append(events, &protocol.SendsExecuted{Sends: sends})
	}
	for _, batch := range batches {
		events = append(events, &protocol.BatchSent{Batch: batch.BatchHeader, Packets: batch.Body})
	}
	encoded := make([]protocol.EncodedEvent, len(events), len(events)+1)
	parallel.ForEach(len(events), func(index int) { encoded[index] = protocol.EncodeEvent(events[index]) })
	return encoded
}

func diffValidators(previous, next protocol.ValidatorSet) (updates []protocol.Validator) {
	for _, validator := range next {
		if previous.GetPower(validator.PublicKey) != validator.Power {
			updates = append(updates, validator)
		}
	}
	for _, validator := range previous {
		if next.GetPower(validator.PublicKey) == 0 {
			updates = append(updates, protocol.Validator{PublicKey: validator.PublicKey})
		}
	}
	return updates
}
