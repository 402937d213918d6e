package cli

import (
	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/validator"
	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/config"
)

func newValidatorCommand() *cobra.Command {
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
	command.Flags().StringVar(&configPath, "config", "validator.toml", "configuration `FILE`")
	command.Flags().Uint64Var(&options.ResumeSigningHeight, "resume-signing-height", 0,
		"sign at this stalled `HEIGHT` without a usable signing state, at the risk of double-signing there")
	command.Flags().Func("trusted-header", "accept the block `HEIGHT:HASH` and its ancestors without a quorum of peers",
		func(text string) (err error) {
			options.TrustedHeader, err = catchup.ParseHeaderID(text)
			return err
		})
	return command
}
