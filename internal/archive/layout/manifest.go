package layout

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// FormatVersion is the version of the directory layout and of its JSON files.
const FormatVersion = 1

// MaxJSONSize bounds a Manifest and a SealIndex.
const MaxJSONSize = 1 << 20

// Manifest describes an archive. A reader uses it only as a hint.
type Manifest struct {
	FormatVersion int           `json:"format_version"`
	NetworkID     protocol.Hash `json:"network_id"`
	LedgerID      string        `json:"ledger_id"`
	// AccumulatorFirstHeight is the height of the accumulator's first leaf, or 0 before protocol version 4.
	AccumulatorFirstHeight uint64 `json:"accumulator_first_height"`
	// DropsSegments means that the node deletes old segments, so no other node may count it as their copy.
	DropsSegments bool    `json:"drops_segments"`
	Blocks        Heights `json:"blocks"`
	Commits       Heights `json:"commits"`
	// BalanceHeights are those of the balance snapshots.
	BalanceHeights []uint64 `json:"balance_heights,omitempty"`
	// CopiedBatchCount is the number of names in CopiedBatchListName.
	CopiedBatchCount int `json:"copied_batch_count,omitempty"`
	// Converting may hold blocks that the node has in the format of an earlier release, and has yet to add to Blocks.
	Converting Heights `json:"converting,omitempty"`
}

// checksumKey starts the last member of an encoded Manifest. Its value is the CRC-32C of the bytes before checksumKey. Every
// format version must keep this member, because a node takes another version without it for damage.
const checksumKey = `,"checksum":`

// Encode returns the content of ManifestName.
func (m *Manifest) Encode() []byte {
	encoded, _ := json.Marshal(m) // Its fields cannot fail to encode.
	return appendManifestChecksum(encoded[:len(encoded)-1])
}

func appendManifestChecksum(members []byte) []byte {
	return fmt.Appendf(slices.Clip(members), "%s%d}\n", checksumKey, crc32.Checksum(members, checksumTable))
}

// DecodeStoredManifest parses a node's own manifest, or returns nil if it is damaged. Release 0.4.0 wrote no checksum. A later
// format yields only its FormatVersion.
func DecodeStoredManifest(encoded []byte) *Manifest {
	members, _, hasChecksum := bytes.Cut(encoded, []byte(checksumKey))
	var version struct {
		FormatVersion int `json:"format_version"`
	}
	if json.Unmarshal(encoded, &version) != nil || hasChecksum && !bytes.Equal(encoded, appendManifestChecksum(members)) {
		return nil
	}
	manifest := &Manifest{FormatVersion: version.FormatVersion}
	if version.FormatVersion != FormatVersion && !hasChecksum || version.FormatVersion == FormatVersion && json.Unmarshal(encoded, manifest) != nil {
		return nil
	}
	return manifest
}

// SealIndex describes the tree of a protocol.HistorySeal.
type SealIndex struct {
	// Blocks are the heights of the leaves.
	Blocks Heights `json:"blocks"`
	// Peaks are as in protocol.BlockAccumulator.
	Peaks []protocol.Hash `json:"peaks"`
}

// FindLeafIndex returns the index of the leaf of height.
func (s *SealIndex) FindLeafIndex(height uint64) (leafIndex uint64, isFound bool) {
	for _, heights := range s.Blocks {
		if heights.Contains(height) {
			return leafIndex + height - heights.First, true
		}
		leafIndex += heights.Last - heights.First + 1
	}
	return 0, false
}

// Heights is a set of heights, whose JSON form is a list of [first, last] pairs.
type Heights eventlog.Ranges

// MarshalJSON implements json.Marshaler.
func (h Heights) MarshalJSON() ([]byte, error) {
	pairs := make([][2]uint64, len(h))
	for index, heights := range h {
		pairs[index] = [2]uint64{heights.First, heights.Last}
	}
	return json.Marshal(pairs)
}

// UnmarshalJSON implements json.Unmarshaler. It checks the invariant of eventlog.Ranges.
func (h *Heights) UnmarshalJSON(encoded []byte) error {
	var pairs [][2]uint64
	if err := json.Unmarshal(encoded, &pairs); err != nil {
		return err
	}
	*h = nil
	minHeight := uint64(1)
	for _, pair := range pairs {
		if pair[0] < minHeight || pair[1] < pair[0] || pair[1] > math.MaxInt64 {
			return fmt.Errorf("heights %d to %d are not an ascending range from height %d or above", pair[0], pair[1], minHeight)
		}
		*h = append(*h, eventlog.HeightRange{First: pair[0], Last: pair[1]})
		minHeight = pair[1] + 2
	}
	return nil
}

// Check fails unless m describes an archive of this format for the ledger identity.
func (m *Manifest) Check(identity protocol.LedgerIdentity) error {
	switch {
	case m.FormatVersion != FormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", m.FormatVersion, FormatVersion)
	case m.NetworkID != identity.NetworkID || m.LedgerID != identity.LedgerID:
		return fmt.Errorf("the archive holds ledger %.64q of network %s, expected ledger %q of network %s",
			m.LedgerID, m.NetworkID, identity.LedgerID, identity.NetworkID)
	}
	return nil
}
