package relayertest

import (
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// DistantHeight is a timeout height that no test reaches.
const DistantHeight = 100_000

// SubmitTransfers adds one transfer of 1 base unit per timeout height to the next block.
func (l *Ledger) SubmitTransfers(channelID uint64, timeoutHeights ...uint64) {
	var operations []protocol.Operation
	for _, timeoutHeight := range timeoutHeights {
		transfer := l.BuildTransfer(1)
		transfer.ChannelID = channelID
		transfer.TimeoutHeight = timeoutHeight
		operations = append(operations, transfer)
	}
	l.SubmitOperations(operations...)
}

// CountCredited returns how many transfers of SubmitTransfers the counterparty has credited.
func (l *Ledger) CountCredited() int {
	voucher := protocol.FormatVoucherDenom(l.ID, l.Parameters.Denoms[0].Name)
	return int(l.Counterparty.GetBalance(l.BuildTransfer(1).Receiver, voucher))
}

// RequireDrained requires that neither ledger has a commitment, a packet or a receipt.
func (n *Network) RequireDrained() {
	n.t.Helper()
	require.Zero(n.t, n.Kestrel.State().Channels().LiveCounts(), "live entries of kestrel")
	require.Zero(n.t, n.Osprey.State().Channels().LiveCounts(), "live entries of osprey")
}

// SetInterceptor applies intercept to the responses of every validator.
func (n *Network) SetInterceptor(intercept Interceptor) {
	for _, validator := range n.validatorsByURL {
		validator.SetInterceptor(intercept)
	}
}
