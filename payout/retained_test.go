package payout

import (
	"errors"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/payout/store"
)

// stoppedGatewayTransport fails every request to one gateway.
type stoppedGatewayTransport struct {
	http.RoundTripper
	gatewayURL string
}

func (s stoppedGatewayTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if "http://"+request.URL.Host == s.gatewayURL {
		return nil, errors.New("injected outage")
	}
	return s.RoundTripper.RoundTrip(request)
}

// pinLaterSet changes the validator set of Kestrel, and returns a network file that pins the new one. The payer's first
// height follows the change.
func pinLaterSet(t *testing.T, network *devnettest.Network) (*payoutTest, *client.Network) {
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = shortValidity
	config, err := client.LoadNetwork(network.NetworkPath())
	require.NoError(t, err)
	validator := &config.Ledgers[0].Validators[0]
	validator.Power = 2
	for _, arguments := range []string{
		"validator-set propose --ledger kestrel --add " + validator.PublicKey.String() + ":2 --output change.toml",
		"validator-set approve change.toml --key kestrel/validator/0/validator.key --output change.approval",
		"validator-set update change.toml change.approval",
	} {
		command := exec.CommandContext(p.ctx, network.Executable, append(strings.Fields(arguments), "--network", network.NetworkPath())...)
		command.Dir = filepath.Dir(network.NetworkPath())
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	p.waitForNextWindow()
	p.waitForNextWindow()
	tip, err := p.Ledger.GetTip(p.ctx)
	require.NoError(t, err)
	p.FirstHeight = tip.Height()
	return p, config
}

func TestGapBeforeALaterSetIsSearchedOnce(t *testing.T) {
	network := startNetwork(t)
	p, config := pinLaterSet(t, network)
	readRetainedBlocks := func(ledger *client.Ledger) (unread map[string]skippedRange, err error) {
		p.Ledger = ledger
		p.usePayer(func(payer *Payer) {
			err = payer.ReadRetainedBlocks(p.ctx, 1)
			require.NoError(t, p.Store.View(func(tx store.Transaction) (err error) {
				unread, err = skippedRangesTable.Scan(tx, "")
				return err
			}))
		})
		return unread, err
	}
	healthy := openKestrel(t, config, func(transport http.RoundTripper) http.RoundTripper { return transport })
	degraded := openKestrel(t, config, func(transport http.RoundTripper) http.RoundTripper {
		return stoppedGatewayTransport{transport, config.Gateways[0]}
	})

	_, err := readRetainedBlocks(degraded)
	require.ErrorIs(t, err, client.ErrUnavailable, "the first search needs every endpoint")
	_, err = readRetainedBlocks(healthy)
	require.NoError(t, err)
	unread, err := readRetainedBlocks(degraded)
	require.NoError(t, err)
	require.Len(t, unread, 1)

	unread, err = readRetainedBlocks(network.Kestrel)
	require.NoError(t, err)
	require.Empty(t, unread, "the genesis network file verifies the gap")
}
