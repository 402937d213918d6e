package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// A client reads a past block from an endpoint's API, or from the segments of any archive: an endpoint's, or a mirror of
// the network file. Long ranges come from archives first, and everything else from the API first.
//
// A block that the current validator set did not sign is verified under an anchor, which is a header of that set with the
// accumulator in its state. The block's own votes then decide nothing, so neither a network file that pins a later set nor
// leaked keys of a retired one change the result.
//
// Invariants:
//   - An anchor is confirmed by its signatures alone, so its verification never needs another anchor.
//   - A missing block of the accumulator gives ErrArchiveUnavailable, whatever the endpoints say. Only an earlier block
//     can give ErrHistoryPruned, because only releases before protocol version 4 deleted the last copy by default.

const (
	// MinArchivedAge is the number of blocks from which on a range is read from archives first.
	MinArchivedAge = 2 * layout.SegmentBlocks
	// archiveRetryInterval is how long the API comes first after the archives have failed.
	archiveRetryInterval = time.Minute
	// maxArchivedPageSize ends a page with the block whose bodies pass it.
	maxArchivedPageSize = 2 * LargePageSize
)

var errPageFull = errors.New("the page is full")

// history is the state of a Ledger's access to past blocks.
type history struct {
	getReader func() *archive.Reader
	anchor    atomic.Pointer[ProvenAnchor]
	// failureTime is when the archives last failed to serve a page, or nil.
	failureTime atomic.Pointer[time.Time]
}

func (l *Ledger) newArchiveReader() *archive.Reader {
	options := l.BuildArchiveOptions()
	options.OnSegmentLinked = l.RecordLinkedSegment
	return archive.NewReader(options)
}

// ProvenAnchor is an anchor with the state proofs of its values.
type ProvenAnchor struct {
	*archive.Anchor
	AccumulatorProof, SealProof StateProof
	fetchTime                   bootclock.Time
}

// getAnchor returns an anchor at height or above, or the latest one if the ledger has not reached height.
func (l *Ledger) getAnchor(ctx context.Context, height uint64) (*ProvenAnchor, error) {
	// An anchor stays valid, but a later one can have a seal or an accumulator that it lacks.
	cached := l.history.anchor.Load()
	if cached != nil && height <= cached.Header.Height() && (!cached.IsBeforeAccumulator(height) || !cached.fetchTime.Before(GetReuseCutoff())) {
		return cached, nil
	}
	return l.FetchAnchor(ctx, height)
}

// FetchAnchor is getAnchor without the cache.
func (l *Ledger) FetchAnchor(ctx context.Context, height uint64) (*ProvenAnchor, error) {
	anchor := &ProvenAnchor{fetchTime: bootclock.Now()}
	current, err := l.ConfirmSigningState(ctx, GetReuseCutoff())
	if err == nil && current.Height < height {
		current, err = l.ConfirmSigningState(ctx, anchor.fetchTime)
	}
	if err != nil {
		return nil, err
	}
	anchor.Anchor, err = archive.BuildAnchor(func(key []byte) (*lightclient.Header, []byte, error) {
		requestEntry := l.newStateEntryRequest(key)
		entry, err := remote.QueryAny(ctx, l.Group, remote.SmallRequestTiming, func(ctx context.Context, endpoint *remote.Endpoint) (LatestAnswer[ProvenValue], error) {
			answer, err := requestEntry(ctx, endpoint)
			switch {
			case err != nil:
			case answer.Header.Height() < min(height, current.Height):
				err = fmt.Errorf("%w: the state has height %d, expected at least %d", sdkerr.ErrLagging, answer.Header.Height(), min(height, current.Height))
			case !l.Tracker.HasHonestSigner(answer.Header, current, remote.ListSetChanges(ctx, endpoint)):
				err = fmt.Errorf("the current validator set did not sign header %d", answer.Header.Height())
			default:
				err = checkProtocolVersion(answer.Header, current)
			}
			return answer, err
		})
		if err != nil {
			return nil, nil, err
		}
		proof := &anchor.SealProof
		if slices.Equal(key, protocol.BuildBlockAccumulatorKey()) {
			proof = &anchor.AccumulatorProof
		}
		*proof = StateProof{Header: entry.Header.Encode(), Value: entry.Value.Encoded, Proof: entry.Value.Proof}
		return entry.Header, entry.Value.Encoded, nil
	})
	if err != nil {
		return nil, err
	}
	l.history.anchor.Store(anchor)
	return anchor, nil
}

// VerifyPastHeader is VerifyHeader, but also accepts a finalized header from before the validator set of the network
// file. That result has no votes, since nothing has verified them.
func (l *Ledger) VerifyPastHeader(ctx context.Context, endpoint *remote.Endpoint, encoded []byte) (*lightclient.Header, error) {
	header, signatureErr := l.VerifyHeader(ctx, endpoint, encoded)
	if !remote.IsUntrusted(signatureErr) {
		return header, signatureErr
	}
	header, err := DecodeBoundHeader(l.identity, encoded)
	if err != nil {
		return nil, err
	}
	anchor, err := l.getAnchor(ctx, header.Height()+1)
	if err != nil || header.Height() >= anchor.Header.Height() {
		return nil, signatureErr
	}
	if err := l.history.getReader().VerifyHash(ctx, anchor.Anchor, header); err != nil {
		if anchor.IsBeforeAccumulator(header.Height()) {
			return nil, signatureErr
		}
		return nil, err
	}
	header = header.RemoveVotes()
	if successor, err := l.history.getReader().ReadBlock(ctx, anchor.Anchor, header.Height()+1, nil); err == nil {
		header.SuccessorTime = successor.Header.Time()
	}
	return header, ctx.Err()
}

// prefersArchives reports whether query is a long range of old blocks. Segments need no signature checks, and mirrors spare
// the endpoints.
func (l *Ledger) prefersArchives(query PageQuery) bool {
	if failureTime := l.history.failureTime.Load(); failureTime != nil && time.Since(*failureTime) < archiveRetryInterval {
		return false
	}
	height, _ := l.findHighestClaim(GetReuseCutoff())
	return !query.isCopying && query.MaxBlocks >= layout.SegmentBlocks && query.FirstHeight+MinArchivedAge < height
}

// ReadArchivedPage returns the first one or more blocks of query. Their headers have no votes.
func (l *Ledger) ReadArchivedPage(ctx context.Context, query PageQuery) (blocks []*EncodedBlock, _ error) {
	anchor, err := l.getAnchor(ctx, query.FirstHeight+1)
	if err != nil {
		return nil, err
	}
	// The block after the page supplies only its time.
	lastHeight := max(min(query.FirstHeight+uint64(query.MaxBlocks), anchor.Header.Height()), query.FirstHeight)
	bodySize := 0
	err = l.history.getReader().ScanBlocks(ctx, anchor.Anchor, eventlog.HeightRange{First: query.FirstHeight, Last: lastHeight}, query.Kinds,
		func(block *archive.Block) error {
			if len(blocks) > 0 {
				blocks[len(blocks)-1].Header.SuccessorTime = block.Header.Time()
			}
			if len(blocks) == query.MaxBlocks || bodySize >= maxArchivedPageSize {
				return errPageFull
			}
			blocks = append(blocks, &EncodedBlock{Header: block.Header.RemoveVotes(), Events: block.Events})
			for index := range block.Events {
				bodySize += len(block.Events[index].Body)
			}
			return nil
		})
	if len(blocks) == 0 {
		l.history.failureTime.Store(new(time.Now()))
		return nil, err
	}
	if last := blocks[len(blocks)-1].Header; last.Height() == anchor.Header.Height() {
		last.SuccessorTime = anchor.Header.CommitTime()
	}
	l.Tracker.RecordVerifiedHeight(anchor.Header.Height())
	return blocks, nil
}

// mayBeArchived reports whether an archive may have a block that the API has failed to serve with err. A gateway gives
// `unavailable` for a block that its archive lacks too, so only a mirror can help then.
func (l *Ledger) mayBeArchived(err error) bool {
	unavailable, ok := errors.AsType[*remote.UnavailableError](err)
	if !ok {
		return remote.IsUntrusted(err)
	}
	_, refusal := unavailable.CountFailures(remote.IsUnprovable)
	return refusal != nil || len(l.config.Archives) > 0
}

// readMissingPage is ReadArchivedPage for a query that the API has failed with apiErr, a result of DetectMissingBlock.
func (l *Ledger) readMissingPage(ctx context.Context, query PageQuery, apiErr error) ([]*EncodedBlock, error) {
	blocks, err := l.ReadArchivedPage(ctx, query)
	if err == nil || ctx.Err() != nil {
		return blocks, ctx.Err()
	}
	anchor := l.history.anchor.Load()
	if _, isMissing := errors.AsType[*archive.UnavailableBlockError](err); isMissing && !anchor.IsBeforeAccumulator(query.FirstHeight) {
		// The text is quoted, because the sources control part of it.
		return nil, fmt.Errorf("%w: no endpoint or archive of ledger %s serves height %d; list one that has it under `archives` in the network file: %.600q",
			sdkerr.ErrArchiveUnavailable, l.ID(), query.FirstHeight, err.Error())
	}
	if remote.IsUntrusted(apiErr) && l.isConvertingFrom(ctx, query.FirstHeight) {
		return nil, fmt.Errorf("%w: a node of ledger %s is still converting the blocks that verify height %d", sdkerr.ErrArchiveUnavailable, l.ID(), query.FirstHeight)
	}
	return nil, l.CheckPruning(ctx, query.FirstHeight, apiErr)
}

// isConvertingFrom reports whether an archive has yet to add blocks from height on, whose parent hashes may lead to height.
func (l *Ledger) isConvertingFrom(ctx context.Context, height uint64) bool {
	return slices.ContainsFunc(l.history.getReader().ReadManifests(ctx), func(manifest *layout.Manifest) bool {
		return len(manifest.Converting) > 0 && manifest.Converting[len(manifest.Converting)-1].Last >= height
	})
}

// CheckPruning returns err, unless that is an ErrHistoryPruned for blocks from height on which an archive may have.
func (l *Ledger) CheckPruning(ctx context.Context, height uint64, err error) error {
	if !errors.Is(err, sdkerr.ErrHistoryPruned) {
		return err
	}
	anchor, anchorErr := l.getAnchor(ctx, height)
	if anchorErr != nil {
		return anchorErr
	}
	if !anchor.IsBeforeAccumulator(height) {
		return fmt.Errorf("%w: the endpoints of ledger %s lack blocks from height %d on; list a gateway or an archive that has them",
			sdkerr.ErrArchiveUnavailable, l.ID(), height)
	}
	reason := fmt.Sprintf("no endpoint of ledger %s serves height %d", l.ID(), height)
	mirrored, mirrorErr := l.listMirroredRanges(ctx, reason)
	for index, ranges := range mirrored {
		if slices.ContainsFunc(ranges, func(heights eventlog.HeightRange) bool { return heights.Contains(height) }) && !remote.IsUntrusted(err) {
			return remote.NewArchiveError(l.ListArchiveSources()[index], reason)
		}
	}
	return cmp.Or(mirrorErr, err)
}

// listMirroredRanges returns the heights that each mirror of the network file claims to have. reason says why they are needed.
func (l *Ledger) listMirroredRanges(ctx context.Context, reason string) (mirrored []layout.Heights, _ error) {
	for _, mirror := range l.ListArchiveSources()[:len(l.config.Archives)] {
		manifest, err := archive.ReadManifest(ctx, mirror, l.identity)
		if err != nil {
			return nil, cmp.Or(ctx.Err(), remote.NewArchiveError(mirror, reason))
		}
		mirrored = append(mirrored, layout.Heights(eventlog.Ranges(manifest.Blocks).Merge(eventlog.Ranges(manifest.Converting))))
	}
	return mirrored, nil
}

// GetArchiveReader returns the reader of ListArchiveSources that all calls of l share.
func (l *Ledger) GetArchiveReader() *archive.Reader { return l.history.getReader() }

// StateProof shows Value under the encoded, signed Header.
type StateProof struct {
	Header, Value, Proof []byte
}

// DecodeBoundHeader returns a header in which the block hash binds every part except the votes.
func DecodeBoundHeader(identity protocol.LedgerIdentity, encoded []byte) (*lightclient.Header, error) {
	header, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	return header, header.VerifyContent(identity)
}
