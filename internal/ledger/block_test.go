package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// prepareBlock does what a validator does with consensus transactions whose bodies are inline.
func prepareBlock(parameters *ledger.Parameters, encodedItems [][]byte) (*ledger.Block, error) {
	items, err := ledger.DecodeItems(encodedItems)
	if err != nil {
		return nil, err
	}
	block := &ledger.Block{Relays: make([]*ledger.Relay, len(items.Relays)), Bundles: make([]*ledger.Bundle, len(items.Bundles))}
	for index, item := range items.Relays {
		if block.Relays[index], err = parameters.PrepareRelay(item.Envelope, item.Body); err != nil {
			return nil, err
		}
	}
	for index, item := range items.Bundles {
		if block.Bundles[index], err = parameters.PrepareBundle(item.Body); err != nil {
			return nil, err
		}
	}
	return block, nil
}

// buildMixedBlock returns Kestrel's next block, with an item in every lane.
func (f fixture) buildMixedBlock() *ledger.Block {
	f.Osprey.CommitTransactions(f.Osprey.SignOperation(0, f.Osprey.BuildTransfer(5)))
	f.Kestrel.CommitRelays(f.Kestrel.ListPendingRelays()...)
	f.sendBatch(0, 1000, 2)
	f.sendBatch(f.openOrderedChannel(false), 1000, 2)
	f.Osprey.CommitRelays(f.Osprey.ListPendingRelays()...)
	f.sendBatch(0, 2, 1000)
	f.Osprey.CommitTransactions(f.Osprey.SignOperation(0, f.Osprey.BuildTransfer(6)))

	block := f.Kestrel.BuildRelayBlock(f.Kestrel.ListPendingRelays()...)
	block.Bundles = append(block.Bundles, f.Kestrel.BuildBundle(
		f.Kestrel.SignOperation(0, f.Kestrel.BuildTransfer(7)),
		f.Kestrel.SignOperation(1, &protocol.Send{Payment: f.Kestrel.BuildTransfer(8).Payment}),
		f.Kestrel.SignOperation(2, buildOpenChannel(f.Kestrel)),
	))
	return block
}

func TestEncodedBlockExecutesToSameTrailer(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		block := f.buildMixedBlock()
		result, err := f.Kestrel.State().Execute(block)
		require.NoError(t, err)

		decoded, err := prepareBlock(f.Kestrel.Parameters, ledgertest.EncodeInlineItems(block, result.Trailer))
		require.NoError(t, err)
		decoded.Proposer = block.Proposer
		require.Equal(t, result.Trailer, f.Kestrel.CommitBlock(decoded).Trailer)

		compact, err := ledger.DecodeItems(block.EncodeItems(result.Trailer))
		require.NoError(t, err)
		require.Equal(t, result.Trailer, compact.Trailer)
		require.Equal(t, protocol.NewBodyReference(block.Bundles[0].Body), compact.Bundles[0].Reference)
	})
}

func TestDecodeItemsRejectsInvalidLayout(t *testing.T) {
	items := newFixture(t).buildMixedBlock().EncodeItems(protocol.Trailer{})
	relay := items[0]
	bundle := items[len(items)-2]
	trailer := items[len(items)-1]
	for expectedError, encodedItems := range map[string][][]byte{
		"block has no trailer":             nil,
		"item 1 must be the trailer":       {trailer, bundle},
		"a trailer must be the last item":  {trailer, trailer},
		"a relay message follows a bundle": {bundle, relay, trailer},
		"item 0: kind":                     {{}, trailer},
		"32768 bundles":                    append(slices.Repeat([][]byte{bundle}, ledger.MaxBlockBundles+1), trailer),
	} {
		_, err := ledger.DecodeItems(encodedItems)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestSwappingAnyTwoRelayMessagesInvalidatesBlock(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		block := f.buildMixedBlock()
		require.Len(t, block.Relays, 6)
		for index := 1; index < len(block.Relays); index++ {
			relays := slices.Clone(block.Relays)
			relays[index-1], relays[index] = relays[index], relays[index-1]
			_, err := f.Kestrel.State().Execute(&ledger.Block{Relays: relays})
			require.ErrorContains(t, err, "out of order")
		}
	})
}

func TestOverfullLaneInvalidatesBlock(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		bundle := f.Kestrel.BuildBundle(slices.Repeat([]protocol.SignedTransaction{f.Kestrel.SignOperation(0, f.Kestrel.BuildTransfer(1))}, 1000)...)
		_, err := f.Kestrel.State().Execute(&ledger.Block{Bundles: slices.Repeat([]*ledger.Bundle{bundle}, ledger.MaxBlockTransactions/1000+1)})
		require.ErrorContains(t, err, "exceeds the transaction lane's limits")

		f.Osprey.CommitEmptyBlocks(ledger.MaxBlockHeaders + 1)
		_, err = f.Kestrel.State().Execute(&ledger.Block{Relays: fetchAllHeaders(f.Kestrel)})
		require.ErrorContains(t, err, "exceeds the header lane's limits")
	})
}

func TestDeliveryNeedsWholeBatch(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		delivery := f.fetchDelivery(f.sendBatch(0, 1000, 1001))
		body := delivery.Body.Encoded
		first := body[:len(body)/2]
		second := body[len(body)/2:]
		for name, testCase := range map[string]struct {
			body           []byte
			expectedReason ledger.RelayReason
		}{
			"dropped packet":   {first, "body_mismatch"},
			"repeated packet":  {slices.Concat(first, first), "body_mismatch"},
			"swapped packets":  {slices.Concat(second, first), "body_mismatch"},
			"appended packet":  {slices.Concat(body, second), "body_mismatch"},
			"truncated packet": {body[:len(body)-1], "malformed"},
			"too many packets": {slices.Repeat(first, protocol.MaxBatchPackets+1), "malformed"},
			"no body":          {nil, "malformed"},
		} {
			_, err := f.Osprey.Parameters.PrepareRelay(delivery.Envelope, testCase.body)
			require.True(t, err != nil && ledger.GetRelayReason(err).IsInvalid(), name)
			require.Equal(t, testCase.expectedReason, ledger.GetRelayReason(err), name)
		}
	})
}
