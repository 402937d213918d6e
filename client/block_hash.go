package client

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/endpoints"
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
		return header.Hash(), l.history.getReader().VerifyHash(ctx, anchor.Anchor, header)
	}
	var cause error
	for answer := range endpoints.Ask(ctx, []bool{false, true}, endpoints.Timing{HedgeDelay: hedgeDelay, Timeout: math.MaxInt64}, getHash) {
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
		ErrUnavailable, header.Height(), l.ID(), header.Hash(), fmt.Sprint(cause)))
}

// queryBlockHash returns the hash that a quorum serves for height.
func (l *Ledger) queryBlockHash(ctx context.Context, height uint64) (protocol.Hash, error) {
	send := func(ctx context.Context, endpoint *Endpoint) (*lightclient.Header, error) {
		return downloadHeader(ctx, endpoint, height)
	}
	// An endpoint that lacks a forged block is not faulty, so this bypasses the pool's suspensions.
	timing := smallRequestTiming
	timing.InitialCount = l.countAwaitedAnswers(awaitQuorum)
	tallies := make(map[protocol.Hash]trust.Tally)
	for answer := range endpoints.Ask(ctx, l.pool.ListInOrder(nil), timing, send) {
		if answer.Err != nil {
			continue
		}
		hash := answer.Value.Hash()
		tally := tallies[hash]
		if tally.Add(answer.Endpoint.party); l.isQuorum(tally) {
			return hash, nil
		}
		tallies[hash] = tally
	}
	return protocol.Hash{}, fmt.Errorf("no quorum serves block %d", height)
}

// repeatWhileLinking runs query until it is done, or no further parent hashes were followed meanwhile. Following them can take
// longer than any timeout of query, and continues where it stopped.
func (l *Ledger) repeatWhileLinking(query func() (isDone bool)) {
	for {
		linkCount := l.history.linkCount.Load()
		if query() || l.history.linkCount.Load() == linkCount {
			return
		}
	}
}
