package ledger_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// The code of release 0.1.0 recorded this file, from random operations and relay messages on its test genesis with
// one validator. It has set changes, a freeze and a recovery, memos with U+0000, and ends with batches in flight.
var releaseBlocksPath = flag.String("release-blocks", "testdata/release-0.1.0-blocks.json.gz", "blocks recorded by release 0.1.0")

// releaseBlock is a block, with its bodies inline, and what release 0.1.0 made of it.
type releaseBlock struct {
	LedgerID string   `json:"ledger_id"`
	Items    [][]byte `json:"items"`
	IsValid  bool     `json:"is_valid"`
	// IsFinal means that the later blocks build on this one.
	IsFinal      bool          `json:"is_final"`
	SnapshotHash protocol.Hash `json:"snapshot_hash"`
	// Snapshot is set for the last block of each ledger.
	Snapshot []byte `json:"snapshot"`
}

// replayRelease requires the release's decision, trailer and snapshot for each block. It calls onBlock after each.
func replayRelease(t *testing.T, pair *ledgertest.Pair, onBlock func()) {
	compressed, err := os.ReadFile(*releaseBlocksPath)
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	var records []releaseBlock
	require.NoError(t, json.NewDecoder(reader).Decode(&records))

	hosts := map[string]*ledgertest.Ledger{pair.Kestrel.ID: pair.Kestrel, pair.Osprey.ID: pair.Osprey}
	for _, host := range hosts {
		host.DeriveValidators(0, 4) // The keys of the later sets.
	}
	for index, record := range records {
		host := hosts[record.LedgerID]
		block, err := prepareBlock(host.Parameters, record.Items)
		require.NoError(t, err)
		block.Proposer = ledgertest.ProposerAddress
		result, err := host.State().Execute(block)
		require.Equal(t, record.IsValid, err == nil, "record %d: %v", index, err)
		if record.IsValid {
			require.Equal(t, record.Items[len(record.Items)-1], result.Trailer.Encode(), "record %d", index)
		}
		if !record.IsFinal {
			_, err = host.State().Execute(host.State().Propose(block, ledger.ProposalOptions{}).Block)
			require.NoError(t, err, "record %d", index)
			continue
		}
		require.Equal(t, record.SnapshotHash, protocol.HashBytes(encodeSnapshot(t, result.State)), "record %d", index)
		if record.Snapshot != nil {
			_, err := ledger.ReadSnapshot(host.Parameters, bytes.NewReader(record.Snapshot), result.Trailer)
			require.NoError(t, err)
		}
		host.CommitBlock(block)
		onBlock()
	}
}

func TestBlocksOfRelease010ReplayExactlyAndThenUpgrade(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version1, ValidatorCount: 1})
	model := newPromiseModel(t, pair)
	model.allowsFreezing = true
	replayRelease(t, pair, model.checkNewBlocks)
	require.NotZero(t, pair.Kestrel.State().Channels().LiveCounts().Packets)
	require.NotZero(t, pair.Osprey.State().Channels().LiveCounts().Receipts)

	for _, host := range model.hosts {
		host.Upgrade()
	}
	model.finishTransfers()
}
