package observer

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/protocol"
)

// View is the state of both ledgers as it concerns the messages for one of them. It is immutable.
type View struct {
	// Host executes the messages, and Counterparty proves them.
	Host, Counterparty *Snapshot
	// Inbound leads from the counterparty to the host, and Outbound back.
	Inbound, Outbound *plan.Route
}

// GetView returns the latest view with this ledger as the host. ok is false until both ledgers have
// answered.
func (o *Observer) GetView() (view View, ok bool) {
	o.publishMutex.Lock()
	defer o.publishMutex.Unlock()
	view = View{Host: o.latest.Load(), Counterparty: o.counterparty.latest.Load(), Inbound: o.counterparty.route.Load(), Outbound: o.route.Load()}
	return view, view.Inbound != nil && view.Outbound != nil
}

// ListTasks returns every message that the host's finalized state lacks: the counterparty's newest
// header, deliveries, settlements and prunings. A host with a frozen light client accepts none.
func (v View) ListTasks() []plan.Task {
	if v.Host.LightClient.GetFrozen() || v.Counterparty.Height == 0 {
		return nil
	}
	var header []plan.Task
	if v.Counterparty.Height > v.Host.LightClient.GetLatestHeight() {
		header = []plan.Task{{Key: protocol.RelayKey{Kind: protocol.RelayHeader, Index: v.Counterparty.Height}}}
	}
	deliveries := plan.AddRecentDeliveries(v.Inbound.ListDeliveries(), v.Counterparty.RecentBatches, v.Host.Height)
	return slices.Concat(header, deliveries, v.Outbound.ListSettlements(), v.Inbound.ListPrunings())
}
