package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// BenchmarkPayAll pays 100,000 transfers through gateways, finds them from a new client, and repeats the whole list.
func BenchmarkPayAll(b *testing.B) {
	const paymentCount = 100_000
	n := startGatewayNetwork(b, func(options *devnet.Options) {
		options.Ledgers[0].BlockInterval, options.Ledgers[1].BlockInterval = 2*time.Second, 2*time.Second
	})
	seconds := make(map[string]float64)
	measure := func(unit string, run func(ledger *client.Ledger)) {
		opened, err := client.New(n.config)
		require.NoError(b, err)
		defer opened.Close()
		start := time.Now()
		run(opened.Ledgers()[0])
		seconds[unit] += time.Since(start).Seconds()
	}
	for iteration := 0; b.Loop(); iteration++ {
		requests := make([]client.TransferRequest, paymentCount)
		ids := make([]protocol.PaymentID, paymentCount)
		for index := range requests {
			requests[index] = newTransferRequest()
			requests[index].ID = fmt.Sprint(iteration, "/", index)
			ids[index] = protocol.DerivePaymentID(requests[index].ID)
		}
		payAll := func(ledger *client.Ledger) {
			results, err := ledger.PayAll(b.Context(), n.key.Signer(), requests, client.PayAllOptions{Until: client.StateCredited})
			require.NoError(b, err)
			for _, result := range results {
				require.NoError(b, result.Err)
			}
		}
		findAll := func(ledger *client.Ledger) {
			_, err := ledger.FindPayments(b.Context(), n.key.Address(), ids)
			require.NoError(b, err)
		}
		measure("find-unused-s", findAll)
		measure("pay-s", payAll)
		measure("find-used-s", findAll)
		measure("repeat-s", payAll)
	}
	for unit, total := range seconds {
		b.ReportMetric(total/float64(b.N), unit)
	}
	balances, err := n.Osprey.GetBalances(b.Context(), receiver)
	require.NoError(b, err)
	require.Equal(b, protocol.NewAmount(uint64(7*paymentCount*b.N)), balances.GetAmount("kestrel/uusd"))
}
