package chain

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Retired keys can sign any block, so only its hash confirms one of theirs. Either a quorum serves that hash, or it is
// linked to a later block: by the accumulator or, before protocol version 4, by a seal or by the parent hashes in archives.

// confirmBlockHash succeeds if header is of the finalized chain.
func (l *Ledger) confirmBlockHash(ctx context.Context, header *lightclient.Header) error {
	getHash := func(ctx context.Context, isLinked bool) (protocol.Hash, error) {
		if !isLinked {
			return l.queryBlockHash(ctx, header.Height())
		}
		anchor, err := l.getAnchor(ctx, header.Height())
		if err != nil {
			return protocol.Hash{}, err
		}
		if header.Height() > anchor.Header.Height() {
			return protocol.Hash{}, fmt.Errorf("the latest block has height %d", anchor.Header.Height())
		}
		return header.Hash(), l.GetArchiveReader().VerifyHash(ctx, anchor.Anchor, header)
	}
	var cause error
	for answer := range endpoints.Ask(ctx, []bool{false, true}, endpoints.Timing{HedgeDelay: remote.HedgeDelay, Timeout: math.MaxInt64}, getHash) {
		if cause = answer.Err; errors.Is(cause, archive.ErrWrongBlock) {
			break
		} else if cause != nil {
			continue
		}
		if answer.Value == header.Hash() {
			return nil
		}
		cause = fmt.Errorf("the finalized block has hash %s", answer.Value)
		break
	}
	// cause is only quoted, because an `out_of_range` in it would pass as a claim of the endpoint that supplied header.
	return errors.Join(ctx.Err(), fmt.Errorf("%w: a retired validator set signed block %d of %s, and its hash %s is not confirmed: %.400q",
		sdkerr.ErrUnavailable, header.Height(), l.ID(), header.Hash(), fmt.Sprint(cause)))
}

// queryBlockHash returns the hash that a quorum serves for height.
func (l *Ledger) queryBlockHash(ctx context.Context, height uint64) (protocol.Hash, error) {
	send := func(ctx context.Context, endpoint *remote.Endpoint) (*lightclient.Header, error) {
		return remote.DownloadHeader(ctx, endpoint, height)
	}
	// An endpoint that lacks a forged block is not faulty, so this bypasses the pool's suspensions.
	timing := remote.SmallRequestTiming
	timing.InitialCount = l.CountAwaitedAnswers(remote.AwaitQuorum)
	tallies := make(map[protocol.Hash]trust.Tally)
	for answer := range endpoints.Ask(ctx, l.Pool.ListInOrder(nil), timing, send) {
		if answer.Err != nil {
			continue
		}
		hash := answer.Value.Hash()
		tally := tallies[hash]
		if tally.Add(answer.Endpoint.Party); l.HasQuorum(tally) {
			return hash, nil
		}
		tallies[hash] = tally
	}
	return protocol.Hash{}, fmt.Errorf("no quorum serves block %d", height)
}
