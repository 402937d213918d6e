package submit

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func signWithFee(fee uint64) []byte {
	return signSend(0, func(edited *protocol.Transaction) { edited.Operation.(*protocol.Send).Fee = protocol.NewAmount(fee) })
}

func TestFullGatewayAdmitsAHigherFee(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.quotas.pending.addWeight(clientKey{address: abuserAddress}, pendingCapacity)
		require.ErrorContains(t, n.Submit(walletAddress, [][]byte{signWithFee(1)}).Err, "are waiting")
		require.ErrorContains(t, n.Submit(walletAddress, [][]byte{signWithFee(10), signWithFee(1)}).Err, "are waiting")
		require.Equal(t, []protocol.Code{""}, n.submitForCodes(walletAddress, signWithFee(2)))
	})
}

func TestRefusedSenderCanRaiseItsFee(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.quotas.overloads.addPenalty(senderKey{sender: ledgertest.DeriveAccountKey(0).Address()}, maxPenalty, time.Now())
		require.Equal(t, []protocol.Code{protocol.CodeOverloaded}, n.submitForCodes(walletAddress, signWithFee(1)))
		require.Equal(t, []protocol.Code{""}, n.submitForCodes(walletAddress, signWithFee(2)))
	})
}

func TestCPUShortageRefusesOnlyTheHeaviestSubmitter(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		exchangeAddress := netip.MustParseAddr("192.0.2.3")
		require.NoError(t, n.Submit(abuserAddress, signSends(0, 200)).Wait(t.Context()))
		n.RecordCPUShortage()
		require.ErrorContains(t, n.Submit(abuserAddress, signSends(0, 20)).Err, "heaviest submitters")
		require.NoError(t, n.Submit(exchangeAddress, signSends(1, 50)).Wait(t.Context()))
		require.NoError(t, n.Submit(abuserAddress, signSends(2, 1)).Wait(t.Context()), "a wallet may share the address")
		time.Sleep(shortageHoldDuration)
		require.NoError(t, n.Submit(abuserAddress, signSends(0, 20)).Wait(t.Context()))
	})
}
