package client_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestLongestTimeoutIsAccepted(t *testing.T) {
	n := startNetwork(t)
	n.Osprey.CommitEmptyBlocks(3)
	n.publishFirstBlocks()
	request := newTransferRequest()
	request.Timeout = protocol.MaxTimeout
	signed, err := n.kestrel.sdk.SignTransfer(n.ctx, senderKey, request)
	require.NoError(t, err)
	require.Empty(t, n.Kestrel.CommitTransactions(signed).Skipped)

	request.Timeout += time.Second
	_, err = n.kestrel.sdk.SignTransfer(n.ctx, senderKey, request)
	require.Equal(t, protocol.CodeInvalidField, protocol.GetRejectionCode(err))
}

func TestTimeoutOmitsTheSkippedSlotsOfAnUnreachableDestination(t *testing.T) {
	n := startNetwork(t)
	// Block h has the time of second h, so Kestrel verifies Osprey's block 1 at the start of Osprey's slot 10.
	const skippedSlotCount = 9
	n.Osprey.CommitEmptyBlocks(1)
	n.Kestrel.CommitEmptyBlocks(119)
	n.Kestrel.CommitLatestHeader()
	n.Kestrel.CommitEmptyBlocks(50)
	n.publishBlocks()
	injectFault(n.osprey.validators, failWithCode(connect.CodeUnavailable))
	schedule := n.osprey.sdk.Schedule()
	getExpectedHeight := func() uint64 {
		return schedule.GetSlot(time.Now()) - skippedSlotCount + 1 + schedule.CountBlocks(client.DefaultTimeout)
	}

	minHeight := getExpectedHeight()
	_, transfer := signDefaultTransfer(n)
	require.GreaterOrEqual(t, transfer.TimeoutHeight, minHeight)
	require.LessOrEqual(t, transfer.TimeoutHeight, getExpectedHeight())
}

func TestTimeoutInAnOutageIgnoresAClockThatIsBehind(t *testing.T) {
	t.Parallel()
	n := startNetworkWith(t, ledgertest.Options{GenesisDelay: ledgertest.FutureGenesisDelay})
	// Kestrel verifies Osprey's block 1 in Osprey's slot 10, and has its tip in slot 14.
	n.Osprey.CommitEmptyBlocks(1)
	n.Kestrel.CommitEmptyBlocks(119)
	n.Kestrel.CommitLatestHeader()
	n.Kestrel.CommitEmptyBlocks(50)
	n.publishBlocks()
	injectFault(n.osprey.validators, failWithCode(connect.CodeUnavailable))

	_, transfer := signDefaultTransfer(n)
	require.Equal(t, 5+1+n.osprey.sdk.Schedule().CountBlocks(client.DefaultTimeout), transfer.TimeoutHeight)
}
