package client

import (
	"context"
	"iter"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// ConfirmationLifetime is how long a client relies on a quorum's word about the current validator set. Keys
// must stay secret for that long after they retire. Followers of events and deposits ask again for each page.
// Its value is trust.ConfirmationLifetime.
const ConfirmationLifetime = chain.ConfirmationLifetime

// GetValidators returns the set that signed header, which this Ledger must have verified.
func (l *Ledger) GetValidators(header *lightclient.Header) protocol.ValidatorSet {
	return l.inner.GetValidators(header)
}

// GetTip returns the highest verified header that a quorum reports.
func (l *Ledger) GetTip(ctx context.Context) (*lightclient.Header, error) {
	return l.inner.GetTip(ctx)
}

// GetHeader returns the verified header at height, which must be positive. One from an archive has no votes. If nobody
// serves it, the errors are those of ReadEvents.
func (l *Ledger) GetHeader(ctx context.Context, height uint64) (*lightclient.Header, error) {
	return l.inner.GetHeader(ctx, height)
}

// WaitForBlock returns a verified header above afterHeight. It waits through stalls and outages
// until ctx ends, but not if the network file does not match the ledger.
func (l *Ledger) WaitForBlock(ctx context.Context, afterHeight uint64) (*lightclient.Header, error) {
	return l.inner.WaitForBlock(ctx, afterHeight)
}

// GetEarliestHeight returns the lowest height from which a quorum claims to have every block. It has no proof, and
// archives may have earlier blocks.
func (l *Ledger) GetEarliestHeight(ctx context.Context) (uint64, error) {
	return l.inner.GetEarliestHeight(ctx)
}

// GetFirstGaplessHeight returns a height from which the history has no gap. That is 1 on a network that began with
// protocol version 4. Among earlier blocks it is GetEarliestHeight.
func (l *Ledger) GetFirstGaplessHeight(ctx context.Context) (uint64, error) {
	return l.inner.GetFirstGaplessHeight(ctx)
}

// Block is a verified header with some of its block's events, in order. A header from an archive has no votes.
//
//	type Block struct {
//		Header *lightclient.Header
//		Events []protocol.Event
//	}
//
//	// Height returns the block's height.
//	func (b *Block) Height() uint64
type Block = chain.Block

// FollowEvents yields every finalized block from firstHeight on, each verified to hold all its
// events of the given kinds. It waits through stalls and outages, also while no archive serves the next block. It
// ends only with an error: that of ctx, ErrHistoryPruned at a gap from before protocol version 4, or
// lightclient.ErrUntrustedValidators, lightclient.ErrWrongNetwork or ErrNetworkFileOutdated if the network file
// does not lead to that block.
func (l *Ledger) FollowEvents(
	ctx context.Context, firstHeight uint64, kinds ...protocol.EventKind,
) iter.Seq2[*Block, error] {
	return l.inner.FollowEvents(ctx, firstHeight, kinds...)
}

// ReadEvents is FollowEvents for the finalized blocks up to lastHeight. An outage ends it with ErrUnavailable, and
// a block that nobody serves with ErrArchiveUnavailable.
func (l *Ledger) ReadEvents(
	ctx context.Context, firstHeight, lastHeight uint64, kinds ...protocol.EventKind,
) iter.Seq2[*Block, error] {
	return l.inner.ReadEvents(ctx, firstHeight, lastHeight, kinds...)
}

// EncodedBlock is a verified header with all the events of its block, each with a body or only its hash.
//
//	type EncodedBlock struct {
//		Header *lightclient.Header
//		Events []protocol.EncodedEvent
//		// Outline has an element for each event. The caller of GetOutlinedBlocks must verify it.
//		Outline []eventlog.EventOutline
//		// contains filtered or unexported fields
//	}
type EncodedBlock = chain.EncodedBlock

// Gap is a range of blocks from before protocol version 4, possibly empty, of which no endpoint or archive can prove any.
//
//	type Gap struct {
//		// NextHeight follows the gap.
//		NextHeight uint64
//		// HasUnverifiableBlocks means that some of the blocks are retained, but precede the validator set in the network file,
//		// and neither a seal nor parent hashes lead to them.
//		HasUnverifiableBlocks bool
//	}
type Gap = chain.Gap

// FindOldestHeight returns the end of the result of FindGap for height 1. The history can have gaps after that block.
func (l *Ledger) FindOldestHeight(ctx context.Context) (uint64, error) {
	return l.inner.FindOldestHeight(ctx)
}

// FindGap returns the gap that starts at firstHeight. It fails with ErrUnavailable if an endpoint or a mirror that may have
// one of its blocks fails, so a caller may skip the gap permanently. No block of protocol version 4 is in a gap.
func (l *Ledger) FindGap(ctx context.Context, firstHeight uint64) (Gap, error) {
	return l.inner.FindGap(ctx, firstHeight)
}

// FindOldestHeightFrom returns the oldest block from minHeight on that is served within 5 s. A slow or failing endpoint or
// archive may have the blocks before it.
func (l *Ledger) FindOldestHeightFrom(ctx context.Context, minHeight uint64) (uint64, error) {
	return l.inner.FindOldestHeightFrom(ctx, minHeight)
}

// GetSentBatch returns the batch id, which this ledger sent at sourceHeight, without that block. Validators have it until
// it is settled, and gateways as long as its settlements. If most endpoints lack it, the error is ErrHistoryPruned.
//
// A close marker may stand for a packet that is already settled, unless settlement, which may be nil, has that packet.
// The result either matches the PacketsRoot of settlement or of a quorum, or is the answer of a quorum.
func (l *Ledger) GetSentBatch(
	ctx context.Context, sourceHeight uint64, id protocol.BatchID, settlement *protocol.BatchSettled,
) (*protocol.BatchSent, error) {
	return txquery.GetSentBatch(ctx, l.inner, sourceHeight, id, settlement)
}
