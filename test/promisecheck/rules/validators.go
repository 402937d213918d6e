package rules

import (
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
)

// burstLength is a number of heights. Each has its own slot, and a header's time is that of the previous
// height's votes, so headers that far apart differ by more than burstLength-1 intervals. One more interval is
// allowed for a height that validators began in different slots.
const burstLength = 4

func (l *ledger) checkHistory() {
	for answer := range l.Headers {
		l.assertIf(l.coversHeight(answer.Height), SingleHistory,
			answer.Height <= uint64(len(l.Blocks)) && l.Blocks[answer.Height-1].Hash == answer.Hash, "header %+v is not in the history", answer)
	}
	for index := 1; index < len(l.Blocks); index++ {
		block := l.Blocks[index]
		parent := l.Blocks[index-1]
		l.assert(SingleHistory, block.ParentHash == parent.Hash, "block %d has parent %v, expected %v", block.Height, block.ParentHash, parent.Hash)
		l.assert(ClientIsSound, !block.ClientFrozen && block.ClientHeight >= parent.ClientHeight,
			"the light client at height %d has frozen=%t and went from height %d to %d", block.Height, block.ClientFrozen, parent.ClientHeight, block.ClientHeight)
		if index > burstLength {
			elapsed := block.Time.Sub(l.Blocks[index-burstLength].Time)
			l.assert(NoBlockBurst, elapsed >= (burstLength-2)*l.BlockInterval, "the %d blocks up to height %d took %v", burstLength, block.Height, elapsed)
		}
	}
}

func (l *ledger) checkRestarts() {
	l.report.caseCounts[caseFault] += len(l.Faults)
	for _, restart := range l.Restarts {
		l.countCase(caseReplacedDisk, restart.DiskReplaced)
		minimumHeight := l.computeMinimumHeight(restart)
		for _, tip := range l.Tips {
			if tip.Endpoint == restart.Endpoint && tip.Start.After(restart.Time) {
				l.countCase(caseGatewayRestart, l.IsGateway(tip.Endpoint))
				l.assert(NoStaleAnswer, tip.Height >= minimumHeight, "answer at height %d after restart %+v, expected at least %d", tip.Height, restart, minimumHeight)
			}
		}
	}
}

// computeMinimumHeight returns the lowest height at which a restarted endpoint may answer. If any validator
// had published height H, more than two thirds had stored H-1, so every quorum shows at least that. A validator
// with its own disk also has every height that it published itself. A gateway does not sync its disk.
func (l *ledger) computeMinimumHeight(restart record.Restart) uint64 {
	var height uint64
	for _, tip := range l.Tips {
		switch {
		case tip.Height == 0 || !tip.End.Before(restart.Time):
		case tip.Endpoint == restart.Endpoint && !l.IsGateway(tip.Endpoint) && !restart.DiskReplaced && !l.isDiskReplacedBetween(tip, restart):
			height = max(height, tip.Height)
		default:
			height = max(height, tip.Height-1)
		}
	}
	return height
}

func (l *ledger) isDiskReplacedBetween(tip record.Tip, restart record.Restart) bool {
	for _, other := range l.Restarts {
		if other.Endpoint == tip.Endpoint && other.DiskReplaced && other.Time.After(tip.Start) && other.Time.Before(restart.Time) {
			return true
		}
	}
	return false
}

func (l *ledger) checkIncidents() {
	for kind, rule := range map[record.IncidentKind]Rule{
		record.InvalidAnswer:    AnswerVerifies,
		record.UnexpectedExit:   NoUnexpectedExit,
		record.ProgressTimeout:  ProgressResumes,
		record.ConflictingVotes: NoConflictingVotes,
		record.CommandFailure:   CommandSucceeds,
	} {
		var details []string
		for _, incident := range l.Incidents {
			if incident.Kind == kind {
				details = append(details, incident.Detail)
			}
		}
		l.assert(rule, len(details) == 0, "%d incidents, starting with %v", len(details), details[:min(len(details), maxExamplesPerRule)])
	}
}

// checkVerifiedRoots requires that roots_verified lists only the counterparty's roots, among them each new latest one.
func (l *ledger) checkVerifiedRoots() {
	var clientHeight uint64
	for _, block := range l.Blocks {
		for _, root := range block.VerifiedRoots {
			isInHistory := root.Height >= 1 && root.Height <= uint64(len(l.counterparty.Blocks))
			l.assert(RootsAreGenuine, isInHistory && l.counterparty.Blocks[root.Height-1].ProtocolRoot == root.ProtocolRoot,
				"height %d verified %+v, which is not in the counterparty's history", block.Height, root)
			clientHeight = max(clientHeight, root.Height)
		}
		l.assert(RootsAreGenuine, clientHeight == block.ClientHeight || !l.isVersion4(block.Height),
			"height %d has light client height %d, but the highest verified root is %d", block.Height, block.ClientHeight, clientHeight)
		clientHeight = block.ClientHeight
	}
}
