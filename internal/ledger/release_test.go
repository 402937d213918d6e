package ledger_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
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

// releaseBlock is a block, with its bodies inline, and what a release made of it.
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
func replayRelease(t *testing.T, path string, pair *ledgertest.Pair, onBlock func()) {
	compressed, err := os.ReadFile(path)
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
	replayRelease(t, *releaseBlocksPath, pair, model.checkNewBlocks)
	require.NotZero(t, pair.Kestrel.State().Channels().LiveCounts().Packets)
	require.NotZero(t, pair.Osprey.State().Channels().LiveCounts().Receipts)

	for _, host := range model.hosts {
		host.Upgrade()
	}
	model.finishTransfers()
}

// The code of release 0.3.0 recorded these files, from histories of the property test with one validator. They have
// pauses, listings, flow limits and recoveries, and the first also has the upgrade to version 3. Beside each block is a
// neighboring one with its outcome on the same parent. The last block of each ledger delivers and refunds packets, and
// directly precedes version 4, so validators of that release execute it too.
func TestBlocksOfRelease030ReplayExactlyAndThenUpgrade(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version2, protocol.Version3} {
		pair := ledgertest.NewPair(t, ledgertest.Options{Version: version, ValidatorCount: 1})
		replayRelease(t, fmt.Sprintf("testdata/release-0.3.0-version%d-blocks.json.gz", version), pair, func() {})
		for _, host := range []*ledgertest.Ledger{pair.Kestrel, pair.Osprey} {
			require.Equal(t, host.Height()+1, host.State().ActivationHeight())
			require.Equal(t, protocol.Version4, host.State().Version())
			before := host.GetBlock(host.Height())
			host.CommitEmptyBlocks(1)
			after := host.GetBlock(host.Height())
			require.Equal(t, before.Trailer.ActivationHeight, after.Trailer.ActivationHeight)
			require.Equal(t, before.Trailer.BalancesRoot, after.Trailer.BalancesRoot)
			for _, key := range [][]byte{protocol.BuildParametersKey(), protocol.BuildInboundHistoryKey()} {
				require.Equal(t, getEntry(before, key), getEntry(after, key), "the activation changes key %x", key)
			}
		}
		pair.RelayUntilIdle()
	}
}
