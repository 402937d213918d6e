package chain

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxPageHedgeDelay bounds how long one endpoint can withhold a page.
const maxPageHedgeDelay = 4 * remote.HedgeDelay

// PageQuery selects consecutive blocks and the kinds of their events.
type PageQuery struct {
	FirstHeight uint64
	// MaxBlocks is 0 for as many as fit a page.
	MaxBlocks int
	Kinds     []protocol.EventKind
	// preferred, if set, is asked first.
	preferred *remote.Endpoint
	// isFollowing waits for the first block, and confirms the validator set anew after the page has arrived.
	isFollowing bool
	// MaxHedgeDelay is 0 for maxPageHedgeDelay.
	MaxHedgeDelay time.Duration
	// isCopying means that the caller needs the votes of each header, so only the API can serve the page.
	isCopying bool
	// isOutlined lets the last block lack its large bodies.
	isOutlined bool
}

// GetEncodedBlocks returns 1 to maxBlocks verified blocks from firstHeight on, with all their events. It asks
// preferred first, unless that is nil. Every header has verified votes, so it reads no archive. If no endpoint serves
// firstHeight, its errors are those of ReadEvents.
func (l *Ledger) GetEncodedBlocks(
	ctx context.Context, preferred *remote.Endpoint, firstHeight uint64, maxBlocks int,
) ([]*EncodedBlock, error) {
	return l.DownloadEncodedBlocks(ctx, PageQuery{
		isCopying:   true,
		FirstHeight: firstHeight,
		MaxBlocks:   min(maxBlocks, apilimits.MaxBlocksPerPage),
		Kinds:       protocol.ListEventKinds(),
		preferred:   preferred,
	})
}

// GetOutlinedBlocks is GetEncodedBlocks, but the last block may lack bodies, which DownloadEventBodies adds.
func (l *Ledger) GetOutlinedBlocks(ctx context.Context, preferred *remote.Endpoint, firstHeight uint64, maxBlocks int) ([]*EncodedBlock, error) {
	return l.DownloadEncodedBlocks(ctx, PageQuery{
		isCopying:   true,
		isOutlined:  true,
		FirstHeight: firstHeight,
		MaxBlocks:   min(maxBlocks, apilimits.MaxBlocksPerPage),
		Kinds:       protocol.ListEventKinds(),
		preferred:   preferred,
	})
}

// DownloadEncodedBlocks returns one or more blocks, with the bodies of exactly the events that query selects.
func (l *Ledger) DownloadEncodedBlocks(ctx context.Context, query PageQuery) ([]*EncodedBlock, error) {
	query.MaxBlocks = cmp.Or(query.MaxBlocks, apilimits.MaxBlocksPerPage)
	if l.prefersArchives(query) {
		if blocks, err := l.ReadArchivedPage(ctx, query); err == nil {
			return blocks, nil
		}
	}
	blocks, err := l.downloadPage(ctx, query)
	switch {
	case err == nil:
		return blocks, nil
	case query.isCopying:
		return nil, l.CheckPruning(ctx, query.FirstHeight, l.DetectPruning(err, query.FirstHeight))
	case l.mayBeArchived(err):
		return l.readMissingPage(ctx, query, l.DetectMissingBlock(err, query.FirstHeight, remote.IsUnprovable))
	default:
		return nil, err
	}
}

// DownloadDecodedBlock returns the finalized block at height with its events of kinds.
func (l *Ledger) DownloadDecodedBlock(ctx context.Context, height uint64, kinds []protocol.EventKind) (*Block, error) {
	blocks, err := l.DownloadFinalizedBlocks(ctx, height, 1, kinds)
	if err != nil {
		return nil, err
	}
	return DecodeBlock(blocks[0])
}

// downloadPage is DownloadEncodedBlocks from the endpoints' API.
func (l *Ledger) downloadPage(ctx context.Context, query PageQuery) ([]*EncodedBlock, error) {
	timing := endpoints.Timing{HedgeDelay: remote.HedgeDelay, Timeout: 4 * remote.RequestTimeout, Latency: &l.pageLatency}
	timing.MaxHedgeDelay = cmp.Or(query.MaxHedgeDelay, maxPageHedgeDelay)
	if query.isFollowing {
		timing = l.getNextBlockTiming()
	}
	answer := remote.DownloadInTurn(ctx, l.Group, endpoints.Request[*remote.Endpoint, []*EncodedBlock]{
		Timing:    timing,
		Preferred: query.preferred,
		Send:      l.newPageRequest(query),
	})
	err := answer.Err
	if err == nil {
		if query.preferred == nil {
			l.Pool.Prefer(answer.Endpoint)
		}
		if !query.isOutlined {
			err = l.downloadMissingBodies(ctx, answer.Value[len(answer.Value)-1])
		}
	}
	return answer.Value, err
}

func (l *Ledger) newPageRequest(query PageQuery) remote.Request[[]*EncodedBlock] {
	message := &proofrelayv1.GetBlockEventsRequest{
		FirstHeight:        query.FirstHeight,
		MaxBlocks:          uint32(query.MaxBlocks),
		WaitMs:             uint32(remote.HedgeDelay.Milliseconds()),
		OmitLargeBodies:    true,
		OutlineLargeBlocks: query.isOutlined,
	}
	if query.isFollowing {
		message.WaitMs = uint32(LongPollDuration.Milliseconds())
	}
	for _, kind := range query.Kinds {
		message.Kinds = append(message.Kinds, uint32(kind))
	}
	return func(ctx context.Context, endpoint *remote.Endpoint) ([]*EncodedBlock, error) {
		response, err := remote.GetBlockEventsMethod.CallAt(ctx, endpoint, message)
		switch blockCount := len(response.GetBlocks()); {
		case err != nil:
			return nil, err
		case blockCount == 0:
			return nil, connect.NewWireError(connect.CodeUnavailable, fmt.Errorf("height %d is not finalized",
				query.FirstHeight))
		case blockCount > int(message.GetMaxBlocks()):
			return nil, fmt.Errorf("response has %d blocks, expected at most %d", blockCount, message.GetMaxBlocks())
		}
		cutoff := GetReuseCutoff()
		if query.isFollowing {
			cutoff = bootclock.Now()
		}
		blocks, err := l.verifyPage(ctx, endpoint, response.GetBlocks(), query)
		if err != nil {
			return nil, err
		}
		return blocks, l.confirmPage(ctx, endpoint, blocks, cutoff)
	}
}

// verifyPage checks the signatures of messages and that they are the consecutive blocks of query, and keeps
// exactly their events of its kinds. Only the last block may lack a body.
func (l *Ledger) verifyPage(
	ctx context.Context, endpoint *remote.Endpoint, messages []*proofrelayv1.BlockEvents, query PageQuery,
) ([]*EncodedBlock, error) {
	// The last header leads through every set change of the page, so these are downloaded only once.
	if _, err := l.VerifyHeaderSignatures(ctx, endpoint, messages[len(messages)-1].GetHeader()); err != nil {
		return nil, err
	}
	blocks := make([]*EncodedBlock, len(messages))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < len(messages) && groupCtx.Err() == nil; index++ {
		group.Go(func() error {
			header, err := l.VerifyHeaderSignatures(groupCtx, endpoint, messages[index].GetHeader())
			if err != nil {
				return err
			}
			if expected := query.FirstHeight + uint64(index); header.Height() != expected {
				return fmt.Errorf("block has height %d, expected %d", header.Height(), expected)
			}
			block, err := newEncodedBlock(header, messages[index])
			if err != nil {
				return err
			}
			if block.selectKinds(query.Kinds); len(block.missingIndexes) > 0 && index < len(messages)-1 {
				return fmt.Errorf("event %d of height %d has no body", block.missingIndexes[0], header.Height())
			}
			if query.isOutlined {
				block.readOutline(messages[index])
			}
			blocks[index] = block
			return nil
		})
	}
	return blocks, errors.Join(group.Wait(), ctx.Err())
}

// confirmPage confirms consecutive blocks from the last one down. A confirmed block vouches for its parent,
// so a page of a retired set needs one confirmation and not one per block.
func (l *Ledger) confirmPage(ctx context.Context, endpoint *remote.Endpoint, blocks []*EncodedBlock, cutoff bootclock.Time) error {
	var parentHash []byte
	for _, block := range slices.Backward(blocks) {
		if hash := block.Header.Hash(); !bytes.Equal(hash[:], parentHash) {
			if err := l.ConfirmHeader(ctx, endpoint, block.Header, cutoff); err != nil {
				return err
			}
		}
		parentHash = block.Header.Consensus.LastBlockID.Hash
	}
	return nil
}

// DownloadFinalizedBlocks returns 1 to maxBlocks blocks from firstHeight on, which is known to be finalized.
func (l *Ledger) DownloadFinalizedBlocks(
	ctx context.Context, firstHeight, maxBlocks uint64, kinds []protocol.EventKind,
) (blocks []*EncodedBlock, err error) {
	query := PageQuery{FirstHeight: firstHeight, MaxBlocks: int(min(maxBlocks, apilimits.MaxBlocksPerPage)), Kinds: kinds}
	if blocks, err = l.DownloadEncodedBlocks(ctx, query); errors.Is(err, sdkerr.ErrUnavailable) && !errors.Is(err, sdkerr.ErrArchiveUnavailable) {
		// A gateway can prove a balance at a height that it has not indexed yet.
		query.isFollowing = true
		blocks, err = l.DownloadEncodedBlocks(ctx, query)
	}
	return blocks, err
}
