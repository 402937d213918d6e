package explorer

import (
	"errors"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxCheckedBatches bounds the index lookups of one search for undelivered batches.
const maxCheckedBatches = 4096

// warning is one reason for which transfers to or from Ledger do not advance.
type warning struct {
	Ledger string `json:"ledger"`
	// Kind is unreachable, stalled, frozen, unrelayed, paused or exhausted.
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

func (l *ledger) newWarning(kind, format string, arguments ...any) *warning {
	return &warning{Ledger: l.ID(), Kind: kind, Message: fmt.Sprintf(format, arguments...)}
}

func (l *ledger) getHealth() (health statusreport.Health) {
	if stall := l.checkAdvancing(); stall != nil {
		health.Stall = stall.Message
	}
	if freeze := l.checkLightClient(); freeze != nil {
		health.Freeze = freeze.Message
	}
	return health
}

// checkReachable, like the other checks, returns nil if it finds no fault.
func (l *ledger) checkReachable() *warning {
	if l.Follower.CheckCurrent() == nil {
		return nil
	}
	return l.newWarning("unreachable", "this server cannot get the latest blocks of %s", l.ID())
}

// checkAdvancing also reports an unreachable ledger, since that is not known to advance.
func (l *ledger) checkAdvancing() *warning {
	if unreachable := l.checkReachable(); unreachable != nil {
		return unreachable
	}
	blockTime := l.Source.Schedule().GenesisTime
	if tip := l.Follower.GetTip(); tip.Height > 0 {
		blockTime = tip.Header.CommitTime()
	}
	if stall := statusreport.DescribeStall(l.Source.Ledger, blockTime); stall != "" {
		return l.newWarning("stalled", "%s", stall)
	}
	return nil
}

func (l *ledger) checkLightClient() *warning {
	if freeze := statusreport.DescribeFreeze(l.Source.Ledger, l.Follower.GetTip().Summary); freeze != "" {
		return l.newWarning("frozen", "%s", freeze)
	}
	return nil
}

func (l *ledger) listWarnings() (warnings []warning, err error) {
	for _, found := range []*warning{l.checkAdvancing(), l.checkLightClient()} {
		if found != nil {
			warnings = append(warnings, *found)
		}
	}
	if len(warnings) > 0 {
		return warnings, nil
	}
	unrelayed, err := l.checkRelaying()
	if unrelayed == nil {
		return nil, err
	}
	return []warning{*unrelayed}, nil
}

func (l *ledger) listDenomWarnings(denoms []protocol.DenomStatus) (warnings []warning) {
	for _, denom := range denoms {
		addWarning := func(kind, format string) {
			warnings = append(warnings, *l.newWarning(kind, format, denom.Name, l.ID()))
		}
		if denom.Paused {
			addWarning("paused", "%s is paused on %s, which rejects outgoing transfers of it and declines incoming ones")
		}
		if denom.RemainingOutflow != nil && denom.RemainingOutflow.IsZero() {
			addWarning("exhausted", "%s has no remaining outflow quota on %s, which rejects outgoing transfers of it")
		}
		if denom.RemainingInflow != nil && denom.RemainingInflow.IsZero() {
			addWarning("exhausted", "%s has no remaining inflow quota on %s, which declines incoming transfers of it")
		}
	}
	return warnings
}

// checkRelaying reports whether this ledger's blocks lack an overdue header or batch of the counterparty.
func (l *ledger) checkRelaying() (*warning, error) {
	tip := l.Follower.GetTip()
	source := l.counterparty
	if tip.Height == 0 {
		return nil, nil
	}
	// Relayers deliver headers without traffic too, so their absence shows before anyone sends a transfer.
	oldestHeight := max(tip.Summary.ClientHeight+1, source.Index.GetLatestRange().First)
	batches := source.tracker.ListUnsettledBatches()
	firstVisibleHeight := l.GetFirstDeliverableHeight()
	for _, batch := range batches[:min(len(batches), maxCheckedBatches)] {
		deliveries, _, err := l.Index.FindBatchEvents(protocol.EventBatchReceived, batch.ID)
		if err != nil {
			return nil, err
		}
		if len(deliveries) == 0 && batch.Height >= firstVisibleHeight {
			oldestHeight = min(oldestHeight, batch.Height)
		}
	}
	oldestTime, err := source.Index.GetBlockTime(oldestHeight)
	if errors.Is(err, eventlog.ErrPruned) {
		return nil, nil // The source has no block that waits.
	}
	if err != nil || tip.Header.CommitTime().Sub(oldestTime) <= l.Source.GetOverdueDuration() {
		return nil, err
	}
	return l.newWarning("unrelayed", "relaying from %s to %s is %s behind, so transfers wait until a relayer catches up",
		source.ID(), l.ID(), time.Since(oldestTime).Round(time.Second)), nil
}
