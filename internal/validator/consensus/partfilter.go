package consensus

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// heldPartPollInterval is how often the state machine's parts are read while a last part is held.
const heldPartPollInterval = 2 * time.Millisecond

// partFilter keeps blocks that are not canonically encoded from the consensus reactor.
//
// Protobuf has many encodings of one block. They have the same block hash, but each has its own
// part set hash, which votes also sign. CometBFT accepts any of them, so one Byzantine proposer could
// commit a block that block sync, which encodes it again, can never verify; or send two encodings,
// on which the validators that hold the uncommitted one panic (journal/byzantine-proposers.md).
//
// The filter passes a block's last part only if its proof leads to the hash of a canonical part
// set. No other part set can then be completed, and its round ends as if it had no proposal.
type partFilter struct {
	p2p.Reactor
	getRoundState func() *cstypes.RoundState
	wakeup        chan struct{}

	mutex sync.Mutex
	// held is the latest last part from each peer whose preceding parts have not all arrived.
	held map[p2p.ID]*lastPart
}

type lastPart struct {
	*types.Part
	height   int64
	envelope p2p.Envelope
}

func newPartFilter(reactor p2p.Reactor, getRoundState func() *cstypes.RoundState) *partFilter {
	return &partFilter{Reactor: reactor, getRoundState: getRoundState, wakeup: make(chan struct{}, 1), held: make(map[p2p.ID]*lastPart)}
}

// Receive implements p2p.Reactor.
func (f *partFilter) Receive(envelope p2p.Envelope) {
	switch last := decodeLastPart(envelope); {
	case last == nil || (last.Index == 0 && last.completesCanonicalBlock(nil)):
		f.Reactor.Receive(envelope)
	case last.Index > 0:
		f.mutex.Lock()
		f.held[envelope.Src.ID()] = last
		f.mutex.Unlock()
		select {
		case f.wakeup <- struct{}{}:
		default:
		}
	}
}

// decodeLastPart returns nil for every other message, and for a malformed part, which the reactor rejects.
func decodeLastPart(envelope p2p.Envelope) *lastPart {
	message, isPart := envelope.Message.(*cmtcons.BlockPart)
	if !isPart {
		return nil
	}
	part, err := types.PartFromProto(&message.Part)
	if err != nil || int64(part.Index) < part.Proof.Total-1 {
		return nil
	}
	return &lastPart{Part: part, height: message.Height, envelope: envelope}
}

// releaseHeldParts passes or drops each held part once it can be checked, until ctx ends.
func (f *partFilter) releaseHeldParts(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-f.wakeup:
		case <-retry:
		case <-ctx.Done():
			return
		}
		round := f.getRoundState()
		precedingParts := listPrecedingParts(round.ProposalBlockParts)
		completing, heldCount := f.takeParts(round, precedingParts != nil)
		// The completing parts are copies of one part, from different peers.
		isComplete := len(completing) > 0 && round.ProposalBlockParts.GetPart(len(precedingParts)) != nil
		if isComplete || (len(completing) > 0 && completing[0].completesCanonicalBlock(precedingParts)) {
			for _, last := range completing {
				_ = f.passPart(last) // A failure loses only this peer's copy.
			}
		}
		if retry = nil; heldCount > 0 {
			retry = time.After(heldPartPollInterval)
		}
	}
}

// passPart recovers from a panic of the reactor, as the connection that delivered last would have.
func (f *partFilter) passPart(last *lastPart) (err error) {
	defer recoverError(&err)
	f.Reactor.Receive(last.envelope)
	return nil
}

// takeParts drops the held parts of decided heights. If hasPrecedingParts, it also removes and
// returns those that belong to the part set of round.
func (f *partFilter) takeParts(round *cstypes.RoundState, hasPrecedingParts bool) (completing []*lastPart, heldCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.held, func(_ p2p.ID, last *lastPart) bool {
		if hasPrecedingParts && last.belongsTo(round.ProposalBlockParts) {
			completing = append(completing, last)
			return true
		}
		// round may be one height old by now.
		return last.height < round.Height || last.height > round.Height+1
	})
	return completing, len(f.held)
}

// listPrecedingParts returns the bytes of every part but the last, or nil if one is missing.
func listPrecedingParts(parts *types.PartSet) (preceding [][]byte) {
	for index := range int(parts.Total()) - 1 {
		part := parts.GetPart(index)
		if part == nil {
			return nil
		}
		preceding = append(preceding, part.Bytes)
	}
	return preceding
}

func (p *lastPart) belongsTo(parts *types.PartSet) bool {
	return p.Proof.Verify(parts.Hash(), p.Bytes) == nil
}

func (p *lastPart) completesCanonicalBlock(precedingParts [][]byte) bool {
	var message cmtproto.Block
	if message.Unmarshal(bytes.Join(append(slices.Clip(precedingParts), p.Bytes), nil)) != nil {
		return false
	}
	block, err := types.BlockFromProto(&message)
	if err != nil {
		return false
	}
	canonical, err := block.MakePartSet(types.BlockPartSizeBytes)
	return err == nil && p.belongsTo(canonical)
}
