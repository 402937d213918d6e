package command

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/bench/deployment"
	"github.com/proofrelay/proofrelay/internal/bench/faultygateway"
	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/internal/cli"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

const faultyGatewayIdleTimeout = 30 * time.Second

// faultyGatewayFlags are the flags of `proofrelay gateway` that a scenario uses, and the behavior.
type faultyGatewayFlags struct {
	behavior, networkPath, directory            string
	listenAddress, relayAddress, metricsAddress string
	certificatePath, keyPath, operatorKeyPath   string
}

func newFaultyGatewayCommand() *cobra.Command {
	var flags faultyGatewayFlags
	command := &cobra.Command{
		Use:   deployment.FaultyGatewayCommand + " --behavior NAME --network FILE --dir DIRECTORY --listen ADDRESS --metrics-address ADDRESS",
		Short: "Run one misbehaving gateway for a test network, until interrupted",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return flags.runGateway() },
	}
	addRequiredFlag(command, &flags.behavior, "behavior", "`NAME`: "+strings.Join(faultygateway.ListBehaviors(), ", "))
	addNetworkFlag(command, &flags.networkPath)
	addRequiredFlag(command, &flags.directory, "dir", "`DIRECTORY` of the gateway's index")
	addRequiredFlag(command, &flags.listenAddress, "listen", "serve the API on `HOST:PORT`")
	addRequiredFlag(command, &flags.metricsAddress, "metrics-address", "serve the count of attempts on `HOST:PORT`")
	command.Flags().StringVar(&flags.relayAddress, "relay-listen", "", "also serve relayers on `HOST:PORT`")
	command.Flags().StringVar(&flags.certificatePath, "tls-certificate", "", "serve TLS with the PEM certificate chain in `FILE`")
	command.Flags().StringVar(&flags.keyPath, "tls-key", "", "`FILE` with the PEM key of --tls-certificate")
	command.Flags().StringVar(&flags.operatorKeyPath, "operator-key", "", "sign confirmations with the key `FILE`")
	return command
}

// runGateway runs the gateway in this process, so that every fault applies to it and to the proxy alike.
func (f *faultyGatewayFlags) runGateway() error {
	port, releasePort, err := devnet.ReservePorts(1)
	if err != nil {
		return err
	}
	defer releasePort()
	upstreamAddress := fmt.Sprint("127.0.0.1:", port)
	registry := telemetry.NewRegistry()
	proxy, err := faultygateway.NewProxy(f.behavior, upstreamAddress, misbehavior.NewAttemptsCounter(registry).Inc)
	if err != nil {
		return err
	}
	router := http.NewServeMux()
	router.Handle("/", proxy)
	router.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))

	descriptorShares := map[string]float64{f.listenAddress: 0.7, f.relayAddress: 0.1, f.metricsAddress: 0.01}
	delete(descriptorShares, "")
	ended := make(chan error, len(descriptorShares)+1)
	for address, share := range descriptorShares {
		go func() { ended <- f.serveListener(address, share, router) }()
	}
	go func() {
		arguments := []string{"gateway", "--network", f.networkPath, "--dir", f.directory, "--listen", upstreamAddress}
		if f.operatorKeyPath != "" {
			arguments = append(arguments, "--operator-key", f.operatorKeyPath)
		}
		if exitCode := cli.Run(append(arguments, "--trusted-proxy", "127.0.0.1/32")); exitCode != 0 {
			ended <- fmt.Errorf("the gateway ended with exit code %d", exitCode)
			return
		}
		ended <- nil
	}()
	return <-ended
}

// serveListener returns only on failure. The listener ends with the process.
func (f *faultyGatewayFlags) serveListener(address string, descriptorShare float64, handler http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		listener, err = faultygateway.LimitConnections(listener, descriptorShare)
	}
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols), IdleTimeout: faultyGatewayIdleTimeout}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	if f.certificatePath != "" && address != f.metricsAddress {
		return server.ServeTLS(listener, f.certificatePath, f.keyPath)
	}
	return server.Serve(listener)
}
