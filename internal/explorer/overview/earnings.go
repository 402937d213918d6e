package overview

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxRelayers bounds the fee receivers of a ledger, since a relayer can name a new one each time.
	maxRelayers       = 4096
	maxListedRelayers = 50
)

// Relayer is the work and the fees of one fee receiver on one ledger.
type Relayer struct {
	Address        string `json:"address"`
	DeliveredCount int    `json:"delivered_count"`
	SettledCount   int    `json:"settled_count"`
	// UnknownFeeCount is how many settled packets are missing from Fees because their batch is unknown.
	UnknownFeeCount int             `json:"unknown_fee_count"`
	Fees            []protocol.Coin `json:"fees"`
}

type relayerTotals struct {
	address                                       protocol.Address
	deliveredCount, settledCount, unknownFeeCount int
	fees                                          feeTotals
}

// feeTotals maps a denom to an amount.
type feeTotals map[string]protocol.Amount

// addFee leaves a total unchanged if it would overflow 256 bits.
func (f feeTotals) addFee(denom string, fee protocol.Amount) {
	if sum, ok := f[denom].Add(fee); ok {
		f[denom] = sum
	}
}

// earnings holds the fee receivers that were paid most recently.
type earnings struct {
	relayers *simplelru.LRU[protocol.Address, *relayerTotals]
}

func newEarnings() *earnings {
	relayers, _ := simplelru.NewLRU[protocol.Address, *relayerTotals](maxRelayers, nil) // fails only for a size below 1
	return &earnings{relayers}
}

func (e *earnings) getTotals(address protocol.Address) *relayerTotals {
	totals, ok := e.relayers.Get(address)
	if !ok {
		totals = &relayerTotals{address: address, fees: make(feeTotals)}
		e.relayers.Add(address, totals)
	}
	return totals
}

func (e *earnings) addDelivery(event *protocol.BatchReceived, inbound protocol.Route) error {
	sourceFees := make(feeTotals)
	err := event.Batch.ScanPackets(event.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if event.Credited.IsSet(index) {
			sourceFees.addFee(packet.Denom, packet.Fee)
		}
	})
	totals := e.getTotals(event.FeeReceiver)
	totals.deliveredCount += event.Credited.Count()
	for sourceDenom, fee := range sourceFees {
		totals.fees.addFee(inbound.ConvertDenom(sourceDenom), fee)
	}
	return err
}

func (e *earnings) addSettlement(event *protocol.BatchSettled, packets []byte) error {
	totals, settledCount := e.getTotals(event.FeeReceiver), event.Acknowledged.Count()+event.Refunded.Count()
	totals.settledCount += settledCount
	if packets == nil {
		totals.unknownFeeCount += settledCount
		return nil
	}
	return event.Batch.ScanPackets(packets, func(index int, packet protocol.Packet, _ []byte) {
		if event.Acknowledged.IsSet(index) || event.Refunded.IsSet(index) {
			totals.fees.addFee(packet.Denom, packet.Fee) // The settlement share equals the delivery share.
		}
	})
}

// listRelayers returns the relayers with the most packets.
func (e *earnings) listRelayers(ledgerID string) []Relayer {
	ranked := e.relayers.Values()
	slices.SortFunc(ranked, func(left, right *relayerTotals) int {
		return cmp.Or(cmp.Compare(right.deliveredCount+right.settledCount, left.deliveredCount+left.settledCount), left.address.Compare(right.address))
	})
	relayers := []Relayer{}
	for _, totals := range ranked[:min(len(ranked), maxListedRelayers)] {
		relayer := Relayer{
			Address: protocol.FormatAddress(ledgerID, totals.address), Fees: []protocol.Coin{},
			DeliveredCount: totals.deliveredCount, SettledCount: totals.settledCount, UnknownFeeCount: totals.unknownFeeCount,
		}
		for _, denom := range slices.Sorted(maps.Keys(totals.fees)) {
			relayer.Fees = append(relayer.Fees, protocol.Coin{Denom: denom, Amount: totals.fees[denom]})
		}
		relayers = append(relayers, relayer)
	}
	return relayers
}
