package rules

import (
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// checkSequences requires that each account's sequenced transactions execute as 0, 1, 2 and so on, and that their
// packets keep that order. It reads only blocks, so how often and where a transaction was submitted excuses nothing.
func (l *ledger) checkSequences() {
	nextNumbers := map[wire.Address]uint64{}
	lastPackets := map[wire.Address]*packet{}
	for _, block := range l.Blocks {
		for _, inclusion := range block.Inclusions {
			transaction := l.Transactions[inclusion.ID]
			if transaction == nil || !transaction.HasSequence {
				continue
			}
			sender := transaction.Sender
			l.assert(SequenceOrder, transaction.Sequence == nextNumbers[sender],
				"height %d executed %v with sequence %d of %v, expected %d", block.Height, inclusion.ID, transaction.Sequence, sender, nextNumbers[sender])
			nextNumbers[sender] = transaction.Sequence + 1
			// The workload sends all of them on channel 0.
			if sent := l.executions[inclusion.ID].packet; sent != nil {
				l.assert(SequenceOrder, lastPackets[sender] == nil || lastPackets[sender].Sequence < sent.Sequence,
					"the packet of %v has channel sequence %d, which precedes that of its predecessor", inclusion.ID, sent.Sequence)
				lastPackets[sender] = sent
			}
		}
	}
	for id, transaction := range l.Transactions {
		l.countCase(caseContestedSequence, transaction.HasSequence && l.executions[id].height == 0 && transaction.Sequence < nextNumbers[transaction.Sender])
	}
	for _, id := range l.UncontestedRun {
		expected := l.executions[l.UncontestedRun[0]].height
		l.assert(SequencesShareBlock, l.executions[id].height == expected,
			"height %d executed %v, but height %d the first transaction of its request", l.executions[id].height, id, expected)
	}
}
