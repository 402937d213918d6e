package ledger

import (
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// WithBlockHash returns a state that equals s, and knows blockHash, the consensus hash of the finalized block that
// produced s. That hash commits to s, so it cannot be a result of execution. From version 4 the next block appends it to
// the block accumulator, and panics without it. The genesis state needs none.
func (s *State) WithBlockHash(blockHash protocol.Hash) *State {
	finalized := *s
	finalized.blockHash = blockHash
	return &finalized
}

// GetAccumulatorFirstHeight returns BlockAccumulator.FirstHeight, or 0 before version 4.
func (s *State) GetAccumulatorFirstHeight() uint64 {
	if s.active.Version < protocol.Version4 {
		return 0
	}
	return s.getBlockAccumulator().FirstHeight
}

// getBlockAccumulator requires that version 4 is active.
func (s *State) getBlockAccumulator() protocol.BlockAccumulator {
	encoded := s.channels.GetEntry(protocol.BuildBlockAccumulatorKey())
	if encoded == nil {
		return protocol.NewBlockAccumulator(s.active.ActivationHeight)
	}
	accumulator, _ := protocol.DecodeBlockAccumulator(encoded) // Only accumulateParentHash writes the key.
	return accumulator
}

func (e *execution) accumulateParentHash() {
	if e.active.Version < protocol.Version4 || e.base.height == 0 {
		return
	}
	if e.base.blockHash.IsZero() {
		panic(fmt.Sprintf("ledger: the state at height %d has no block hash; call WithBlockHash before executing the next block", e.base.height))
	}
	e.channels.SetEntry(protocol.BuildBlockAccumulatorKey(), e.base.getBlockAccumulator().AppendBlock(e.base.blockHash).Encode())
}

// checkSeal requires that seal can consist of blocks below the accumulator.
func (s *State) checkSeal(seal protocol.HistorySeal) error {
	if firstHeight := s.getBlockAccumulator().FirstHeight; seal.LeafCount >= firstHeight {
		return protocol.Rejectf(protocol.CodeInvalidField, "leaf_count", seal.LeafCount,
			"ledger %s has only %d blocks before its block accumulator", s.parameters.LedgerID, firstHeight-1)
	}
	return nil
}

// storeLightClient makes the light client provable, with the roots that the header messages among relays added.
func (e *execution) storeLightClient(relays []*Relay) {
	if e.active.Version < protocol.Version4 {
		return
	}
	for _, relay := range relays {
		if relay.Message.Kind == protocol.RelayHeader {
			root := protocol.VerifiedRoot{Height: relay.header.Height(), ProtocolRoot: relay.header.Trailer.ProtocolRoot}
			e.events.verifiedRoots = append(e.events.verifiedRoots, root)
		}
	}
	e.channels.SetEntry(protocol.BuildLightClientKey(), e.client.BuildProvableState().Encode())
}
