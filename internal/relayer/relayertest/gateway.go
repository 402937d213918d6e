package relayertest

import (
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/gateway/relayproxy"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer"
)

// AddGateway adds an endpoint for each ledger whose RelayService is the result of newHandler. upstream
// reaches the validators. It returns the options of a relayer that knows only those endpoints.
func (n *Network) AddGateway(newHandler func(relayproxy.Options) http.Handler) relayer.Options {
	const url = "http://gateway.invalid"
	options := n.BuildOptions()
	upstream, err := options.OpenClient()
	require.NoError(n.t, err)
	n.t.Cleanup(upstream.Close)
	router := http.NewServeMux()
	ledgers := []*Ledger{n.Kestrel, n.Osprey}
	for index, ledger := range ledgers {
		other := ledgers[1-index]
		tip := ledger.Validators[ValidatorCount-1].tip
		services := http.NewServeMux()
		service := &ledgerService{ledger: ledger, tip: tip}
		getHeight := func() uint64 { return tip.Latest().Height }
		services.Handle("/", newHandler(relayproxy.Options{
			Ledger: upstream.Ledgers()[index], LedgerService: service, GetHeight: getHeight,
			CounterpartyService: &ledgerService{ledger: other, tip: other.Validators[ValidatorCount-1].tip},
		}))
		services.Handle(proofrelayv1connect.NewLedgerServiceHandler(service))
		router.Handle("/"+ledger.ID+"/", http.StripPrefix("/"+ledger.ID, services))
	}
	n.gateways.Store(url, router)
	options.Network = new(*n.config)
	options.Network.Gateways = []string{url}
	return options
}

// Connection is a transport to a Network that servers can tell from others.
type Connection struct {
	Network *Network
	ID      uint64
	// Latency is added to every request.
	Latency time.Duration
}

// RoundTrip implements http.RoundTripper.
func (c Connection) RoundTrip(request *http.Request) (*http.Response, error) {
	if c.Latency > 0 {
		_ = poll.Sleep(request.Context(), c.Latency) // Network reports a cancellation.
	}
	return c.Network.RoundTrip(request.WithContext(caller.NewContext(request.Context(), caller.Identity{ConnectionID: c.ID})))
}

func (n *Network) findHandler(url string) http.Handler {
	if gateway, found := n.gateways.Load(url); found {
		return gateway.(http.Handler)
	}
	return n.validatorsByURL[url].handler
}
