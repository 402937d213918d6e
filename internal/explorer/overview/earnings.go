package overview

import (
	"cmp"
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxRelayers bounds the fee receivers of a ledger, since a relayer can name a new one each time. Past it, the
	// less busy half is dropped, so new addresses cannot displace an established relayer's totals.
	maxRelayers       = 8192
	maxListedRelayers = 50
)

// Relayer is the work and the fees of one fee receiver on one ledger.
type Relayer struct {
	Address string `json:"address"`
	RelayerCounts
	Fees []protocol.Coin `json:"fees"`
}

// RelayerCounts counts the packets for which a relayer was paid.
type RelayerCounts struct {
	DeliveredCount int `json:"delivered_count"`
	SettledCount   int `json:"settled_count"`
	// UnknownFeeCount is how many settled packets are missing from the fees because their batch is not indexed.
	UnknownFeeCount int `json:"unknown_fee_count"`
}

type relayerTotals struct {
	RelayerCounts
	Fees feeTotals
}

// feeTotals maps a denom to an amount.
type feeTotals map[string]protocol.Amount

// addFee leaves a total unchanged if it would overflow 256 bits.
func (f feeTotals) addFee(denom string, fee protocol.Amount) {
	if sum, ok := f[denom].Add(fee); ok {
		f[denom] = sum
	}
}

func (f feeTotals) addPacketFees(batch *protocol.BatchHeader, packets []byte, isPaid func(packetIndex int) bool) error {
	return batch.ScanPackets(packets, func(index int, packet protocol.Packet, _ []byte) {
		if isPaid(index) {
			f.addFee(packet.Denom, packet.Fee)
		}
	})
}

// earnings maps a fee receiver to its totals.
type earnings map[protocol.Address]*relayerTotals

func (e earnings) getTotals(address protocol.Address) *relayerTotals {
	if e[address] == nil {
		e[address] = &relayerTotals{Fees: feeTotals{}}
	}
	return e[address]
}

func (e earnings) addEarnings(added earnings) {
	for address, addend := range added {
		sum := e.getTotals(address)
		sum.DeliveredCount += addend.DeliveredCount
		sum.SettledCount += addend.SettledCount
		sum.UnknownFeeCount += addend.UnknownFeeCount
		for denom, fee := range addend.Fees {
			sum.Fees.addFee(denom, fee)
		}
	}
	if len(e) > maxRelayers {
		for _, address := range e.rankAddresses()[maxRelayers/2:] {
			delete(e, address)
		}
	}
}

// rankAddresses sorts the fee receivers by descending number of packets.
func (e earnings) rankAddresses() []protocol.Address {
	countPackets := func(address protocol.Address) int { return e[address].DeliveredCount + e[address].SettledCount }
	return slices.SortedFunc(maps.Keys(e), func(left, right protocol.Address) int {
		return cmp.Or(cmp.Compare(countPackets(right), countPackets(left)), left.Compare(right))
	})
}

func (e earnings) listRelayers(ledgerID string) []Relayer {
	relayers := []Relayer{}
	for _, address := range e.rankAddresses()[:min(len(e), maxListedRelayers)] {
		earned := e[address]
		relayer := Relayer{Address: protocol.FormatAddress(ledgerID, address), RelayerCounts: earned.RelayerCounts, Fees: []protocol.Coin{}}
		for _, denom := range slices.Sorted(maps.Keys(earned.Fees)) {
			relayer.Fees = append(relayer.Fees, protocol.Coin{Denom: denom, Amount: earned.Fees[denom]})
		}
		relayers = append(relayers, relayer)
	}
	return relayers
}
