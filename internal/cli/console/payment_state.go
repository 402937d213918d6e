package console

import (
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
)

// PaymentState decides whether a failure may have an exit code that permits signing a payment again. ExitUsage
// always permits that. exitFailure, ExitRejected and ExitUnavailable do unless an ID was printed.
type PaymentState struct {
	MayBeSubmitted bool
	// HasPrintedID means that standard output has the ID of every transaction that may be submitted.
	HasPrintedID bool
}

// MarkSubmitted must be called before signed bytes leave the process, and when a command starts on bytes that an
// earlier process may have submitted.
func (s *PaymentState) MarkSubmitted() {
	if s.MayBeSubmitted {
		return
	}
	s.MayBeSubmitted = true
	// By default a panic, a fatal error or SIGQUIT exits with the status of ExitUsage. This raises SIGABRT instead,
	// without a core file, which would hold the private key. Lowering a limit cannot fail.
	_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{})
	debug.SetTraceback("crash")
	if os.Getpid() == 1 {
		exitOnFatalSignals()
		// On a kernel without seccomp filters, the payment must still proceed.
		_ = forbidUsageExit()
	}
}

// exitOnFatalSignals is for the first process of a container. It cannot kill itself, so the runtime would end it with
// the status of ExitUsage, also for a second SIGINT or SIGTERM.
func exitOnFatalSignals() {
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGABRT)
	go func() {
		<-signals
		os.Exit(ExitInterrupted)
	}()
}

// ClassifyFailure returns err, with ExitUndetermined if its own code would wrongly permit signing again.
func (s *PaymentState) ClassifyFailure(err error) error {
	code := GetExitCode(err)
	needsID := code == exitFailure || code == ExitRejected || code == ExitUnavailable
	if s.MayBeSubmitted && (code == ExitUsage || (needsID && !s.HasPrintedID)) {
		return &ExitError{ExitUndetermined, fmt.Errorf("%w; a transaction may have executed, so do not sign it again", err)}
	}
	return err
}
