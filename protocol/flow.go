package protocol

import "slices"

// MaxFlowEntries is the most entries of a FlowHistory.
const MaxFlowEntries = 32

// FlowUsagePageLength is the number of denoms in one value of the protocol tree, which then fits MaxStateValueSize.
const FlowUsagePageLength = 8

// FlowEntry is an amount that crossed a ledger's boundary in one direction, and that no later flow in the other
// direction has offset. It counts toward the limit until a window has passed since LastHeight.
type FlowEntry struct {
	FirstHeight uint64
	LastHeight  uint64
	// Amount plus Offset is the flow of the blocks from FirstHeight to LastHeight that is not refunded.
	Amount Amount
	// Offset is the part whose quota flow in the other direction has already returned.
	Offset Amount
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

// FlowUsage is the used quota on a version 3 ledger, or one page of it, in the order of LedgerParameters.Denoms.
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
		buffer = AppendAmount(buffer, entry.Offset)
	}
	return buffer
}

// LoadFlowUsage reads the pages that have a limit of denoms with getValue. It returns nil before version 3.
func LoadFlowUsage(denoms []DenomParameters, getValue func(key []byte) ([]byte, error)) (FlowUsage, error) {
	usage := make(FlowUsage, len(denoms))
	hasLimit := func(denom DenomParameters) bool { return denom.FlowLimit.WindowSeconds != 0 }
	for start := 0; start < len(denoms); start += FlowUsagePageLength {
		end := min(start+FlowUsagePageLength, len(denoms))
		if !slices.ContainsFunc(denoms[start:end], hasLimit) {
			continue
		}
		encoded, err := getValue(BuildFlowUsageKey(start))
		if err != nil {
			return nil, err
		}
		page, err := DecodeFlowUsage(encoded)
		if err != nil || page == nil {
			return nil, err
		}
		copy(usage[start:end], page)
	}
	return usage, nil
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
		history = append(history, FlowEntry{
			FirstHeight: r.ReadUvarint(field), LastHeight: r.ReadUvarint(field), Amount: r.ReadAmount(field), Offset: r.ReadAmount(field),
		})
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
