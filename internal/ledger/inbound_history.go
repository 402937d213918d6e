package ledger

import "github.com/proofrelay/proofrelay/protocol"

// storeInboundHistory records the policies with which version 3 starts, and then each change by governance.
func (e *execution) storeInboundHistory() {
	isActivation := e.height == e.active.ActivationHeight
	if e.active.Version < protocol.Version3 || (!isActivation && e.table == e.base.table) {
		return
	}
	key := protocol.BuildInboundHistoryKey()
	histories, _ := protocol.DecodeInboundHistory(e.channels.GetEntry(key)) // Only this function writes the key.
	for index := range e.table.Denoms {
		denom := &e.table.Denoms[index]
		if index == len(histories) {
			first := protocol.InboundChange{FirstHeight: 1, Policy: protocol.InboundUnlisted}
			if index < len(e.base.table.Denoms) {
				first = protocol.InboundChange{FirstHeight: e.height, Policy: e.base.table.Denoms[index].GetInboundPolicy()}
			}
			name := e.parameters.Outbound().ConvertDenom(denom.Name)
			histories = append(histories, protocol.DenomHistory{Denom: name, Changes: []protocol.InboundChange{first}})
		}
		if changes := histories[index].Changes; changes[len(changes)-1].Policy != denom.GetInboundPolicy() {
			changes = append(changes, protocol.InboundChange{FirstHeight: e.height + 1, Policy: denom.GetInboundPolicy()})
			histories[index].Changes = changes[max(0, len(changes)-protocol.MaxInboundChanges):]
		}
	}
	e.channels.SetEntry(key, histories.Encode())
}
