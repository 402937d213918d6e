//go:build cgo

// Command proofrelay-pkcs11-signer is an external signer for an Ed25519 key in a PKCS#11 token. It is a separate
// program because loading a vendor's library needs cgo. docs/signers.md describes it.
package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"github.com/proofrelay/proofrelay/externalsigner"
	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
)

func main() {
	if err := runSigner(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "proofrelay-pkcs11-signer:", err)
		os.Exit(1)
	}
}

func runSigner(arguments []string) error {
	var options tokenOptions
	flags := pflag.NewFlagSet("proofrelay-pkcs11-signer", pflag.ExitOnError)
	flags.StringVar(&options.modulePath, "module", "", "`FILE` of the PKCS#11 library")
	flags.StringVar(&options.tokenLabel, "token", "", "`LABEL` of the token")
	flags.StringVar(&options.keyLabel, "label", "", "`LABEL` of the Ed25519 key pair")
	pinPath := flags.String("pin-file", "", "`FILE` whose first line is the user PIN")
	networkID := flags.String("network-id", "", "sign only for the network with this `ID`")
	limits := flags.StringArray("limit", nil, "sign only payments and cancels that spend at most `DENOM=AMOUNT` each, with the fee; repeatable")
	_ = flags.Parse(arguments) // It exits on an error.
	if options.modulePath == "" || options.tokenLabel == "" || options.keyLabel == "" || *pinPath == "" || flags.NArg() > 0 {
		return errors.New("expected --module, --token, --label and --pin-file, and no argument")
	}
	if flags.Changed("network-id") && *networkID == "" {
		return errors.New("--network-id is empty")
	}
	rules, err := parsePolicy(*networkID, *limits)
	if err != nil {
		return err
	}
	pinText, err := textfile.ReadFile(*pinPath)
	if err != nil {
		return fmt.Errorf("--pin-file: %w", err)
	}
	firstLine, _, _ := strings.Cut(string(pinText), "\n")
	options.pin = strings.TrimSuffix(firstLine, "\r")

	key, err := openTokenKey(options)
	if errors.Is(err, errLoginRefused) {
		return externalsigner.ReportPermanentFailure(os.Stdout, err)
	}
	if err != nil {
		return err
	}
	defer key.closeModule()
	return externalsigner.Serve(os.Stdin, os.Stdout, externalsigner.Key{PublicKey: key.publicKey, Check: rules.checkMessage, Sign: key.signBytes})
}
