package catchup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// A batch ends at the first of these limits, and becomes one event file.
	maxBatchBlocks = 1024
	maxBatchBytes  = 32 << 20
	// While no peer supplies a gap, the pause between attempts doubles within these bounds.
	minBackfillPause = time.Second
	maxBackfillPause = 30 * time.Second
	// maxBackfillTurn ends the turn of a peer that sends one block's bodies slowly.
	maxBackfillTurn = 15 * time.Second
)

// BackfillHistory fetches the events that a snapshot skipped or that a damaged file lost, until ctx
// ends. It needs only Genesis, Mesh, Store and Logger of options.
func BackfillHistory(ctx context.Context, options Options) error {
	pause := minBackfillPause
	for poll.Sleep(ctx, pause) == nil {
		gaps := options.Store.ListHistoryGaps()
		startedAt := time.Now()
		hasProgressed, err := fillNewestGap(ctx, options, gaps)
		if err != nil {
			return err
		}
		if hasProgressed || len(gaps) == 0 {
			// Pausing for as long as the batch took leaves half of the disk and the network to consensus.
			pause = min(max(minBackfillPause, time.Since(startedAt)), maxBackfillPause/2)
			continue
		}
		if pause < maxBackfillPause && 2*pause >= maxBackfillPause {
			options.Logger.Warn("no peer supplies the missing history; retrying in the background", "heights", gaps.String())
		}
		pause = min(2*pause, maxBackfillPause)
	}
	return nil
}

// fillNewestGap stores one batch from the end of the newest gap that a peer supplies.
func fillNewestGap(ctx context.Context, options Options, gaps eventlog.Ranges) (hasProgressed bool, err error) {
	for _, gap := range slices.Backward(gaps) {
		download, err := newGapDownload(options, gap)
		if errors.Is(err, store.ErrPruned) {
			continue // The retention has passed the gap.
		}
		if err != nil {
			return false, err
		}
		peers := options.Mesh.ConnectedPeers()
		for _, index := range rand.Perm(len(peers)) {
			if err := download.fetchBlocks(ctx, peersync.Source{Mesh: options.Mesh, Peer: peers[index]}); err != nil {
				options.Logger.Debug("fetching history failed", "peer", protocol.PublicKey(peers[index]), "error", err)
			}
		}
		if len(download.blocks) == 0 {
			continue
		}
		slices.Reverse(download.blocks)
		if err := options.Store.FillHistoryGap(download.blocks); err != nil {
			return false, err
		}
		options.Logger.Info("fetched missing history", "first_height", download.blocks[0].Height, "last_height", gap.Last)
		return true, nil
	}
	return false, nil
}

// gapDownload fetches a gap from its end, following block hashes down from a locally stored header.
// Signatures alone would accept another history from the leaked keys of a retired validator set.
type gapDownload struct {
	genesis genesis.View
	// validatorSets holds the known sets by hash.
	validatorSets map[protocol.Hash]protocol.ValidatorSet
	remaining     eventlog.HeightRange
	// expectedHash is the hash of the block at remaining.Last.
	expectedHash protocol.Hash
	// header, if set, is the verified header at remaining.Last, and events lacks some of its bodies.
	header *lightclient.Header
	events []protocol.EncodedEvent

	blocks    []store.FetchedBlock // descending
	byteCount int
}

func newGapDownload(options Options, gap eventlog.HeightRange) (*gapDownload, error) {
	download := &gapDownload{genesis: options.Genesis, remaining: gap}
	if header, err := loadHeader(options.Store, gap.Last); err == nil {
		download.expectedHash = header.Hash()
	} else if header, err = loadHeader(options.Store, gap.Last+1); err == nil {
		download.expectedHash = getParentHash(header)
	} else {
		return nil, err
	}
	changes, err := options.Store.ListValidatorSetChanges(0, 0)
	initial := options.Genesis.Host.Validators
	download.validatorSets = map[protocol.Hash]protocol.ValidatorSet{lightclient.HashValidators(initial): initial}
	for _, change := range changes {
		header, err := lightclient.DecodeHeader(change.SignedHeader)
		if err != nil {
			return nil, err
		}
		download.validatorSets[header.NextValidatorsHash()] = header.NextValidators
	}
	return download, err
}

func loadHeader(storage *store.Store, height uint64) (*lightclient.Header, error) {
	encoded, err := storage.GetSignedHeader(height)
	if err != nil {
		return nil, err
	}
	return lightclient.DecodeHeader(encoded)
}

func getParentHash(header *lightclient.Header) (hash protocol.Hash) {
	copy(hash[:], header.Consensus.LastBlockID.Hash)
	return hash
}

// findValidators returns the set that header names. It asks source if no known change leads to that set: at
// version 1, the source of a snapshot can omit a change that a later one reverted. The answer needs no
// verification, because the hash in a verified header identifies the set.
func (d *gapDownload) findValidators(
	ctx context.Context, source peersync.Source, header *lightclient.Header,
) (protocol.ValidatorSet, error) {
	for fromHeight := uint64(1); d.validatorSets[header.ValidatorsHash()] == nil; {
		encoded, err := source.FetchValidatorSetChange(ctx, fromHeight)
		if err != nil {
			return nil, err
		}
		change, err := lightclient.DecodeHeader(encoded)
		if err != nil || change.Height() < fromHeight || change.Height() >= header.Height() {
			return nil, fmt.Errorf("peer has no change to the validator set of height %d", header.Height())
		}
		if lightclient.HashValidators(change.NextValidators) == header.ValidatorsHash() {
			d.validatorSets[header.ValidatorsHash()] = change.NextValidators
		}
		fromHeight = change.Height() + 1
	}
	return d.validatorSets[header.ValidatorsHash()], nil
}

// fetchBlocks extends the batch from source for one turn.
func (d *gapDownload) fetchBlocks(ctx context.Context, source peersync.Source) error {
	ctx, cancel := context.WithTimeout(ctx, maxBackfillTurn)
	defer cancel()
	startedAt := time.Now()
	for !d.remaining.IsEmpty() && len(d.blocks) < maxBatchBlocks && d.byteCount < maxBatchBytes && time.Since(startedAt) < sourceTurn {
		height := d.remaining.Last
		if d.header == nil {
			if err := d.fetchEventList(ctx, source, height); err != nil {
				return err
			}
		}
		if err := source.FetchEventBodies(ctx, height, d.events); err != nil {
			return err
		}
		block := store.LoggedBlock{Height: height, Time: d.header.CommitTime(), SignedHeader: d.header.Encode()}
		block.ChangesValidatorSet = d.header.ChangesValidators()
		d.blocks = append(d.blocks, store.FetchedBlock{LoggedBlock: block, Events: d.events})
		for _, event := range d.events {
			d.byteCount += protocol.HashSize + len(event.Body)
		}
		d.expectedHash = getParentHash(d.header)
		d.header = nil
		d.remaining.Last--
	}
	return nil
}

func (d *gapDownload) fetchEventList(ctx context.Context, source peersync.Source, height uint64) error {
	encoded, events, err := source.FetchEventList(ctx, height)
	if err != nil {
		return err
	}
	header, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return err
	}
	if header.Hash() != d.expectedHash {
		return fmt.Errorf("header for height %d has hash %s, expected %s", height, header.Hash(), d.expectedHash)
	}
	validators, err := d.findValidators(ctx, source, header)
	if err != nil {
		return err
	}
	// The hash covers neither the commit, which clients will verify, nor the path to the trailer.
	if err := header.Verify(d.genesis.HostIdentity(), validators); err != nil {
		return err
	}
	if err := header.VerifyEvents(events); err != nil {
		return err
	}
	d.header = header
	d.events = events
	return nil
}
