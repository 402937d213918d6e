package byzantineload

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/proofrelay/proofrelay/internal/bench/command"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/internal/validator/validatortest"
)

// The environment of the child processes.
const (
	productVariable        = "PROOFRELAY_LOAD_PRODUCT"
	attackVariable         = "PROOFRELAY_LOAD_ATTACK"
	validatorCoresVariable = "PROOFRELAY_LOAD_VALIDATOR_CORES"
)

// memoryLimits maps a command to the bytes that docs/sizing.md suggests at 3,000/s. A client gets a relayer's.
var memoryLimits = map[string]uint64{"validator": 4e9, "relayer": 512e6, "deposits": 512e6, "transfer": 512e6}

// byzantineValidators maps a validator's index to the index in blockKinds of its first proposal.
var byzantineValidators = map[string]int{"1": 0, "4": 1}

func TestMain(m *testing.M) {
	if len(os.Args) == 1 || strings.HasPrefix(os.Args[1], "-") {
		os.Exit(m.Run())
	}
	role := os.Args[1]
	configPath := os.Args[len(os.Args)-1]
	if kindIndex, isByzantine := byzantineValidators[filepath.Base(filepath.Dir(configPath))]; role == "validator" && isByzantine {
		log.Fatal(runByzantineValidator(configPath, kindIndex))
	}
	if memoryLimits[role] != 0 {
		log.Fatal(executeProduct(role))
	}
	os.Exit(command.Run(os.Args[1:]))
}

// executeProduct sets RLIMIT_DATA, which needs no privilege. It is stricter than a limit of resident memory,
// because it also counts pages that the Go runtime has returned to the kernel.
func executeProduct(role string) error {
	if err := syscall.Setrlimit(syscall.RLIMIT_DATA, &syscall.Rlimit{Cur: memoryLimits[role], Max: memoryLimits[role]}); err != nil {
		return fmt.Errorf("set RLIMIT_DATA: %w", err)
	}
	coreCount := "1"
	if role == "validator" {
		coreCount = os.Getenv(validatorCoresVariable)
	}
	return syscall.Exec(os.Getenv(productVariable), os.Args, append([]string{"GOMAXPROCS=" + coreCount}, os.Environ()...))
}

func runByzantineValidator(configPath string, kindIndex int) error {
	configuration, err := config.LoadValidator(configPath)
	if err != nil {
		return err
	}
	logger := telemetry.NewLogger(os.Stderr, slog.LevelInfo)
	proposer := &byzantineProposer{logger: logger, blockKinds: attacks[os.Getenv(attackVariable)].blockKinds, kindIndex: kindIndex}
	return validator.Run(context.Background(), configuration, validator.Options{Logger: logger, Decorator: validatortest.Hooks{
		OnEngineStart:  proposer.startPreparing,
		AlterProposal:  proposer.alterProposal,
		WrapAPIHandler: newAnswerInflater(logger).wrapHandler,
	}})
}
