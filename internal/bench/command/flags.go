package command

import (
	"errors"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage)
	console.RequireFlags(command, name)
}

func addScenarioFlag(command *cobra.Command, path *string) {
	addRequiredFlag(command, path, "scenario", "scenario `FILE`")
}

func addNetworkFlag(command *cobra.Command, path *string) {
	addRequiredFlag(command, path, "network", "network.toml `FILE` of the running network")
}

func addReportFlag(command *cobra.Command, path *string) {
	addRequiredFlag(command, path, "report", "write the JSON report to `FILE`")
}

func addFeeFlag(command *cobra.Command, fee *protocol.Amount) {
	command.Flags().TextVar(fee, "fee", protocol.NewAmount(devnet.DefaultMinimumFee), "`AMOUNT` of the minimum fee, which an ordinary transfer pays, in base units")
}

func addTimeFlag(command *cobra.Command, instant *time.Time, name, usage string) {
	command.Flags().Func(name, usage+", in Unix seconds or RFC 3339", func(text string) (err error) {
		if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
			*instant = time.Unix(seconds, 0)
			return nil
		}
		if *instant, err = time.Parse(time.RFC3339, text); err != nil {
			return errors.New("expected Unix seconds or an RFC 3339 time")
		}
		return nil
	})
}

func addPreviousBinaryFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "previous-binary", "", "proofrelay `FILE` of release 0.3.0, which processes run until their upgrade fault")
}
