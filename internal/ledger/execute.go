package ledger

import (
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// Execute runs block at the height after that of s. An error means that the block is invalid. The
// caller compares Result.Trailer with the block's trailer.
func (s *State) Execute(block *Block) (*Result, error) {
	started := s.StartExecution()
	if err := started.AddBundles(block.Bundles); err != nil {
		return nil, err
	}
	return started.Finish(block.Proposer, block.Relays)
}

// Execution is Execute in steps, for a block whose bundles become known during its slot. How they are divided
// among calls, and whether hashing is done early, changes no result. It is not safe for concurrent use, and
// must not be used after an error or after Finish.
type Execution struct {
	block *execution
	usage blockUsage
	// queuedBundles wait for the relay messages of a version 1 block.
	queuedBundles []*Bundle
}

// StartExecution starts the block at the height after that of s.
func (s *State) StartExecution() *Execution {
	block := s.startBlock()
	return &Execution{block: block, usage: blockUsage{limits: &block.limits}}
}

// AddBundles executes the block's next bundles. An error means that the block is invalid.
func (x *Execution) AddBundles(bundles []*Bundle) error {
	if err := x.addBundles(bundles); err != nil {
		return fmt.Errorf("block %d: %w", x.block.height, err)
	}
	return nil
}

func (x *Execution) addBundles(bundles []*Bundle) error {
	for _, bundle := range bundles {
		if err := x.usage.addCheckedItem(weighBundle(bundle)); err != nil {
			return err
		}
	}
	if x.block.isVersion1() {
		x.queuedBundles = append(x.queuedBundles, bundles...)
		return nil
	}
	return x.applyBundles(bundles)
}

func (x *Execution) applyBundles(bundles []*Bundle) error {
	for _, outcome := range x.block.applyBundles(bundles, true) {
		if err := x.block.includeOutcome(outcome); err != nil {
			return err
		}
	}
	return nil
}

// HashChanges does now the hashing that the bundles so far would add to Finish. Each call rehashes the top of
// the balance trie, so it pays off once, shortly before Finish.
func (x *Execution) HashChanges() { x.block.hashChanges() }

// HashAppended is HashChanges without the balances. It repeats no work, so it may follow every AddBundles.
func (x *Execution) HashAppended() { x.block.hashAppended() }

// Finish executes the block's relay messages and returns its result. An error means that the block is invalid.
func (x *Execution) Finish(proposer protocol.Address, relays []*Relay) (*Result, error) {
	if err := x.block.base.CheckVersion(); err != nil {
		return nil, err
	}
	if x.block.isVersion1() {
		return x.finishVersion1(proposer, relays)
	}
	x.block.finishTransactions()
	if err := x.applyRelays(relays); err != nil {
		return nil, err
	}
	return x.block.finishBlock(proposer, relays), nil
}

func (x *Execution) applyRelays(relays []*Relay) error {
	for index, relay := range relays {
		err := x.usage.addCheckedItem(x.block.base.weighRelay(relay))
		if index > 0 && CompareRelays(relays[index-1], relay) > 0 {
			err = fmt.Errorf("item %d is out of order", index)
		}
		if err != nil {
			return x.describeFailure(relay, err)
		}
	}
	x.block.tallySettlements(relays)
	for _, relay := range relays {
		if err := x.block.applyRelay(relay); err != nil {
			return x.describeFailure(relay, err)
		}
	}
	return nil
}

func (x *Execution) describeFailure(relay *Relay, err error) error {
	return fmt.Errorf("block %d: %w", x.block.height, describeRelayError(relay.Key(), err))
}
