package command

import (
	"fmt"
	"net"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/proofrelay/proofrelay/internal/bench/deployment"
	"github.com/proofrelay/proofrelay/internal/bench/faultygateway"
	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/internal/cli"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/spf13/cobra"
)

func newFaultyGatewayCommand() *cobra.Command {
	var behavior, networkPath, directory, listenAddress, metricsAddress string
	command := &cobra.Command{
		Use:   deployment.FaultyGatewayCommand + " --behavior NAME --network FILE --dir DIRECTORY --listen ADDRESS --metrics-address ADDRESS",
		Short: "Run one misbehaving gateway for a test network, until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(_ *cobra.Command, _ []string) error {
			port, releasePort, err := devnet.ReservePorts(1)
			if err != nil {
				return err
			}
			defer releasePort()
			upstreamAddress := fmt.Sprint("127.0.0.1:", port)
			registry := telemetry.NewRegistry()
			proxy, err := faultygateway.NewProxy(behavior, upstreamAddress, misbehavior.NewAttemptsCounter(registry).Inc)
			if err != nil {
				return err
			}
			router := http.NewServeMux()
			router.Handle("/", proxy)
			router.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
			server := &http.Server{Handler: router, Protocols: new(http.Protocols)}
			server.Protocols.SetHTTP1(true)
			server.Protocols.SetUnencryptedHTTP2(true)
			defer server.Close()
			for _, address := range []string{listenAddress, metricsAddress} {
				listener, err := net.Listen("tcp", address)
				if err != nil {
					return err
				}
				go func() { _ = server.Serve(listener) }() // It returns when the server closes.
			}
			// The gateway runs in this process, so that every fault applies to it and to the proxy alike.
			arguments := []string{"gateway", "--network", networkPath, "--dir", directory, "--listen", upstreamAddress}
			if exitCode := cli.Run(append(arguments, "--trusted-proxy", "127.0.0.1/32")); exitCode != 0 {
				return fmt.Errorf("the gateway ended with exit code %d", exitCode)
			}
			return nil
		},
	}
	addRequiredFlag(command, &behavior, "behavior", "`NAME`: "+strings.Join(faultygateway.ListBehaviors(), ", "))
	addNetworkFlag(command, &networkPath)
	addRequiredFlag(command, &directory, "dir", "`DIRECTORY` of the gateway's index")
	addRequiredFlag(command, &listenAddress, "listen", "serve the API on `HOST:PORT`")
	addRequiredFlag(command, &metricsAddress, "metrics-address", "serve the count of attempts on `HOST:PORT`")
	return command
}
