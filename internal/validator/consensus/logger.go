package consensus

import (
	"context"
	"fmt"
	"log/slog"

	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// cometLogger forwards CometBFT's log to slog. CometBFT writes several info lines per block and a
// debug line per message, so the former become debug lines and the latter are dropped.
type cometLogger struct{ logger *slog.Logger }

func (cometLogger) Debug(string, ...any) {}

func (l cometLogger) Info(message string, fields ...any) {
	l.writeLine(slog.LevelDebug, message, fields)
}
func (l cometLogger) Warn(message string, fields ...any) {
	l.writeLine(slog.LevelWarn, message, fields)
}

// Error logs a warning: CometBFT uses this level for ordinary events such as a closed connection.
func (l cometLogger) Error(message string, fields ...any) {
	l.writeLine(slog.LevelWarn, message, fields)
}

func (l cometLogger) With(fields ...any) cmtlog.Logger {
	return cometLogger{l.logger.With(formatFields(fields)...)}
}

func (l cometLogger) writeLine(level slog.Level, message string, fields []any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, message, formatFields(fields)...)
	}
}

// failureLogger reports why the state machine has stopped. CometBFT panics if it cannot write its
// log of messages, recovers, and passes the cause only to its logger.
type failureLogger struct {
	cometLogger
	onFailure func(error)
}

func (l failureLogger) Error(message string, fields ...any) {
	l.cometLogger.Error(message, fields...)
	if message == "CONSENSUS FAILURE!!!" && len(fields) > 1 {
		l.onFailure(fmt.Errorf("consensus state machine failed: %v", fields[1]))
	}
}

// formatFields converts values to text, so that a JSON handler does not traverse live peer objects.
func formatFields(fields []any) []any {
	formatted := make([]any, len(fields))
	for index, field := range fields {
		formatted[index] = fmt.Sprint(field)
	}
	return formatted
}
