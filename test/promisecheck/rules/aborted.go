package rules

import (
	"slices"

	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// The record of an aborted run has transfers in flight, and answers about blocks that its history lacks. A check that
// fails for one of those reasons counts as unchecked. Nothing in this file excuses a check of a complete run.

// assertIf is assert, except that a failure counts as unchecked unless isDecidable.
func (l *ledger) assertIf(isDecidable bool, rule Rule, condition bool, format string, arguments ...any) {
	if condition || isDecidable {
		l.assert(rule, condition, format, arguments...)
	} else {
		l.report.Results[rule].UncheckedCount++
	}
}

// coversHeight reports whether the history decides the claims about height.
func (l *ledger) coversHeight(height uint64) bool {
	return !l.run.IsAborted || height <= uint64(len(l.Blocks))
}

// trimHistories ends each history before the first block that depends on a missing block of the other.
func trimHistories(first, second *ledger) {
	for first.trimHistory() || second.trimHistory() {
		first, second = second, first
	}
}

func (l *ledger) trimHistory() (isShortened bool) {
	index := slices.IndexFunc(l.Blocks, func(block *wire.Block) bool { return !l.counterparty.coversHeight(block.ClientHeight) })
	if index >= 0 {
		l.report.uncheckedBlockCount += len(l.Blocks) - index
		l.Blocks = l.Blocks[:index]
	}
	return index >= 0
}

// coversDrain reports whether both histories reach the time by which every transfer had to finish.
func (l *ledger) coversDrain() bool {
	return !l.run.IsAborted || l.run.HasDrainEnded && l.coversAllHeaders() && l.counterparty.coversAllHeaders()
}

func (l *ledger) coversAllHeaders() bool {
	for answer := range l.Headers {
		if !l.coversHeight(answer.Height) {
			return false
		}
	}
	return true
}
