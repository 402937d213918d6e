package accounting

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// Cursor is where a follower of deposits resumes: the next deposit is number Index of block Height, counted from 0.
// It does not identify a deposit, because the Index depends on the query. Deposit.ID does.
//
// The same position exists on every ledger, and a start there skips all earlier deposits. So each cursor that a follower
// returns names its Origin, and a follower rejects any other Origin or none. The only exception is the start of the
// ledger, such as the zero Cursor, which skips nothing. The text form is "HEIGHT:INDEX@ORIGIN".
type Cursor struct {
	Height uint64
	// Index starts at 1,000,000,000 within a block if the follower has an AddressSet.
	Index uint64
	// Origin is the ledger's ID, then "/" and the start of the network ID.
	Origin string
}

// originNetworkIDSize is the number of bytes of the network ID in an Origin.
const originNetworkIDSize = 8

// NewCursor returns the start of the block at height, with this ledger as its Origin.
func NewCursor(l *chain.Ledger, height uint64) Cursor {
	if l.Identity().NetworkID.IsZero() {
		return Cursor{Height: height, Origin: computeVersion1Origin(l)}
	}
	return Cursor{Height: height, Origin: formatOrigin(l, l.Identity().NetworkID)}
}

func formatOrigin(l *chain.Ledger, networkID protocol.Hash) string {
	return fmt.Sprintf("%s/%x", l.ID(), networkID[:originNetworkIDSize])
}

// computeVersion1Origin returns the Origin for a network file of release 0.1.0, which has no network ID. It hashes the
// genesis time and the pinned validators instead, which stay in the file when it gains an ID.
func computeVersion1Origin(l *chain.Ledger) string {
	encoded := protocol.AppendUvarint(nil, uint64(l.Schedule().GenesisTime.UnixMilli()))
	return formatOrigin(l, protocol.HashBytes(protocol.AppendValidatorSet(encoded, l.Config().Validators)))
}

func checkCursorOrigin(l *chain.Ledger, cursor Cursor) error {
	bound := NewCursor(l, cursor.Height)
	bound.Index = cursor.Index
	// Release 0.3.0 wrote only the ledger's ID if the network file had no network ID.
	isUnbound := cursor.Origin == "" || cursor.Origin == l.ID()
	switch {
	case cursor == bound || cursor.Origin == computeVersion1Origin(l) || (isUnbound && cursor.Height <= 1 && cursor.Index == 0):
		return nil
	case isUnbound:
		return protocol.Rejectf(protocol.CodeInvalidField, "cursor", cursor.String(),
			"does not name its ledger and network; if it is a position on this one, replace it with %s", bound)
	default:
		return protocol.Rejectf(protocol.CodeInvalidField, "cursor", cursor.String(),
			"belongs to another ledger or network; expected origin %s", bound.Origin)
	}
}

// firstSetIndex exceeds the deposits of any block, so an Index shows how its follower counted. Resuming with
// the other count would repeat or skip deposits.
const firstSetIndex = 1_000_000_000

// ParseCursor parses "HEIGHT:INDEX", or "HEIGHT" for the start of that block. "@ORIGIN" may follow, and
// followers require it.
func ParseCursor(text string) (Cursor, error) {
	position, origin, hasOrigin := strings.Cut(strings.TrimSpace(text), "@")
	heightText, indexText, hasIndex := strings.Cut(position, ":")
	if !hasIndex {
		indexText = "0"
	}
	height, heightErr := strconv.ParseUint(heightText, 10, 64)
	index, indexErr := strconv.ParseUint(indexText, 10, 64)
	if heightErr != nil || indexErr != nil || (hasOrigin && origin == "") {
		return Cursor{}, protocol.Rejectf(protocol.CodeInvalidField, "cursor", text, "expected HEIGHT:INDEX or HEIGHT:INDEX@ORIGIN")
	}
	return Cursor{Height: height, Index: index, Origin: strings.ToLower(origin)}, nil
}

func (c Cursor) String() string {
	if c.Origin == "" {
		return fmt.Sprintf("%d:%d", c.Height, c.Index)
	}
	return fmt.Sprintf("%d:%d@%s", c.Height, c.Index, c.Origin)
}

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCursor(string(text))
	return err
}
