package audit

import (
	"slices"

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

// findExtreme discards the samples below minHeight and returns the least favorable of the others.
func (d *denomAudit) findExtreme(minHeight uint64) (extreme sample, found bool) {
	for ; len(d.extremes) > 0; d.extremes = d.extremes[1:] {
		if d.extremes[0].height >= minHeight {
			return d.extremes[0], true
		}
	}
	return sample{}, false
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
	if current.height < l.counterparty.getMaxRecoveredHeight() {
		return // This block may precede the other ledger's Start block.
	}
	clientHeight = max(clientHeight, l.getMaxRecoveredHeight())
	remoteName := l.getOutboundRoute().ConvertDenom(denomName)
	switch remote, found := l.counterparty.getDenom(remoteName).findExtreme(clientHeight); {
	case !found:
	case protocol.IsVoucherDenom(denomName):
		l.compareWithEscrow(denomName, current, l.counterparty, remote)
	default:
		l.compareWithEscrow(remoteName, remote, l, current)
	}
}

func (l *ledgerAudit) compareWithEscrow(voucherName string, vouchers sample, home *ledgerAudit, escrow sample) {
	if vouchers.amount.Cmp(escrow.amount) > 0 {
		l.reportf(PromiseBackedSupply, "the supply of %s %s at %s height %d exceeds the escrow of %s at %s height %d",
			vouchers.amount, voucherName, home.counterparty.LedgerID, vouchers.height, escrow.amount, home.LedgerID, escrow.height)
	}
}

func (l *ledgerAudit) getOutboundRoute() protocol.Route {
	return protocol.Route{SourceID: l.LedgerID, DestinationID: l.counterparty.LedgerID}
}
