package gateway

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestConcurrentWaitsForConsecutiveSequencesExecuteUpToAGap(t *testing.T) {
	const paymentCount, missingSequence = 200, 190
	d := startGatewayDevnet(t, protocol.LatestVersion)
	ctx := newTestContext(t)
	request := client.PaymentRequest{Receiver: protocol.FormatAddress("kestrel", d.alice.Address()), Denom: "uusd", Amount: protocol.NewAmount(1)}
	transactions := make(map[uint64]protocol.SignedTransaction)
	for sequence := range uint64(paymentCount) {
		request.Sequence = &sequence
		signed, err := d.wallet.SignSend(ctx, d.alice, request)
		require.NoError(t, err)
		transactions[sequence] = signed
	}
	delete(transactions, missingSequence)

	var statuses [paymentCount]*client.Status
	var failures [paymentCount]error
	var group sync.WaitGroup
	for sequence := range uint64(paymentCount) {
		if signed := transactions[sequence]; signed != nil {
			group.Go(func() {
				statuses[sequence], failures[sequence] = d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{})
			})
		}
	}
	group.Wait()
	for sequence := range transactions {
		if sequence > missingSequence {
			require.Equal(t, protocol.CodeWrongSequence, protocol.GetRejectionCode(failures[sequence]), "sequence %d", sequence)
			continue
		}
		require.NoError(t, failures[sequence], "sequence %d", sequence)
		require.Equal(t, client.StateExecuted, statuses[sequence].State)
	}
}
