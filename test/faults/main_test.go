// Package faults_test checks the promises of docs/trust-model.md on devnets of real processes.
//
// The test binary is also the executable of those processes: it runs as proofrelay, or as a faulty
// validator, whose code is therefore in no released program. Every test asserts that its fault
// occurred, and then the exact balances that its transfers must leave.
package faults_test

import (
	"context"
	"errors"
	"flag"
	"log"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/internal/validator/validatortest"
)

const (
	// childVariable is set in the environment of every process that a test starts.
	childVariable          = "PROOFRELAY_FAULTS_CHILD"
	faultyValidatorCommand = "faulty-validator"
)

func TestMain(m *testing.M) {
	switch {
	case os.Getenv(childVariable) == "":
		executable, err := os.Executable()
		if err := errors.Join(err, os.Setenv(childVariable, "1"), os.Setenv(devnettest.ExecutableVariable, executable)); err != nil {
			log.Fatal(err)
		}
		m.Run()
	case os.Args[1] == faultyValidatorCommand:
		log.Fatal(runFaultyValidator(os.Args[2:]))
	default:
		os.Exit(cli.Run(os.Args[1:]))
	}
}

func runFaultyValidator(arguments []string) error {
	flags := flag.NewFlagSet(faultyValidatorCommand, flag.ContinueOnError)
	configPath := flags.String("config", "", "configuration file")
	clockSkew := flags.Duration("clock-skew", 0, "offset of the local clock")
	behaviors := flags.String("behaviors", "", "comma-separated misbehaviors")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	configuration, err := config.LoadValidator(*configPath)
	if err != nil {
		return err
	}
	key, err := keyfile.Read(configuration.KeyFile, nil)
	if err != nil {
		return err
	}
	network, err := client.Open("network.toml") // A process runs in the devnet's directory.
	if err != nil {
		return err
	}
	identity := mustSucceed(network.GetLedger(configuration.LedgerID)).Identity()
	logger := telemetry.NewLogger(os.Stderr, slog.LevelInfo)
	hooks := &byzantineHooks{identity: identity, key: key, behaviors: strings.Split(*behaviors, ","), logger: logger}
	return validator.Run(context.Background(), configuration, validator.Options{Logger: logger, Decorator: validatortest.Hooks{
		Now:            func() time.Time { return time.Now().Add(*clockSkew) },
		AlterProposal:  hooks.AlterProposal,
		WrapAPIHandler: hooks.WrapAPIHandler,
	}})
}

// setBehaviors makes a validator misbehave from its next start. With no behaviors it is honest.
func setBehaviors(process *devnet.Process, behaviors ...string) {
	process.Arguments = []string{faultyValidatorCommand, "-config", process.ConfigPath(), "-behaviors", strings.Join(behaviors, ",")}
}

// setClockSkew offsets a validator's clock from its next start.
func setClockSkew(process *devnet.Process, skew time.Duration) {
	process.Arguments = []string{faultyValidatorCommand, "-config", process.ConfigPath(), "-clock-skew", skew.String()}
}
