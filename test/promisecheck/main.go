// Command promisecheck runs a proofrelay binary under load and faults, and checks what its clients saw against
// the documented promises. It imports only the standard library and its own packages. See docs/promise-checker.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/recorder"
	"github.com/proofrelay/proofrelay/test/promisecheck/rules"
)

func main() {
	options := recorder.Options{Logger: slog.Default()}
	flag.StringVar(&options.Binary, "binary", "bin/proofrelay", "`path` of the binary to check")
	flag.IntVar(&options.ValidatorCount, "validators", 7, "validators per ledger, at least 4")
	flag.IntVar(&options.RelayerCount, "relayers", 4, "honest relayers during the load")
	flag.DurationVar(&options.BlockIntervals[0], "kestrel-interval", 2*time.Second, "block interval of Kestrel")
	flag.DurationVar(&options.BlockIntervals[1], "osprey-interval", 12*time.Second, "block interval of Osprey")
	flag.IntVar(&options.Rate, "rate", 3000, "new transactions per second on each ledger")
	flag.DurationVar(&options.MinimumDuration, "duration", 3*time.Minute, "minimum duration of the load, which also lasts until every kind of fault has occurred")
	flag.DurationVar(&options.ProgressTimeout, "progress-timeout", 3*time.Minute, "longest wait for a recovery or the drain")
	flag.Uint64Var(&options.Seed, "seed", uint64(rand.Uint32()), "seed of the fault schedule; random unless set")
	recordPath := flag.String("record", "", "check the record.gob at `path`, from a failed run, instead of running")
	flag.Parse()

	var err error
	if *recordPath != "" {
		err = checkRecordFile(*recordPath)
	} else {
		err = checkBinary(options)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

// checkBinary keeps the run's directory if the run fails.
func checkBinary(options recorder.Options) (err error) {
	if options.ValidatorCount < 4 || options.RelayerCount < 1 || options.Rate < 1 || min(options.BlockIntervals[0], options.BlockIntervals[1]) <= 0 {
		return fmt.Errorf("-validators %d must be at least 4, and -relayers %d, -rate %d and the intervals %v must be positive",
			options.ValidatorCount, options.RelayerCount, options.Rate, options.BlockIntervals)
	}
	if options.Binary, err = filepath.Abs(options.Binary); err != nil {
		return err
	}
	if options.Directory, err = os.MkdirTemp("", "checker-"); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	slog.Info("starting", "seed", options.Seed, "directory", options.Directory)
	run, err := recorder.RecordRun(ctx, options)
	if err != nil {
		return err
	}
	if err := printReport(run); err != nil {
		return errors.Join(fmt.Errorf("%w; the logs and record.gob are in %s", err, options.Directory), run.WriteFile(filepath.Join(options.Directory, "record.gob")))
	}
	return os.RemoveAll(options.Directory)
}

func checkRecordFile(path string) error {
	run, err := record.ReadFile(path)
	if err != nil {
		return err
	}
	return printReport(run)
}

func printReport(run *record.Record) error {
	report := rules.CheckRecord(run)
	fmt.Print(report)
	if report.HasViolations() {
		return errors.New("the record violates a rule")
	}
	return nil
}
