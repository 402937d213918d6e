package cli

import (
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
)

// paymentState decides whether a failure may have an exit code that permits signing a payment again. exitUsage
// always permits that. exitFailure, exitRejected and exitUnavailable do unless an ID was printed.
type paymentState struct {
	mayBeSubmitted bool
	// hasPrintedID means that standard output has the ID of every transaction that may be submitted.
	hasPrintedID bool
}

// markSubmitted must be called before signed bytes leave the process, and when a command starts on bytes that an
// earlier process may have submitted.
func (s *paymentState) markSubmitted() {
	if s.mayBeSubmitted {
		return
	}
	s.mayBeSubmitted = true
	// By default a panic, a fatal error or SIGQUIT exits with the status of exitUsage. This raises SIGABRT instead,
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
// the status of exitUsage, also for a second SIGINT or SIGTERM.
func exitOnFatalSignals() {
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGABRT)
	go func() {
		<-signals
		os.Exit(exitInterrupted)
	}()
}

// classifyFailure returns err, with exitUndetermined if its own code would wrongly permit signing again.
func (s *paymentState) classifyFailure(err error) error {
	code := getExitCode(err)
	needsID := code == exitFailure || code == exitRejected || code == exitUnavailable
	if s.mayBeSubmitted && (code == exitUsage || (needsID && !s.hasPrintedID)) {
		return &exitError{exitUndetermined, fmt.Errorf("%w; a transaction may have executed, so do not sign it again", err)}
	}
	return err
}
