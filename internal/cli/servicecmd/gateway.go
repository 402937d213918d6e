package servicecmd

import (
	"log/slog"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/gateway"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

// NewGatewayCommand returns the command "proofrelay gateway".
func NewGatewayCommand(app *console.Application) *cobra.Command {
	var options gateway.Options
	var trustedProxies []string
	var operatorKeyPath, passphrasePath string
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "gateway --dir DIRECTORY --listen HOST:PORT",
		Short: "Serve wallets and relayers from a verified index of both ledgers",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.TrustedProxies, err = parseTrustedProxies(trustedProxies); err != nil {
				return err
			}
			if options.Network, err = app.LoadNetwork(); err != nil {
				return err
			}
			if operatorKeyPath != "" {
				key, err := keyfile.Read(operatorKeyPath, keyfile.NewPassphraseSource(passphrasePath).Get)
				if err != nil {
					return err
				}
				options.OperatorKey = &key
			}
			options.Logger = telemetry.NewLogger(app.Stderr, logLevel)
			return gateway.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "`DIRECTORY` of the archive and the index; an empty one is filled from the network")
	flags.StringVar(&options.ListenAddress, "listen", "", "serve the API on `HOST:PORT`")
	flags.StringVar(&options.RelayListenAddress, "relay-listen", "", "also serve relayers on `HOST:PORT`, where wallets cannot delay them")
	flags.StringVar(&operatorKeyPath, "operator-key", "", "sign confirmations with the key `FILE` that gateway_keys lists for this operator")
	flags.StringVar(&passphrasePath, "passphrase-file", "", "`FILE` whose first line is the passphrase of --operator-key")
	flags.IntVar(&options.MaxWatches, "max-watches", 0, "refuse new wallets while `COUNT` are waiting (default: 14,000 per core)")
	flags.StringVar(&options.MetricsAddress, "metrics-address", "", "serve metrics and health checks on `HOST:PORT`")
	flags.StringSliceVar(&options.Upstreams, "upstream", nil, "follow the gateway at `URL` instead of the validators; repeatable")
	flags.DurationVar(&options.Retention, "retention", 0, "delete blocks older than `DURATION`, so that this gateway is no archive (default: keep all)")
	flags.StringSliceVar(&trustedProxies, "trusted-proxy", nil, "believe X-Forwarded-For from this IP address or `CIDR`; repeatable")
	flags.StringVar(&options.TLSCertificateFile, "tls-certificate", "", "serve TLS with the PEM certificate chain in `FILE`")
	flags.StringVar(&options.TLSKeyFile, "tls-key", "", "`FILE` with the PEM key of --tls-certificate")
	flags.StringSliceVar(&options.CORSOrigins, "cors-origin", nil, "allow pages of only this `ORIGIN`, such as https://wallet.example; repeatable (default: all)")
	flags.TextVar(&logLevel, "log-level", new(slog.LevelInfo), "`LEVEL`: debug, info, warn or error")
	console.RequireFlags(command, "dir", "listen")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return command
}

func parseTrustedProxies(texts []string) (prefixes []netip.Prefix, err error) {
	for _, text := range texts {
		if address, err := netip.ParseAddr(text); err == nil {
			prefixes = append(prefixes, netip.PrefixFrom(address, address.BitLen()))
		} else if prefix, err := netip.ParsePrefix(text); err == nil {
			prefixes = append(prefixes, prefix)
		} else {
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "trusted-proxy", text, "expected an IP address or a range such as 10.0.0.0/8")
		}
	}
	return prefixes, nil
}
