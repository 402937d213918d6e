// Command promisecheck runs a proofrelay binary under load and faults, and checks what its clients saw against
// the documented promises. It imports only the standard library and its own packages. See docs/promise-checker.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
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
	flag.StringVar(&options.PreviousBinary, "previous-binary", "", "start on the binary of release 0.3.0 at `path`, and upgrade under load")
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
	if options.PreviousBinary != "" {
		if options.PreviousBinary, err = filepath.Abs(options.PreviousBinary); err != nil {
			return err
		}
	}
	if options.Directory, err = os.MkdirTemp("", "checker-"); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	slog.Info("starting", "seed", options.Seed, "directory", options.Directory)
	run, err := recorder.RecordRun(ctx, options)
	if err = errors.Join(err, checkRecord(run, os.Stdout)); err != nil {
		return keepFailedRun(run, options, err)
	}
	return os.RemoveAll(options.Directory)
}

// keepFailedRun stores the record and failure beside the logs, and returns failure with their location.
func keepFailedRun(run *record.Record, options recorder.Options, failure error) error {
	failure = fmt.Errorf("%w\nseed %d; the logs, record.gob and failure.txt are in %s", failure, options.Seed, options.Directory)
	return errors.Join(failure,
		run.WriteFile(filepath.Join(options.Directory, "record.gob")),
		os.WriteFile(filepath.Join(options.Directory, "failure.txt"), fmt.Appendln(nil, failure), 0o600))
}

func checkRecordFile(path string) error {
	run, err := record.ReadFile(path)
	if err != nil {
		return err
	}
	return checkRecord(run, os.Stdout)
}

func checkRecord(run *record.Record, output io.Writer) error {
	report := rules.CheckRecord(run)
	fmt.Fprint(output, report, report.FormatTimelines(run))
	return report.DescribeViolations()
}
