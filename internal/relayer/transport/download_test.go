package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// buildDelivery returns a valid delivery and the check that nothing else passes verification,
// apart from another fee receiver.
func buildDelivery(t testing.TB) (valid []byte, checkMessage func(t *testing.T, encoded []byte)) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	header := pair.Kestrel.CommitTransactions(pair.Kestrel.SignOperation(0, pair.Kestrel.BuildTransfer(5))).Header
	key := protocol.RelayKey{Kind: protocol.RelayReceiveBatch, StreamID: protocol.FirstSharedStreamID}
	route := pair.Osprey.Parameters.Inbound()
	relay := pair.Osprey.FetchRelay(key, 1)
	valid = (&Message{RelayMessage: relay.Message, Body: relay.Body.Encoded}).Encode()
	_, err := verifyMessage(valid, key, header, route)
	require.NoError(t, err)
	return valid, func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = verifyMessage(encoded, key, header, route) })
		if message, err := verifyMessage(encoded, key, header, route); err == nil {
			message.FeeReceiver = relay.Message.FeeReceiver
			require.Equal(t, valid, message.Encode())
		}
	}
}

func TestEveryFlippedBitOfADownloadIsDetected(t *testing.T) {
	valid, checkMessage := buildDelivery(t)
	for bitIndex := range 8 * len(valid) {
		altered := append([]byte(nil), valid...)
		altered[bitIndex/8] ^= 1 << (bitIndex % 8)
		checkMessage(t, altered)
	}
}

func FuzzVerifyMessage(f *testing.F) {
	valid, checkMessage := buildDelivery(f)
	f.Add(valid)
	f.Add(valid[:len(valid)/2])
	f.Add(protocol.Trailer{}.Encode())
	f.Fuzz(checkMessage)
}
