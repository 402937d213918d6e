package consensus

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	cmtlog "github.com/cometbft/cometbft/libs/log"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// Peers can cause a warning with each message, so warnings beyond this rate are dropped.
const (
	warningsPerSecond = 10
	warningBurst      = 200
)

// cometLogger forwards CometBFT's log to slog. CometBFT writes several info lines per block and a
// debug line per message, so the former become debug lines and the latter are dropped.
type cometLogger struct {
	logger *slog.Logger
	// fields are formatted only for a line that is written, because each gossip step calls With.
	fields  []any
	limiter *rate.Limiter
}

func newCometLogger(logger *slog.Logger) cometLogger {
	return cometLogger{logger: logger, limiter: rate.NewLimiter(warningsPerSecond, warningBurst)}
}

func (cometLogger) Debug(string, ...any) {}

func (l cometLogger) Info(message string, fields ...any) {
	l.writeLine(slog.LevelDebug, message, fields)
}

func (l cometLogger) Warn(message string, fields ...any) {
	if l.limiter.Allow() {
		l.writeLine(slog.LevelWarn, message, fields)
	}
}

// Error logs a warning: CometBFT uses this level for ordinary events such as a closed connection.
func (l cometLogger) Error(message string, fields ...any) { l.Warn(message, fields...) }

func (l cometLogger) With(fields ...any) cmtlog.Logger {
	l.fields = slices.Concat(l.fields, fields)
	return l
}

func (l cometLogger) writeLine(level slog.Level, message string, fields []any) {
	ctx := context.Background()
	if !l.logger.Enabled(ctx, level) {
		return
	}
	// Text keeps a JSON handler from traversing live peer objects.
	formatted := slices.Concat(l.fields, fields)
	for index, field := range formatted {
		formatted[index] = fmt.Sprint(field)
	}
	l.logger.Log(ctx, level, message, formatted...)
}

// panicMessage is a message of CometBFT's state machine. See UPGRADING.md.
const panicMessage = "CONSENSUS FAILURE!!!"

// failureLogger stops the engine on the failures that CometBFT's state machine passes only to its
// logger: a recovered panic, and an I/O error of its log, after which it would run on without voting.
type failureLogger struct {
	cmtlog.Logger
	// ctx ends when the engine stops, with the first argument of stop as its cause.
	ctx  context.Context
	stop func(error)
}

func (l failureLogger) With(fields ...any) cmtlog.Logger {
	l.Logger = l.Logger.With(fields...)
	return l
}

func (l failureLogger) Error(message string, fields ...any) {
	var logged error
	for _, field := range fields {
		if err, isError := field.(error); isError {
			logged = err
		}
	}
	_, isFileError := errors.AsType[*fs.PathError](logged)
	switch {
	case l.ctx.Err() != nil:
		// An error of the application becomes a panic, also one that only asks for block sync.
		l.Info("state machine is stopping", "cause", context.Cause(l.ctx))
	case errors.Is(logged, signer.ErrPositionPassed) || errors.Is(logged, errVoteReplaced):
		// The replay of the log asks again for every earlier vote.
		l.Info(message, fields...)
	case isFileError:
		l.stop(fmt.Errorf("write consensus log: %w", logged))
	case message == panicMessage && len(fields) > 1:
		l.Logger.Error(message, fields...)
		l.stop(fmt.Errorf("consensus state machine failed: %v", fields[1]))
	default:
		l.Logger.Error(message, fields...)
	}
}
