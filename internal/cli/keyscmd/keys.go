package keyscmd

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/externalsigner"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxSecretInputSize bounds a seed or a mnemonic on standard input, including UTF-16, numbering and whitespace.
const maxSecretInputSize = 16 << 10

// AddressesByLedger holds the text forms of one address.
type AddressesByLedger map[string]string

// WriteText implements console.Report.
func (m AddressesByLedger) WriteText(output io.Writer) {
	for _, ledgerID := range slices.Sorted(maps.Keys(m)) {
		fmt.Fprintf(output, "%s\t%s\n", ledgerID, m[ledgerID])
	}
}

type keyReport struct {
	PublicKey protocol.PublicKey `json:"public_key"`
	Addresses AddressesByLedger  `json:"addresses"`
	// Mnemonic is set only by keys new --mnemonic.
	Mnemonic string `json:"mnemonic,omitempty"`
}

func (r keyReport) WriteText(output io.Writer) {
	fmt.Fprintf(output, "public key\t%s\n", r.PublicKey)
	r.Addresses.WriteText(output)
	if r.Mnemonic != "" {
		writeMnemonic(output, r.Mnemonic)
	}
}

type addressReport struct {
	Address string `json:"address"`
}

func (r addressReport) WriteText(output io.Writer) { fmt.Fprintln(output, r.Address) }

// NewKeysCommand returns the command "proofrelay keys".
func NewKeysCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("keys", "Create and inspect account and validator keys",
		newKeyGenerateCommand(app),
		newKeyRestoreCommand(app),
		newKeyWriteCommand(app, "import FILE", "Store the Ed25519 seed, 64 hexadecimal digits, from standard input",
			readSeedInput),
		&cobra.Command{
			Use:   "show FILE",
			Short: "Print a key's public key and addresses",
			Args:  cobra.ExactArgs(1),
			RunE:  func(_ *cobra.Command, arguments []string) error { return showKey(app, arguments[0], "") },
		},
		newKeyExternalCommand(app),
		newKeyAddressCommand(app),
		newKeyDeriveCommand(app),
		newKeyListCommand(app),
	)
}

// keySource returns the key to store, and the mnemonic to print, if any. It receives the value of --passphrase-file.
type keySource func(passphrasePath string) (key protocol.PrivateKey, mnemonic string, err error)

func newKeyWriteCommand(app *console.Application, usage, summary string, getKey keySource) *cobra.Command {
	var passphrasePath string
	var unencrypted bool
	command := &cobra.Command{
		Use:   usage,
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			key, mnemonic, err := getKey(passphrasePath)
			if err != nil {
				return err
			}
			var passphrase string
			if !unencrypted {
				if passphrase, err = keyfile.NewPassphraseSource(passphrasePath).GetNew(); err != nil {
					return err
				}
			}
			if err := keyfile.Write(arguments[0], key, passphrase); err != nil {
				return err
			}
			return showKey(app, arguments[0], mnemonic)
		},
	}
	console.AddPassphraseFlag(command, &passphrasePath)
	command.Flags().BoolVar(&unencrypted, "unencrypted", false, "store the key without a passphrase")
	command.MarkFlagsMutuallyExclusive("unencrypted", "passphrase-file")
	return command
}

func newKeyExternalCommand(app *console.Application) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:     "external FILE -- PROGRAM [ARGUMENT...]",
		Short:   "Write a signer file, with which --key signs through another program",
		Example: "  proofrelay keys external hot.signer -- proofrelay-pkcs11-signer --module LIBRARY --token exchange --label hot --pin-file pin",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := keyfile.WriteSigner(command.Context(), arguments[0], arguments[1:], timeout); err != nil {
				return err
			}
			return showKey(app, arguments[0], "")
		},
	}
	command.Flags().DurationVar(&timeout, "timeout", externalsigner.DefaultTimeout, "time that PROGRAM has to start, and to answer each request")
	return command
}

func newKeyAddressCommand(app *console.Application) *cobra.Command {
	var ledgerID string
	command := &cobra.Command{
		Use:   "address FILE --ledger ID",
		Short: "Print only a key's address on one ledger",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			ledgerID = console.NormalizeName(ledgerID)
			publicKey, err := keyfile.ReadPublicKey(arguments[0])
			if err = errors.Join(err, protocol.ValidateLedgerID(ledgerID)); err != nil {
				return err
			}
			return app.PrintReport(addressReport{protocol.FormatAddress(ledgerID, publicKey.Address())})
		},
	}
	app.AddLedgerFlag(command, &ledgerID, "`ID` of the ledger")
	console.RequireFlags(command, "ledger")
	return command
}

func readSecretInput() ([]byte, error) {
	text, err := io.ReadAll(textfile.NewReader(io.LimitReader(os.Stdin, maxSecretInputSize)))
	if err != nil {
		return nil, fmt.Errorf("read standard input: %w", err)
	}
	return text, nil
}

func readSeedInput(string) (key protocol.PrivateKey, mnemonic string, err error) {
	text, err := readSecretInput()
	if err == nil {
		key, err = keyfile.ParseSeed(text)
	}
	return key, "", err
}

func showKey(app *console.Application, path, mnemonic string) error {
	publicKey, err := keyfile.ReadPublicKey(path)
	if err != nil {
		return err
	}
	addresses, err := FormatAddresses(app, publicKey.Address())
	if err != nil {
		return err
	}
	return app.PrintReport(keyReport{PublicKey: publicKey, Addresses: addresses, Mnemonic: mnemonic})
}

// FormatAddresses returns the text form of address on each ledger.
func FormatAddresses(app *console.Application, address protocol.Address) (AddressesByLedger, error) {
	ledgerIDs, err := listLedgerIDs(app)
	addresses := AddressesByLedger{}
	for _, ledgerID := range ledgerIDs {
		addresses[ledgerID] = protocol.FormatAddress(ledgerID, address)
	}
	return addresses, err
}

// listLedgerIDs returns the default IDs if there is no network file, because keys precede a genesis.
func listLedgerIDs(app *console.Application) ([]string, error) {
	network, err := app.LoadNetwork()
	if errors.Is(err, fs.ErrNotExist) {
		defaults := devnet.NewOptions("").Ledgers
		return []string{defaults[0].ID, defaults[1].ID}, nil
	}
	if err != nil {
		return nil, err
	}
	return []string{network.Ledgers[0].ID, network.Ledgers[1].ID}, nil
}
