package client_test

import (
	"context"
	"net/http"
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

func runNewWallet(ctx context.Context, network *client.Network, key protocol.PrivateKey, options []client.Option) error {
	sdk, err := client.New(network, options...)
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

func useHTTP1(transport http.RoundTripper) http.RoundTripper {
	transport.(*http.Transport).Protocols = nil
	return transport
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
	for _, variant := range []struct {
		name    string
		options []client.Option
	}{
		{"own cache", nil},
		{"shared cache", []client.Option{sharedCache}},
		{"shared cache and HTTP1", []client.Option{sharedCache, client.WithTransportWrapper(useHTTP1)}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			start := getProcessCPUTime(b)
			for b.Loop() {
				var wallets sync.WaitGroup
				for index := range walletCount {
					wallets.Go(func() {
						time.Sleep(time.Duration(index) * time.Millisecond)
						assert.NoError(b, runNewWallet(b.Context(), n.config, n.key, variant.options))
					})
				}
				wallets.Wait()
			}
			b.ReportMetric(float64((getProcessCPUTime(b)-start).Microseconds())/float64(b.N*walletCount), "cpu-µs/wallet")
		})
	}
}
