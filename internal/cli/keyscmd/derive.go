package keyscmd

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxDerivedCount bounds the memory of one run of keys list.
const maxDerivedCount = 1_000_000

// derivationFlags selects a SLIP-10 master seed and a path below it.
type derivationFlags struct {
	seedPath string
	path     string
}

func (f *derivationFlags) addFlags(command *cobra.Command, pathUsage string) {
	command.Flags().StringVar(&f.seedPath, "seed", "",
		"key `FILE` whose seed is the master seed, or - for 32 to 128 hexadecimal digits on standard input")
	command.Flags().StringVar(&f.path, "path", "", pathUsage)
	console.RequireFlags(command, "seed", "path")
}

func (f *derivationFlags) loadSeed(passphrasePath string) ([]byte, error) {
	if f.seedPath != "-" {
		key, err := (&console.KeyFlags{KeyPath: f.seedPath, PassphrasePath: passphrasePath}).LoadKey()
		if err != nil {
			return nil, err
		}
		seed := key.Seed()
		return seed[:], nil
	}
	text, err := readSecretInput()
	if err != nil {
		return nil, err
	}
	seed, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil {
		return nil, errors.New("seed is not an even number of hexadecimal digits")
	}
	return seed, nil
}

func newKeyDeriveCommand(app *console.Application) *cobra.Command {
	var options derivationFlags
	command := newKeyWriteCommand(app, "derive FILE --seed FILE --path PATH",
		"Store the key at a SLIP-10 path below one seed",
		func(passphrasePath string) (key protocol.PrivateKey, mnemonic string, err error) {
			seed, err := options.loadSeed(passphrasePath)
			if err == nil {
				key, err = client.DeriveKey(seed, options.path)
			}
			return key, "", err
		})
	options.addFlags(command, "`PATH` of hardened indexes, such as m/0'/17'")
	return command
}

type derivedAddress struct {
	Path    string `json:"path"`
	Address string `json:"address"`
}

// derivedAddressesReport is, as text, a file for --addresses.
type derivedAddressesReport struct {
	Addresses []derivedAddress `json:"addresses"`
}

func (r derivedAddressesReport) WriteText(output io.Writer) {
	fmt.Fprintln(output, "path,address")
	for _, derived := range r.Addresses {
		fmt.Fprintf(output, "%s,%s\n", derived.Path, derived.Address)
	}
}

func newKeyListCommand(app *console.Application) *cobra.Command {
	var options derivationFlags
	var ledgerID, passphrasePath string
	var firstIndex, count uint32
	command := &cobra.Command{
		Use:   "list --seed FILE --path PATH --count COUNT --ledger ID",
		Short: "Print the addresses of consecutive derived keys, as CSV",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if count > maxDerivedCount {
				return console.NewUsageError("--count is %d, expected at most %d; continue with --start", count, maxDerivedCount)
			}
			ledgerID = console.NormalizeName(ledgerID)
			seed, err := options.loadSeed(passphrasePath)
			if err = errors.Join(err, protocol.ValidateLedgerID(ledgerID)); err != nil {
				return err
			}
			addresses := make([]derivedAddress, count)
			failures := make([]error, count)
			parallel.ForEach(len(addresses), func(index int) {
				path := fmt.Sprintf("%s/%d'", options.path, int(firstIndex)+index)
				key, err := client.DeriveKey(seed, path)
				if failures[index] = err; err == nil {
					addresses[index] = derivedAddress{Path: path, Address: protocol.FormatAddress(ledgerID, key.Address())}
				}
			})
			if err := cmp.Or(failures...); err != nil {
				return err
			}
			return app.PrintReport(derivedAddressesReport{addresses})
		},
	}
	options.addFlags(command, "`PATH` of the keys' parent, such as m/0'")
	console.AddPassphraseFlag(command, &passphrasePath)
	app.AddLedgerFlag(command, &ledgerID, "`ID` of the ledger")
	command.Flags().Uint32Var(&firstIndex, "start", 0, "first `INDEX` below PATH")
	command.Flags().Uint32Var(&count, "count", 1, "`COUNT` of addresses")
	console.RequireFlags(command, "ledger")
	return command
}
