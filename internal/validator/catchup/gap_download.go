package catchup

import (
	"context"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// gapDownload fetches consecutive blocks, following block hashes down from an anchor.
// Signatures alone would accept another history from the leaked keys of a retired validator set.
type gapDownload struct {
	Options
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

func newGapDownload(options Options) (*gapDownload, error) {
	validatorSets, err := loadValidatorSets(options)
	return &gapDownload{Options: options, validatorSets: validatorSets}, err
}

// setAnchor starts the download at heights.Last, whose block has lastHash. d must have no block yet.
func (d *gapDownload) setAnchor(heights eventlog.HeightRange, lastHash protocol.Hash) {
	d.remaining = heights
	d.expectedHash = lastHash
	d.header = nil
}

func loadHeader(storage *store.Store, height uint64) (*lightclient.Header, error) {
	encoded, err := storage.GetSignedHeader(height)
	if err != nil {
		return nil, err
	}
	return lightclient.DecodeHeader(encoded)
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
			if err := d.fetchNextHeader(ctx, source, height); err != nil {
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
		d.expectedHash = d.header.ParentHash()
		d.header = nil
		d.remaining.Last--
	}
	return nil
}

// fetchEventList returns source's unverified header at height, and its events without bodies.
func fetchEventList(
	ctx context.Context, source peersync.Source, height uint64,
) (*lightclient.Header, []protocol.EncodedEvent, error) {
	encoded, events, err := source.FetchEventList(ctx, height)
	if err != nil {
		return nil, nil, err
	}
	header, err := lightclient.DecodeHeader(encoded)
	if err == nil && header.Height() != height {
		err = fmt.Errorf("header has height %d, expected %d", header.Height(), height)
	}
	return header, events, err
}

func (d *gapDownload) fetchNextHeader(ctx context.Context, source peersync.Source, height uint64) error {
	header, events, err := fetchEventList(ctx, source, height)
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
	if err := header.Verify(d.Genesis.HostIdentity(), validators); err != nil {
		return err
	}
	if err := header.VerifyEvents(events); err != nil {
		return err
	}
	d.header = header
	d.events = events
	return nil
}
