package multisigcmd

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/keyscmd"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/protocol"
)

const accountFormatVersion = 1

// accountFile describes a k-of-n account. It holds no secret.
type accountFile struct {
	Version int `toml:"version"`
	protocol.MultisigAccount
}

// Validate implements tomlfile.Document. It sorts the keys, so their order does not change the address.
func (f *accountFile) Validate() error {
	if err := tomlfile.CheckVersion(f.Version, accountFormatVersion); err != nil {
		return err
	}
	account, err := protocol.NewMultisigAccount(f.Threshold, f.PublicKeys)
	if err == nil {
		f.MultisigAccount = *account
	}
	return err
}

// LoadMultisigAccount reads and validates the account file at path.
func LoadMultisigAccount(path string) (*protocol.MultisigAccount, error) {
	file := new(accountFile)
	return &file.MultisigAccount, tomlfile.Load(path, file)
}

type accountReport struct {
	*protocol.MultisigAccount
	Addresses keyscmd.AddressesByLedger `json:"addresses"`
}

func (r accountReport) WriteText(output io.Writer) {
	writeMembers(output, r.MultisigAccount)
	r.Addresses.WriteText(output)
}

func writeMembers(output io.Writer, account *protocol.MultisigAccount) {
	fmt.Fprintf(output, "threshold\t%d of %d\n", account.Threshold, len(account.PublicKeys))
	for _, publicKey := range account.PublicKeys {
		fmt.Fprintf(output, "member\t%s\n", publicKey)
	}
}

// sequenceReport holds what an offline build needs from the ledgers.
type sequenceReport struct {
	Sequence          uint64          `json:"sequence"`
	Height            uint64          `json:"height"`
	DestinationHeight uint64          `json:"destination_height"`
	MinimumFees       minimumFeeTable `json:"minimum_fees"`
}

func (r sequenceReport) WriteText(output io.Writer) {
	fmt.Fprintf(output, "--sequence %d --height %d --destination-height %d --minimum-fees %s\n",
		r.Sequence, r.Height, r.DestinationHeight, &r.MinimumFees)
}

// NewMultisigCommand returns the command "proofrelay multisig".
func NewMultisigCommand(app *console.Application) *cobra.Command {
	show := &cobra.Command{
		Use:   "show ACCOUNT",
		Short: "Print an account's members and addresses",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, arguments []string) error { return showMultisigAccount(app, arguments[0]) },
	}
	return console.NewParentCommand("multisig", "Create a k-of-n account, and pay from it in an offline ceremony",
		newMultisigCreateCommand(app), show, newMultisigSequenceCommand(app), newMultisigBuildCommand(app),
		newMultisigInspectCommand(app), newMultisigSignCommand(app), newMultisigCombineCommand(app),
	)
}

func newMultisigCreateCommand(app *console.Application) *cobra.Command {
	var outputPath string
	file := &accountFile{Version: accountFormatVersion}
	command := &cobra.Command{
		Use:   "create {PUBLIC_KEY | KEY_FILE}... --threshold COUNT --output FILE",
		Short: "Write the file of an account that any COUNT of the keys control",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			for _, argument := range arguments {
				publicKey, err := protocol.ParsePublicKey("public_key", argument)
				if _, statErr := os.Stat(argument); err != nil && statErr == nil {
					publicKey, err = keyfile.ReadPublicKey(argument)
				}
				if err != nil {
					return err
				}
				file.PublicKeys = append(file.PublicKeys, publicKey)
			}
			if err := tomlfile.Save(outputPath, file); err != nil {
				return err
			}
			return showMultisigAccount(app, outputPath)
		},
	}
	command.Flags().IntVar(&file.Threshold, "threshold", 0, "`COUNT` of signatures that a transaction needs")
	console.RequireFlags(command, "threshold")
	console.AddOutputFlag(command, &outputPath, "new `FILE` for the account")
	return command
}

func showMultisigAccount(app *console.Application, path string) error {
	account, err := LoadMultisigAccount(path)
	if err != nil {
		return err
	}
	addresses, err := keyscmd.FormatAddresses(app, account.Address())
	if err != nil {
		return err
	}
	return app.PrintReport(accountReport{account, addresses})
}

func addAccountFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "account", "", "`FILE` of the k-of-n account")
	console.RequireFlags(command, "account")
}

func newMultisigSequenceCommand(app *console.Application) *cobra.Command {
	var accountPath string
	const summary = "Print the flags with which build needs no network"
	command := app.NewLedgerCommand("sequence", summary, func(ctx context.Context, ledger *client.Ledger) error {
		account, err := LoadMultisigAccount(accountPath)
		if err != nil {
			return err
		}
		result, err := querySequence(ctx, ledger, account, true)
		if err != nil {
			return err
		}
		if result.MinimumFees, err = queryMinimumFees(ctx, ledger); err != nil {
			return err
		}
		return app.PrintReport(result)
	})
	addAccountFlag(command, &accountPath)
	return command
}

func querySequence(
	ctx context.Context, ledger *client.Ledger, account *protocol.MultisigAccount, isTransfer bool,
) (result sequenceReport, err error) {
	if result.Sequence, err = ledger.GetAccountSequence(ctx, account.Address()); err != nil {
		return result, err
	}
	if result.Height, err = queryHeight(ctx, ledger); err != nil || !isTransfer {
		return result, err
	}
	result.DestinationHeight, err = queryHeight(ctx, ledger.Counterparty())
	return result, err
}

func queryHeight(ctx context.Context, ledger *client.Ledger) (uint64, error) {
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return 0, err
	}
	return tip.Height(), nil
}
