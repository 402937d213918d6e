package client_test

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type walletVariant struct {
	name    string
	options []client.Option
}

func (v walletVariant) runNewWallet(ctx context.Context, network *client.Network, key protocol.PrivateKey) error {
	sdk, err := client.New(network, v.options...)
	if err != nil {
		return err
	}
	defer sdk.Close()
	source := sdk.Ledgers()[0]
	signed, err := source.SignTransfer(ctx, key, newTransferRequest())
	if err == nil {
		_, err = source.SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateCredited})
	}
	if err == nil {
		_, err = source.Counterparty().GetBalances(ctx, receiver)
	}
	return err
}

// BenchmarkNewWallets reports the client's CPU time per wallet, at 1,000 new wallets a second.
func BenchmarkNewWallets(b *testing.B) {
	const walletCount = 3000
	n := startGatewayNetwork(b, func(options *devnet.Options) {
		options.SetValidatorCount(benchmarkValidatorCount)
		options.Ledgers[0].BlockInterval = time.Second
		options.Ledgers[1].BlockInterval = 2 * time.Second
	})
	sharedCache := client.WithHeaderCache(client.NewHeaderCache())
	for _, variant := range []walletVariant{
		{name: "own cache"},
		{name: "shared cache", options: []client.Option{sharedCache}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			start := getProcessCPUTime(b)
			for b.Loop() {
				var wallets sync.WaitGroup
				for index := range walletCount {
					wallets.Go(func() {
						time.Sleep(time.Duration(index) * time.Millisecond)
						assert.NoError(b, variant.runNewWallet(b.Context(), n.config, n.key))
					})
				}
				wallets.Wait()
			}
			b.ReportMetric(float64((getProcessCPUTime(b)-start).Microseconds())/float64(b.N*walletCount), "cpu-µs/wallet")
		})
	}
}
