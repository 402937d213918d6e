package ledger_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// These tests are named after bugs that broke other bridges. Dragonberry and Hyperbridge are in
// package lightclient, and ASA-2025-004 is in package protocol.

func TestBNBChangingAnyProofBitFailsVerification(t *testing.T) {
	f := newFixture(t)
	for _, relay := range f.buildMixedBlock().Relays {
		root := f.Osprey.GetBlock(relay.Message.Height).Trailer.ProtocolRoot
		for bitIndex := range 8 * len(relay.Message.Proof) {
			message := relay.Message
			message.Proof = bytes.Clone(message.Proof)
			message.Proof[bitIndex/8] ^= 1 << (bitIndex % 8)
			corrupted, err := f.Kestrel.Parameters.PrepareEnvelope(message.Encode(), relay.Body)
			require.NoError(t, err)
			require.ErrorIs(t, corrupted.VerifyProof(root), lightclient.ErrInvalidProof, "bit %d of %s", bitIndex, message.Kind)
		}
	}
}

func TestBNBVerifierChoosesKeyAndValue(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		delivered := f.sendBatch(0, 2, 1)
		undelivered := f.sendBatch(0, 1000)
		f.Osprey.CommitRelays(f.fetchDelivery(delivered))
		f.Osprey.CommitEmptyBlocks(1)
		type message = protocol.RelayMessage
		for name, testCase := range map[string]struct {
			host   *ledgertest.Ledger
			valid  *ledger.Relay
			mutate func(*message)
		}{
			"batch under another index":   {f.Osprey, f.fetchDelivery(delivered), func(m *message) { m.Batch.BatchIndex = 1 }},
			"batch in another stream":     {f.Osprey, f.fetchDelivery(delivered), func(m *message) { m.Batch.StreamID += 2 }},
			"batch with another ordering": {f.Osprey, f.fetchDelivery(undelivered), func(m *message) { m.Batch.Ordered = true }},
			"batch with another sequence": {f.Osprey, f.fetchDelivery(undelivered), func(m *message) { m.Batch.FirstSequence++ }},
			"batch with another age":      {f.Osprey, f.fetchDelivery(undelivered), func(m *message) { m.Batch.SourceHeight-- }},
			"higher watermark":            {f.Osprey, f.fetchPruning(), func(m *message) { m.SendState.SettledBelow = 1 }},
			"receipt with a cleared bit":  {f.Kestrel, f.fetchAcknowledgement(delivered), func(m *message) { m.Receipt = protocol.Bitmap{0} }},
			"receipt of another batch":    {f.Kestrel, f.fetchAcknowledgement(delivered), func(m *message) { m.Batch.BatchID = undelivered }},
			"receipt at another height":   {f.Kestrel, f.fetchAcknowledgement(delivered), func(m *message) { m.Height-- }},
			"membership as absence":       {f.Kestrel, f.fetchAcknowledgement(delivered), func(m *message) { m.Kind = protocol.RelayTimeoutBatch }},
			"absence as an empty receipt": {f.Kestrel, f.fetchTimeout(undelivered), func(m *message) { m.Kind = protocol.RelayAcknowledgeBatch }},
			"absence of another batch":    {f.Kestrel, f.fetchTimeout(undelivered), func(m *message) { m.Batch.BatchID = delivered }},
		} {
			t.Run(name, func(t *testing.T) {
				mutated := testCase.valid.Message
				testCase.mutate(&mutated)
				relay, err := testCase.host.Parameters.PrepareEnvelope(mutated.Encode(), testCase.valid.Body)
				if mutated.Batch.Ordered && protocol.IsSharedStream(mutated.Batch.StreamID) {
					require.ErrorIs(t, err, ledger.ErrBodyMismatch)
					return
				}
				require.NoError(t, err)
				requireInvalidBlock(t, testCase.host, lightclient.ErrInvalidProof, relay)
			})
		}
	})
}

func TestNomadUnknownHeightAndZeroRootProveNothing(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		delivery := f.fetchDelivery(f.sendBatch(0, 1000))
		require.ErrorIs(t, delivery.VerifyProof(protocol.Hash{}), lightclient.ErrInvalidProof)
		require.NoError(t, delivery.VerifyProof(f.Kestrel.State().ProtocolRoot()), "a cached verification must not replace a verified height")

		_, err := f.Osprey.State().Execute(&ledger.Block{Relays: []*ledger.Relay{delivery}})
		require.ErrorIs(t, err, counterparty.ErrUnknownHeight)
		requireInvalidBlock(t, f.Kestrel, counterparty.ErrStaleHeight, f.Kestrel.FetchRelay(protocol.RelayKey{Kind: protocol.RelayTimeoutBatch}, 0))

		f.Osprey.CommitRelays(f.Osprey.PrepareHeader(f.Kestrel.ForgeHeader(1, protocol.Trailer{})))
		requireInvalidBlock(t, f.Osprey, lightclient.ErrInvalidProof, delivery)
	})
}

func TestHuckleberryFailedTransactionAndAbandonedProposalEmitNoEvent(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		abandoned := f.buildMixedBlock()
		snapshot := encodeSnapshot(t, f.Kestrel.State())
		require.Greater(t, len(f.Kestrel.State().Propose(abandoned, ledger.ProposalOptions{}).Result.Events), 1)
		require.Equal(t, snapshot, encodeSnapshot(t, f.Kestrel.State()))

		events := f.Kestrel.CommitBlock(&ledger.Block{Bundles: []*ledger.Bundle{buildTransferBundle(f.Kestrel, 0, 1)}}).Events
		require.Len(t, events, 1)
		require.Equal(t, protocol.EventBlockSummary, events[0].Kind)
	})
}

func TestASA2024007RepeatedTimeoutRefundsOnce(t *testing.T) {
	for expectedErr, timeoutHeights := range map[error][]uint64{channel.ErrNotInFlight: {1}, channel.ErrNothingToSettle: {1, 1000}} {
		f := newFixture(t)
		id := f.sendBatch(0, timeoutHeights...)
		f.Osprey.CommitEmptyBlocks(1)
		first := f.fetchTimeout(id)
		f.Osprey.CommitEmptyBlocks(1)
		second := f.fetchTimeout(id)
		requireInvalidBlock(t, f.Kestrel, expectedErr, first, first)
		requireInvalidBlock(t, f.Kestrel, expectedErr, first, second)

		balanceBefore := f.Kestrel.GetBalance(senderAddress, nativeDenom)
		f.Kestrel.CommitProposal(f.Kestrel.BuildRelayBlock(first, first, second), ledger.ProposalOptions{})
		require.Equal(t, balanceBefore+transferAmount+1, f.Kestrel.GetBalance(senderAddress, nativeDenom))
		requireNoEffect(t, f.Kestrel, expectedErr, second)
	}
}
