package cli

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

// normalizeName returns a ledger ID or a denom as it is stored: both are always lowercase.
func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// RequireFlags marks the named flags of command as required. It exits if one is undefined.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func (a *application) addLedgerFlag(command *cobra.Command, ledgerID *string, usage string) {
	command.Flags().StringVar(ledgerID, "ledger", "", usage)
	listID := func(ledger *client.LedgerConfig) []string { return []string{ledger.ID} }
	cobra.CheckErr(command.RegisterFlagCompletionFunc("ledger", a.completeFromNetwork(listID)))
}

// completeFromNetwork completes a word with the names that listNames finds in each ledger.
func (a *application) completeFromNetwork(listNames func(*client.LedgerConfig) []string) cobra.CompletionFunc {
	return func(*cobra.Command, []string, string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
		if network, err := a.loadNetwork(); err == nil {
			for index := range network.Ledgers {
				names = append(names, listNames(&network.Ledgers[index])...)
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// newLedgerCommand returns a command without arguments that acts on the ledger named by --ledger.
func (a *application) newLedgerCommand(
	name, summary string, run func(context.Context, *client.Ledger) error,
) *cobra.Command {
	var ledgerID string
	command := &cobra.Command{
		Use:   name + " --ledger ID",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ledger, err := a.openLedger(ledgerID)
			if err != nil {
				return err
			}
			return run(command.Context(), ledger)
		},
	}
	a.addLedgerFlag(command, &ledgerID, "`ID` of the ledger")
	RequireFlags(command, "ledger")
	return command
}

// keyFlags selects the key that signs.
type keyFlags struct {
	keyPath        string
	passphrasePath string
	// loaded is the result of loadSigner.
	loaded crypto.Signer
}

// addFlags also makes command.RunE, which must be set, stop an external signer before it returns.
func (f *keyFlags) addFlags(command *cobra.Command) {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		defer f.closeSigner()
		return run(command, arguments)
	}
	command.Flags().StringVar(&f.keyPath, "key", "", "key `FILE` or signer file that signs")
	addPassphraseFlag(command, &f.passphrasePath)
	RequireFlags(command, "key")
}

func (f *keyFlags) loadKey() (protocol.PrivateKey, error) {
	return keyfile.Read(f.keyPath, keyfile.NewPassphraseSource(f.passphrasePath).Get)
}

// loadSigner is loadKey for a key file or a signer file.
func (f *keyFlags) loadSigner() (_ crypto.Signer, err error) {
	f.loaded, err = keyfile.LoadSigner(f.keyPath, keyfile.NewPassphraseSource(f.passphrasePath).Get)
	return f.loaded, err
}

func (f *keyFlags) closeSigner() {
	if closer, isExternal := f.loaded.(io.Closer); isExternal {
		_ = closer.Close()
	}
}

// getPublicKey returns the key of a result of loadSigner, which is always an Ed25519 key.
func getPublicKey(signer crypto.Signer) protocol.PublicKey {
	publicKey, _ := protocol.GetSignerKey(signer)
	return publicKey
}

func addPassphraseFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "passphrase-file", "",
		"`FILE` with the key's passphrase (default $"+keyfile.PassphraseVariable+", then a prompt)")
}

// addOutputFlag adds --output, a path that must not exist yet: a typo must not overwrite a key.
func addOutputFlag(command *cobra.Command, path *string, usage string) {
	command.Flags().StringVarP(path, "output", "o", "", usage)
	RequireFlags(command, "output")
	command.PreRunE = func(*cobra.Command, []string) error { return checkAbsent("output", *path) }
}

func checkAbsent(flagName, path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("--%s %s already exists", flagName, path)
	}
	return nil
}

// emptiableFlags lists the flags whose empty value scripts and the systemd units may rely on: none, or the default.
var emptiableFlags = []string{"memo", "symbol", "fee", "fee-denom", "cursor", "metrics-address"}

// refuseEmptyFlags makes the text flags of command and its subcommands refuse an empty value, such as that of an unset
// shell variable. It would otherwise select a default or another action, or be dropped from a list.
func refuseEmptyFlags(command *cobra.Command) {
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
		refuseEmptyFlags(subcommand)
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
