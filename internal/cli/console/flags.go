package console

import (
	"context"
	"crypto"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// NormalizeName returns a ledger ID or a denom as it is stored: both are always lowercase.
func NormalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// RequireFlags marks the named flags of command as required. It exits if one is undefined.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// AddLedgerFlag adds --ledger, which the shell completes from the network file.
func (app *Application) AddLedgerFlag(command *cobra.Command, ledgerID *string, usage string) {
	command.Flags().StringVar(ledgerID, "ledger", "", usage)
	listID := func(ledger *client.LedgerConfig) []string { return []string{ledger.ID} }
	cobra.CheckErr(command.RegisterFlagCompletionFunc("ledger", app.CompleteFromNetwork(listID)))
}

// CompleteFromNetwork completes a word with the names that listNames finds in each ledger.
func (app *Application) CompleteFromNetwork(listNames func(*client.LedgerConfig) []string) cobra.CompletionFunc {
	return func(*cobra.Command, []string, string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
		if network, err := app.LoadNetwork(); err == nil {
			for index := range network.Ledgers {
				names = append(names, listNames(&network.Ledgers[index])...)
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// NewLedgerCommand returns a command without arguments that acts on the ledger named by --ledger.
func (app *Application) NewLedgerCommand(
	name, summary string, run func(context.Context, *client.Ledger) error,
) *cobra.Command {
	var ledgerID string
	command := &cobra.Command{
		Use:   name + " --ledger ID",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ledger, err := app.OpenLedger(ledgerID)
			if err != nil {
				return err
			}
			return run(command.Context(), ledger)
		},
	}
	app.AddLedgerFlag(command, &ledgerID, "`ID` of the ledger")
	RequireFlags(command, "ledger")
	return command
}

// KeyFlags selects the key that signs.
type KeyFlags struct {
	KeyPath        string
	PassphrasePath string
	// loaded is the result of LoadSigner.
	loaded crypto.Signer
}

// AddFlags also makes command.RunE, which must be set, stop an external signer before it returns.
func (f *KeyFlags) AddFlags(command *cobra.Command) {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		defer f.CloseSigner()
		return run(command, arguments)
	}
	command.Flags().StringVar(&f.KeyPath, "key", "", "key `FILE` or signer file that signs")
	AddPassphraseFlag(command, &f.PassphrasePath)
	RequireFlags(command, "key")
}

// LoadKey reads the private key, and asks for its passphrase if the file is encrypted.
func (f *KeyFlags) LoadKey() (protocol.PrivateKey, error) {
	return keyfile.Read(f.KeyPath, keyfile.NewPassphraseSource(f.PassphrasePath).Get)
}

// LoadSigner is LoadKey for a key file or a signer file.
func (f *KeyFlags) LoadSigner() (_ crypto.Signer, err error) {
	f.loaded, err = keyfile.LoadSigner(f.KeyPath, keyfile.NewPassphraseSource(f.PassphrasePath).Get)
	return f.loaded, err
}

// CloseSigner stops the external signer that LoadSigner started, if there is one.
func (f *KeyFlags) CloseSigner() {
	if closer, isExternal := f.loaded.(io.Closer); isExternal {
		_ = closer.Close()
	}
}

// GetPublicKey returns the key of a result of LoadSigner, which is always an Ed25519 key.
func GetPublicKey(signer crypto.Signer) protocol.PublicKey {
	publicKey, _ := protocol.GetSignerKey(signer)
	return publicKey
}

// AddPassphraseFlag adds --passphrase-file.
func AddPassphraseFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "passphrase-file", "",
		"`FILE` with the key's passphrase (default $"+keyfile.PassphraseVariable+", then a prompt)")
}

// AddOutputFlag adds --output, a path that must not exist yet: a typo must not overwrite a key.
func AddOutputFlag(command *cobra.Command, path *string, usage string) {
	command.Flags().StringVarP(path, "output", "o", "", usage)
	RequireFlags(command, "output")
	command.PreRunE = func(*cobra.Command, []string) error { return CheckAbsent("output", *path) }
}

// CheckAbsent returns an error that names the flag flagName if path exists.
func CheckAbsent(flagName, path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("--%s %s already exists", flagName, path)
	}
	return nil
}

// emptiableFlags lists the flags whose empty value scripts and the systemd units may rely on: none, or the default.
var emptiableFlags = []string{"memo", "symbol", "fee", "fee-denom", "cursor", "metrics-address"}

// RefuseEmptyFlags makes the text flags of command and its subcommands refuse an empty value, such as that of an unset
// shell variable. It would otherwise select a default or another action, or be dropped from a list.
func RefuseEmptyFlags(command *cobra.Command) {
	wrapFlag := func(flag *pflag.Flag) {
		if !strings.HasPrefix(flag.Value.Type(), "string") || slices.Contains(emptiableFlags, flag.Name) {
			return
		}
		flag.Value = nonEmptyValue{flag.Value, flag.Name}
		if flag.DefValue == "[]" {
			flag.DefValue = "" // The form in which the help omits the default of an unknown type.
		}
	}
	command.Flags().VisitAll(wrapFlag)
	command.PersistentFlags().VisitAll(wrapFlag)
	for _, subcommand := range command.Commands() {
		RefuseEmptyFlags(subcommand)
	}
}

type nonEmptyValue struct {
	pflag.Value
	flagName string
}

func (v nonEmptyValue) Set(text string) error {
	if text == "" {
		return fmt.Errorf("--%s is empty", v.flagName)
	}
	return v.Value.Set(text)
}

// NewParentCommand returns a command that only holds subcommands. It is runnable because cobra
// would otherwise answer a mistyped subcommand with exit code 0.
func NewParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}
