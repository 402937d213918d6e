package audit

import (
	"fmt"
	"slices"
	"sort"

	"github.com/proofrelay/proofrelay/protocol"
)

// denomAudit follows the amount of one denom that P3 is about: the escrow of a native denom, or the
// outstanding supply of a voucher.
type denomAudit struct {
	isVoucher bool
	// recomputed is the amount according to the packets.
	recomputed protocol.Amount
	// extremes is a monotonic queue over the reported amounts. Each sample is less favorable to P3
	// (a lower escrow, a higher voucher supply) than every later one.
	extremes []sample
}

type sample struct {
	height uint64
	amount protocol.Amount
}

func (l *ledgerAudit) getDenom(name string) *denomAudit {
	denom := l.denoms[name]
	if denom == nil {
		denom = &denomAudit{isVoucher: protocol.IsVoucherDenom(name)}
		if !l.isPruned() {
			denom.addSample(sample{}) // Genesis has no escrow and no vouchers.
		}
		l.denoms[name] = denom
	}
	return denom
}

func (d *denomAudit) addSample(added sample) {
	for len(d.extremes) > 0 {
		comparison := d.extremes[len(d.extremes)-1].amount.Cmp(added.amount)
		if comparison != 0 && (comparison > 0) == d.isVoucher {
			break
		}
		d.extremes = d.extremes[:len(d.extremes)-1]
	}
	d.extremes = append(d.extremes, added)
}

// listExtremes discards the samples below minHeight and returns the others, the least favorable first.
func (d *denomAudit) listExtremes(minHeight uint64) []sample {
	for len(d.extremes) > 0 && d.extremes[0].height < minHeight {
		d.extremes = d.extremes[1:]
	}
	return d.extremes
}

// direction says whether a packet's tokens leave the ledger's balances or enter them.
type direction bool

const (
	outbound direction = true
	inbound  direction = false
)

// moveTokens applies the packet's amount and delivery fee to the denom with the local name denomName.
func (l *ledgerAudit) moveTokens(denomName string, packet *protocol.Packet, movement direction) {
	denom := l.getDenom(denomName)
	apply := protocol.Amount.Add
	if (movement == outbound) == denom.isVoucher {
		apply = protocol.Amount.Sub
	}
	total, isValidTotal := packet.Amount.Add(packet.Fee)
	if result, ok := apply(denom.recomputed, total); ok && isValidTotal {
		denom.recomputed = result
	} else {
		l.reportf(PromiseBackedSupply, "a packet of %s %s and fee %s takes the %s of %s out of range",
			packet.Amount, denomName, packet.Fee, denom.describeAmount(), denom.recomputed)
	}
}

func (d *denomAudit) describeAmount() string {
	if d.isVoucher {
		return "voucher supply"
	}
	return "escrow"
}

// recordListing makes the listed supply the one that the block's summary must report.
func (l *ledgerAudit) recordListing(event *protocol.DenomListed) {
	if len(l.Supplies) > 0 { // The denoms of the genesis are known only from the first summary.
		l.Supplies = append(slices.Clip(l.Supplies), protocol.DenomSupply{Denom: event.Denom, Total: event.Supply})
	}
}

// checkSupplies compares the block's reported supplies with the recomputed ones, unless pruned
// history prevents that, and with those of the other ledger.
func (l *ledgerAudit) checkSupplies(block queuedBlock, isRecomputable bool) {
	summary := block.summary
	hasSameDenom := func(left, right protocol.DenomSupply) bool { return left.Denom == right.Denom }
	if len(l.Supplies) > 0 && !slices.EqualFunc(l.Supplies, summary.Supplies, hasSameDenom) {
		l.reportf(PromiseBackedSupply, "the summary's %d denoms are not the %d that were listed", len(summary.Supplies), len(l.Supplies))
	}
	for index, supply := range summary.Supplies {
		denom := l.getDenom(supply.Denom)
		reported := supply.Escrowed
		if denom.isVoucher {
			reported = supply.Total
		} else if index < len(l.Supplies) && l.Supplies[index].Total != supply.Total {
			l.reportf(PromiseBackedSupply, "the total supply of %s changed from %s to %s", supply.Denom, l.Supplies[index].Total, supply.Total)
		}
		if isRecomputable && reported != denom.recomputed {
			l.reportf(PromiseBackedSupply, "the %s of %s is %s, but the packets add up to %s", denom.describeAmount(), supply.Denom, reported, denom.recomputed)
		}
		denom.recomputed = reported
		current := sample{height: l.LastHeight, amount: reported}
		denom.addSample(current)
		l.checkBacking(supply.Denom, current, min(block.verifiedHeight, l.counterparty.LastHeight))
	}
	l.Supplies = summary.Supplies
}

// checkBacking compares current with every checked height of the other ledger that can be concurrent
// with it: those from clientHeight on. Causal order guarantees that none of them follows a later
// height of this ledger, and that each concurrent pair is compared when its second block is checked.
func (l *ledgerAudit) checkBacking(denomName string, current sample, clientHeight uint64) {
	remoteName := l.getOutboundRoute().ConvertDenom(denomName)
	describeExcess := func(remote sample) string {
		if protocol.IsVoucherDenom(denomName) {
			return l.counterparty.describeExcess(denomName, current, remote)
		}
		return l.describeExcess(remoteName, remote, current)
	}
	// The first samples are the least favorable, so those that show an excess are a prefix.
	samples := l.counterparty.getDenom(remoteName).listExtremes(clientHeight)
	excessCount := sort.Search(len(samples), func(index int) bool { return describeExcess(samples[index]) == "" })
	if excessCount == 0 {
		return
	}
	samples = samples[:excessCount]
	voucherName := denomName
	if !protocol.IsVoucherDenom(denomName) {
		voucherName = remoteName
	}
	// A block below these heights may precede the other ledger's Start block.
	index := sort.Search(len(samples), func(index int) bool { return samples[index].height >= l.getMaxRecoveredHeight() })
	if index < len(samples) && current.height >= l.counterparty.getMaxRecoveredHeight() {
		l.reportf(PromiseBackedSupply, "%s", describeExcess(samples[index]))
		l.checker.unbackedVouchers[voucherName] = true
		return
	}
	latest := samples[len(samples)-1]
	l.checker.undecidedExcesses = append(l.checker.undecidedExcesses, undecidedExcess{
		voucherName: voucherName,
		violation:   Violation{PromiseBackedSupply, l.LedgerID, l.LastHeight, describeExcess(latest)},
		heights:     map[string]uint64{l.LedgerID: current.height, l.counterparty.LedgerID: latest.height},
	})
}

// describeExcess returns "" if the escrow of l backs vouchers.
func (l *ledgerAudit) describeExcess(voucherName string, vouchers, escrow sample) string {
	if vouchers.amount.Cmp(escrow.amount) <= 0 {
		return ""
	}
	return fmt.Sprintf("the supply of %s %s at %s height %d exceeds the escrow of %s at %s height %d",
		vouchers.amount, voucherName, l.counterparty.LedgerID, vouchers.height, escrow.amount, l.LedgerID, escrow.height)
}

func (l *ledgerAudit) getOutboundRoute() protocol.Route {
	return protocol.Route{SourceID: l.LedgerID, DestinationID: l.counterparty.LedgerID}
}
