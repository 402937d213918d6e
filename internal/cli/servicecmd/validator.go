package servicecmd

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/validator"
	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// NewValidatorCommand returns the command "proofrelay validator".
func NewValidatorCommand(app *console.Application) *cobra.Command {
	var configPath string
	var options validator.Options
	command := &cobra.Command{
		Use:   "validator --config FILE",
		Short: "Run one validator until SIGINT or SIGTERM",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := config.LoadValidator(configPath)
			if err != nil {
				return err
			}
			return validator.Run(command.Context(), configuration, options)
		},
	}
	command.PersistentFlags().StringVar(&configPath, "config", "validator.toml", "configuration `FILE`")
	command.Flags().Uint64Var(&options.ResumeSigningHeight, "resume-signing-height", 0,
		"sign at this stalled `HEIGHT` without a usable signing state, at the risk of double-signing there")
	command.Flags().Func("trusted-header", "accept the block `HEIGHT:HASH` and its ancestors without a quorum of peers",
		func(text string) (err error) {
			options.TrustedHeader, err = catchup.ParseHeaderID(text)
			return err
		})
	command.AddCommand(newValidatorInitCommand(app, &configPath))
	return command
}

const validatorInitHelp = `Create the signing state of a validator whose key has never signed on its ledger.

Run it once, as the validator's user, before the first start. Never run it after the loss of a disk,
or from a script that runs at every start: the validator could then sign one height twice. Without a
signing state, a validator follows its peers and votes once their blocks have passed its fence.`

func newValidatorInitCommand(app *console.Application, configPath *string) *cobra.Command {
	return &cobra.Command{
		Use:   "init --config FILE",
		Short: "Create the signing state of a key that has never signed",
		Long:  validatorInitHelp,
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			configuration, err := config.LoadValidator(*configPath)
			if err != nil {
				return err
			}
			if err := signer.Initialize(configuration.DataDirectory); err != nil {
				return err
			}
			return app.PrintReport(console.FilesReport{Files: []string{filepath.Join(configuration.DataDirectory, signer.StateFileName)}})
		},
	}
}
