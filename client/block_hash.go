package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Retired keys can sign any block, so only its hash confirms one of theirs. Either a quorum serves that hash, or it is
// linked to a later block: by the accumulator or, before protocol version 4, by parent hashes from a block that a quorum serves.

// confirmBlockHash succeeds if header, which endpoint has supplied, is of the finalized chain. A quorum has
// recently claimed confirmedHeight.
func (l *Ledger) confirmBlockHash(ctx context.Context, endpoint *Endpoint, header *lightclient.Header, confirmedHeight uint64) error {
	getHash := func(ctx context.Context, isLinked bool) (protocol.Hash, error) {
		if !isLinked {
			return l.queryBlockHash(ctx, header.Height())
		}
		anchor, err := l.getAnchor(ctx, header.Height())
		if err == nil && header.Height() <= anchor.Header.Height() {
			if isOld := anchor.IsBeforeAccumulator(header.Height()); !isOld || anchor.Seal.LeafCount > 0 {
				if err := l.history.getReader().VerifyHash(ctx, anchor.Anchor, header); err == nil || !isOld {
					return header.Hash(), err
				}
			}
		}
		return l.linkBlockHash(ctx, endpoint, header.Height(), confirmedHeight)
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
	// cause is only quoted, because an `out_of_range` in it would pass as a claim of endpoint.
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

// linkBlockHash follows the parent hashes in the headers of endpoint down to height.
func (l *Ledger) linkBlockHash(ctx context.Context, endpoint *Endpoint, height, confirmedHeight uint64) (_ protocol.Hash, err error) {
	link, found := l.hashLinks.findLowestFrom(height)
	if !found {
		link, err = l.queryLinkAbove(ctx, height, confirmedHeight)
	}
	for isNew := !found; err == nil && link.height > height; isNew = true {
		if isNew {
			l.hashLinks.addLink(link)
			if hasProgress, ok := ctx.Value(linkProgressKey{}).(*atomic.Bool); ok {
				hasProgress.Store(true)
			}
		}
		link, err = downloadLowerLink(ctx, endpoint, link, min(link.height-height, apilimits.MaxBlocksPerPage))
	}
	return link.hash, err
}

// queryLinkAbove prefers the oldest block of a quorum. A false claim or a pruning step can make that one unusable.
func (l *Ledger) queryLinkAbove(ctx context.Context, height, confirmedHeight uint64) (hashLink, error) {
	earliestHeight, _ := l.queryEarliestHeight(ctx, awaitQuorum, requestHeightClaim)
	for _, linkHeight := range []uint64{earliestHeight, confirmedHeight} {
		if linkHeight <= height {
			continue
		}
		if hash, err := l.queryBlockHash(ctx, linkHeight); err == nil {
			return hashLink{height: linkHeight, hash: hash}, nil
		}
	}
	return hashLink{}, fmt.Errorf("no quorum serves block %d or a later one", height)
}

// downloadLowerLink returns the link that is blockCount blocks below link.
func downloadLowerLink(ctx context.Context, endpoint *Endpoint, link hashLink, blockCount uint64) (hashLink, error) {
	query := &proofrelayv1.GetBlockEventsRequest{FirstHeight: link.height - blockCount + 1, MaxBlocks: uint32(blockCount)}
	var headers []*lightclient.Header
	for query.GetMaxBlocks() > 0 {
		response, err := getBlockEventsMethod.callAt(ctx, endpoint, query)
		if err != nil {
			return link, err
		}
		if count := len(response.GetBlocks()); count == 0 || count > int(query.GetMaxBlocks()) {
			return link, fmt.Errorf("response has %d blocks, expected 1 to %d", count, query.GetMaxBlocks())
		}
		for _, block := range response.GetBlocks() {
			// The copy lets the rest of the response be freed.
			header, err := lightclient.DecodeHeader(bytes.Clone(block.GetHeader()))
			if err != nil {
				return link, err
			}
			headers = append(headers, header)
			query.FirstHeight++
			query.MaxBlocks--
		}
	}
	for _, header := range slices.Backward(headers) {
		// Header.Hash is only what the commit claims, since no signature check has bound it to the header's fields.
		if hash := header.Consensus.ComputeHash(); hash != link.hash {
			return link, fmt.Errorf("block %d has hash %s, expected %s", link.height, hash, link.hash)
		}
		link = hashLink{height: link.height - 1}
		copy(link.hash[:], header.Consensus.LastBlockID.Hash)
	}
	return link, nil
}

// hashLink is the confirmed hash of a block.
type hashLink struct {
	height uint64
	hash   protocol.Hash
}

// hashLinkCache has one link per page that linkBlockHash has passed, so that later calls continue there.
type hashLinkCache struct {
	mutex  sync.Mutex
	hashes map[uint64]protocol.Hash
}

func (c *hashLinkCache) addLink(link hashLink) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hashes == nil {
		c.hashes = make(map[uint64]protocol.Hash)
	}
	c.hashes[link.height] = link.hash
}

func (c *hashLinkCache) findLowestFrom(minHeight uint64) (lowest hashLink, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for height, hash := range c.hashes {
		if height >= minHeight && (!found || height < lowest.height) {
			lowest = hashLink{height: height, hash: hash}
			found = true
		}
	}
	return lowest, found
}

// linkProgressKey is the context key of an *atomic.Bool that linkBlockHash sets whenever it has cached a link.
type linkProgressKey struct{}

// repeatWhileLinking runs query until it is done, or has cached no further link. Linking can take longer than any
// timeout of query.
func repeatWhileLinking(ctx context.Context, query func(ctx context.Context) (isDone bool)) {
	var hasProgress atomic.Bool
	ctx = context.WithValue(ctx, linkProgressKey{}, &hasProgress)
	for isRepeated := true; isRepeated; {
		isRepeated = !query(ctx) && hasProgress.Swap(false)
	}
}
