package protocol

// MaxFlowEntries is the most entries of a FlowHistory.
const MaxFlowEntries = 32

// FlowEntry is an amount that crossed a ledger's boundary in one direction, and that no later flow in the other
// direction has offset. It counts toward the limit until a window has passed since LastHeight.
type FlowEntry struct {
	// Amount includes the whole flow of the blocks from FirstHeight to LastHeight, and may include earlier flow.
	// FirstHeight exceeds LastHeight once part of the entry is offset.
	FirstHeight uint64
	LastHeight  uint64
	Amount      Amount
}

// FlowHistory is the flow of one denom in one direction that counts toward its limit in the next block, by
// ascending height.
type FlowHistory []FlowEntry

// SumAmounts returns the used quota. A ledger records only flow that is within a limit, so the sum fits.
func (h FlowHistory) SumAmounts() (sum Amount) {
	for index := range h {
		sum, _ = sum.Add(h[index].Amount)
	}
	return sum
}

// DenomFlow is the used quota of one denom. A direction without a limit has no entries.
type DenomFlow struct {
	Outflow FlowHistory
	Inflow  FlowHistory
}

// FlowUsage is the value of BuildFlowUsageKey on a version 3 ledger, in the order of LedgerParameters.Denoms.
type FlowUsage []DenomFlow

// Encode returns the value stored in the protocol tree.
func (u FlowUsage) Encode() []byte {
	buffer := AppendUvarint(nil, uint64(len(u)))
	for _, flow := range u {
		buffer = appendFlowHistory(appendFlowHistory(buffer, flow.Outflow), flow.Inflow)
	}
	return buffer
}

func appendFlowHistory(buffer []byte, history FlowHistory) []byte {
	buffer = AppendUvarint(buffer, uint64(len(history)))
	for _, entry := range history {
		buffer = AppendAmount(AppendUvarint(AppendUvarint(buffer, entry.FirstHeight), entry.LastHeight), entry.Amount)
	}
	return buffer
}

// DecodeFlowUsage parses the encoding of FlowUsage.Encode. The absent value of an earlier version gives nil.
func DecodeFlowUsage(encoded []byte) (FlowUsage, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	reader := NewReader(encoded)
	usage := make(FlowUsage, reader.ReadCount("denoms", MaxDenoms))
	for index := range usage {
		usage[index] = DenomFlow{Outflow: reader.readFlowHistory("outflow"), Inflow: reader.readFlowHistory("inflow")}
	}
	return usage, reader.Finish()
}

func (r *Reader) readFlowHistory(field string) (history FlowHistory) {
	for range r.ReadCount(field, MaxFlowEntries) {
		history = append(history, FlowEntry{FirstHeight: r.ReadUvarint(field), LastHeight: r.ReadUvarint(field), Amount: r.ReadAmount(field)})
	}
	return history
}

// DenomStatus is a denom's parameters with what remains of its flow limits for the next block.
type DenomStatus struct {
	DenomParameters
	// RemainingOutflow and RemainingInflow include the packets' delivery shares. Each is nil without a limit in
	// its direction, and before version 3, whose ledgers cannot prove it.
	RemainingOutflow *Amount `json:"remaining_outflow,omitempty"`
	RemainingInflow  *Amount `json:"remaining_inflow,omitempty"`
}

// DescribeDenoms returns the status of each of denoms, which are those of the ledger's LedgerParameters.
func (u FlowUsage) DescribeDenoms(denoms []DenomParameters) []DenomStatus {
	statuses := make([]DenomStatus, len(denoms))
	for index, denom := range denoms {
		statuses[index].DenomParameters = denom
		if index < len(u) {
			statuses[index].RemainingOutflow = u[index].Outflow.computeRemaining(denom.FlowLimit.MaxOutflow)
			statuses[index].RemainingInflow = u[index].Inflow.computeRemaining(denom.FlowLimit.MaxInflow)
		}
	}
	return statuses
}

func (h FlowHistory) computeRemaining(limit Amount) *Amount {
	if limit.IsZero() {
		return nil
	}
	remaining, ok := limit.Sub(h.SumAmounts())
	if !ok {
		return new(Amount) // Governance lowered the limit below the used quota.
	}
	return &remaining
}
