package telemetry

import (
	"os/signal"
	"syscall"
)

// IgnoreHangupSignals keeps a long-running role alive when its terminal closes, a log rotation sends
// SIGHUP, or the reader of its log exits. Each of these would otherwise end it without a log line.
func IgnoreHangupSignals() { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }
