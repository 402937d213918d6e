package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestCheckRelayKeyComparesClaimedProgress(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		id := f.sendBatch(0, 1, 1000)
		f.Osprey.CommitEmptyBlocks(1)
		state := f.Kestrel.CommitRelays(f.fetchTimeout(id)).State
		for _, testCase := range []struct {
			key      protocol.RelayKey
			progress uint64
			expected error
		}{
			{protocol.RelayKey{Kind: protocol.RelayHeader, Index: 1}, 0, counterparty.ErrKnownHeight},
			{protocol.RelayKey{Kind: protocol.RelayHeader, Index: 2}, 0, nil},
			{protocol.RelayKey{Kind: protocol.RelayEvidence, Index: 1}, 0, nil},
			{protocol.RelayKey{Kind: protocol.RelayReceiveBatch}, 0, nil},
			{protocol.RelayKey{Kind: protocol.RelayTimeoutBatch}, 1, channel.ErrNothingToSettle},
			{protocol.RelayKey{Kind: protocol.RelayAcknowledgeBatch}, 2, nil},
			{protocol.RelayKey{Kind: protocol.RelayAcknowledgeBatch, Index: 1}, 2, channel.ErrNotInFlight},
			{protocol.RelayKey{Kind: protocol.RelayPruneReceipts}, 0, channel.ErrPruned},
			{protocol.RelayKey{Kind: protocol.RelayPruneReceipts}, 1, nil},
		} {
			testCase.key.StreamID = id.StreamID
			require.ErrorIs(t, state.CheckRelayKey(testCase.key, testCase.progress), testCase.expected, "%+v", testCase)
		}
		require.Equal(t, ledger.ReasonMalformed, ledger.GetRelayReason(state.CheckRelayKey(protocol.RelayKey{}, 0)))
	})
}

func TestVerifyHeadersUsesGivenSet(t *testing.T) {
	f := newFixture(t)
	delivery := f.fetchDelivery(f.sendBatch(0, 1000))
	header, err := f.Osprey.Parameters.PrepareHeader(f.Kestrel.GetBlock(1).Header.Encode())
	require.NoError(t, err)
	require.Equal(t, f.Osprey.FetchHeader(1).Envelope, header.Envelope)
	for _, relay := range []*ledger.Relay{header, buildEvidence(f.Osprey)} {
		require.NoError(t, relay.VerifyHeaders(f.Kestrel.State().Validators()))
		require.ErrorIs(t, relay.VerifyHeaders(f.Osprey.State().Validators()), lightclient.ErrUntrustedValidators)
	}
	require.ErrorIs(t, delivery.VerifyHeaders(f.Kestrel.State().Validators()), lightclient.ErrInvalidHeader)
}

func TestHeaderCannotOccupyKeyOfAnotherHeight(t *testing.T) {
	f := newFixture(t)
	f.Kestrel.CommitEmptyBlocks(1)
	message := f.Osprey.FetchHeader(1).Message
	message.Height = 2
	_, err := f.Osprey.Parameters.PrepareRelay(message.Encode(), nil)
	require.ErrorIs(t, err, lightclient.ErrInvalidHeader)
}
