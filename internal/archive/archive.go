// Package archive reads a ledger's history from static files that nobody has to trust: those of a node, a mirror or a
// local directory. docs/archive.md describes the design, package layout the files, and package archivestore their writer.
//
// A Reader verifies every block against an Anchor, which is one recent header:
//
//	anchor ─▶ accumulator or seal ─▶ block hash ─▶ header ─▶ event hashes ─▶ event bodies
//
// Where no tree covers a block, its hash comes from the parent hashes of the blocks above it.
//
// Invariants:
//   - Each step is verified before the next one is decompressed, so a source cannot make a reader allocate more than
//     the limits of package layout for data that the ledger did not finalize.
//   - What a source lacks or gets wrong only selects the next source. After the last one the result is ErrUnavailable,
//     which never means that the block does not exist elsewhere.
//   - A scan never skips a block.
package archive

import (
	"errors"
	"fmt"
	"math"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// ErrUnavailable means that no source supplied valid data this time. The caller may retry.
var ErrUnavailable = errors.New("no archive serves")

// UnavailableBlockError is the ErrUnavailable of a scan. The scan has visited every lower height.
type UnavailableBlockError struct {
	Height uint64
	cause  error
}

func (e *UnavailableBlockError) Error() string { return e.cause.Error() }

func (e *UnavailableBlockError) Unwrap() error { return e.cause }

func isUnavailable(err error) bool { return errors.Is(err, ErrUnavailable) }

// Block is one finalized block.
type Block struct {
	// Header has votes only for a block before protocol version 4, or as a result of Reader.ScanCommits.
	Header *lightclient.Header
	// Events are all events of the block. Those that a query did not select have no body.
	Events []protocol.EncodedEvent
	// EntriesHashes has the leaf under Trailer.EntriesRoot of each event. It is nil for a block of protocol version 1.
	EntriesHashes []protocol.Hash
}

// Anchor is a verified header, with the values of its state that commit to earlier blocks.
type Anchor struct {
	Header *lightclient.Header
	// Accumulator is zero before protocol version 4.
	Accumulator protocol.BlockAccumulator
	// Seal is zero unless governance has sealed the blocks before the accumulator.
	Seal protocol.HistorySeal
}

// GetLastOldHeight returns the highest height before the accumulator. Until then nodes could delete the last copy of a block.
func (a *Anchor) GetLastOldHeight() uint64 {
	if a.Accumulator.FirstHeight == 0 {
		return math.MaxUint64
	}
	return a.Accumulator.FirstHeight - 1
}

// IsBeforeAccumulator reports whether height is at most GetLastOldHeight.
func (a *Anchor) IsBeforeAccumulator(height uint64) bool { return height <= a.GetLastOldHeight() }

// checkReached returns ErrUnavailable if height is above the anchor.
func (a *Anchor) checkReached(height uint64) error {
	if height > a.Header.Height() {
		return fmt.Errorf("%w height %d yet: the verified header has height %d", ErrUnavailable, height, a.Header.Height())
	}
	return nil
}

// getLastInlineHeight is layout.GetLastInlineHeight, at most the anchor's height.
func (a *Anchor) getLastInlineHeight() uint64 {
	return min(layout.GetLastInlineHeight(a.Accumulator.FirstHeight), a.Header.Height())
}

// BuildAnchor returns the anchor from readEntry, which returns a verified header and the value of key under it, or nil.
func BuildAnchor(readEntry func(key []byte) (header *lightclient.Header, value []byte, err error)) (*Anchor, error) {
	header, encodedAccumulator, err := readEntry(protocol.BuildBlockAccumulatorKey())
	if err != nil {
		return nil, fmt.Errorf("read the block accumulator: %w", err)
	}
	anchor := &Anchor{Header: header}
	if encodedAccumulator == nil && header.Height() == 1 {
		return buildFirstAnchor(header, readEntry)
	} else if encodedAccumulator == nil {
		return anchor, nil
	}
	if anchor.Accumulator, err = protocol.DecodeBlockAccumulator(encodedAccumulator); err != nil || anchor.Accumulator.FirstHeight == 1 {
		return anchor, err
	}
	_, encodedSeal, err := readEntry(protocol.BuildHistorySealKey())
	if err == nil && encodedSeal != nil {
		anchor.Seal, err = protocol.DecodeHistorySeal(encodedSeal)
	}
	if err != nil {
		return nil, fmt.Errorf("read the history seal: %w", err)
	}
	return anchor, nil
}

// buildFirstAnchor returns the anchor of height 1, whose state has no accumulator at any protocol version.
func buildFirstAnchor(header *lightclient.Header, readEntry func(key []byte) (*lightclient.Header, []byte, error)) (*Anchor, error) {
	var active protocol.Upgrade
	_, encoded, err := readEntry(protocol.BuildVersionKey())
	if err == nil {
		active, err = protocol.DecodeUpgrade(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("read the protocol version: %w", err)
	}
	anchor := &Anchor{Header: header}
	if active.Version >= protocol.Version4 && active.ActivationHeight == 1 {
		anchor.Accumulator = protocol.NewBlockAccumulator(1)
	}
	return anchor, nil
}
