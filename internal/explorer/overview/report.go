package overview

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// Report describes both ledgers at Time.
type Report struct {
	Time    time.Time `json:"time"`
	Ledgers [2]Ledger `json:"ledgers"`
	Backing []Backing `json:"backing"`
}

// Ledger describes one ledger, whose history has no gap from FirstHeight to Height. Height is 0 before the
// first block.
type Ledger struct {
	ID                   string    `json:"id"`
	BlockIntervalSeconds float64   `json:"block_interval_s"`
	FirstHeight          uint64    `json:"first_height"`
	Height               uint64    `json:"height"`
	Time                 time.Time `json:"time"`
	// CountedHeights names the blocks that Validators and Relayers cover.
	CountedHeights string `json:"counted_heights"`
	// ClientHeight and ClientFrozen describe this ledger's light client of the other ledger.
	ClientHeight uint64 `json:"client_height"`
	ClientFrozen bool   `json:"client_frozen"`
	// Outbound describes the transfers that leave this ledger.
	Outbound   Charts      `json:"outbound"`
	Validators []Validator `json:"validators"`
	// Relayers lists the busiest of RelayerCount fee receivers.
	Relayers     []Relayer `json:"relayers"`
	RelayerCount int       `json:"relayer_count"`
}

// Validator is a member of the set that signed a ledger's latest block.
type Validator struct {
	Address    string             `json:"address"`
	PublicKey  protocol.PublicKey `json:"public_key"`
	PowerShare float64            `json:"power_share"`
	Proposals
}

// Proposals counts the finalized blocks that a validator proposed.
type Proposals struct {
	Count      int    `json:"proposed_count"`
	LastHeight uint64 `json:"last_proposed_height"`
}

// Verdict is the result of comparing a denom's escrow with its vouchers.
type Verdict string

// Verdicts.
const (
	VerdictBacked   Verdict = "backed"
	VerdictUnbacked Verdict = "unbacked"
	// VerdictSyncing means that one ledger has acted on a block of the other that is not added yet,
	// so that vouchers may exceed the escrow without a violation.
	VerdictSyncing Verdict = "syncing"
)

// Backing compares the escrow of a native denom on Ledger with its vouchers on the other ledger.
type Backing struct {
	Ledger   string          `json:"ledger"`
	Denom    string          `json:"denom"`
	Escrowed protocol.Amount `json:"escrowed"`
	Vouchers protocol.Amount `json:"vouchers"`
	// InFlight is Escrowed less Vouchers under VerdictBacked, and otherwise 0.
	InFlight protocol.Amount `json:"in_flight"`
	Verdict  Verdict         `json:"verdict"`
}

// BuildReport returns the current state, with charts of the ChartWindow that ends at now. validators holds each
// ledger's current set.
func BuildReport(trackers [2]*Tracker, validators [2]protocol.ValidatorSet, now time.Time) Report {
	for _, t := range trackers {
		t.mutex.Lock()
		defer t.mutex.Unlock()
	}
	report := Report{Time: now.UTC(), Backing: []Backing{}}
	for index, t := range trackers {
		counterparty := trackers[1-index]
		report.Ledgers[index] = Ledger{
			ID:                   t.route.SourceID,
			BlockIntervalSeconds: t.blockInterval.Seconds(),
			FirstHeight:          max(1, t.getLatestRange().First),
			Height:               t.getLatest().Height,
			CountedHeights:       t.Counted.String(),
			Time:                 t.getLatest().Time,
			ClientHeight:         t.Summary.ClientHeight,
			ClientFrozen:         t.Summary.ClientFrozen,
			Outbound:             buildCharts(t, counterparty, now.Add(-ChartWindow)),
			Validators:           t.listValidators(validators[index]),
			Relayers:             t.Relayers.listRelayers(t.route.SourceID),
			RelayerCount:         len(t.Relayers),
		}
		report.Backing = append(report.Backing, compareBacking(t, counterparty)...)
	}
	return report
}

func (t *Tracker) listValidators(set protocol.ValidatorSet) []Validator {
	validators := make([]Validator, len(set))
	for index, member := range set {
		address := member.PublicKey.Address()
		validators[index] = Validator{
			Address:    protocol.FormatAddress(t.route.SourceID, address),
			PublicKey:  member.PublicKey,
			PowerShare: float64(member.Power) / float64(set.TotalPower()),
			Proposals:  t.Proposals[address],
		}
	}
	return validators
}

func compareBacking(home, remote *Tracker) (rows []Backing) {
	isConsistentCut := home.Summary.ClientHeight <= remote.getLatest().Height && remote.Summary.ClientHeight <= home.getLatest().Height
	for _, native := range home.Summary.Supplies {
		voucherDenom := protocol.FormatVoucherDenom(home.route.SourceID, native.Denom)
		voucherIndex := slices.IndexFunc(remote.Summary.Supplies, func(supply protocol.DenomSupply) bool { return supply.Denom == voucherDenom })
		if voucherIndex < 0 {
			continue
		}
		row := Backing{Ledger: home.route.SourceID, Denom: native.Denom, Escrowed: native.Escrowed, Vouchers: remote.Summary.Supplies[voucherIndex].Total}
		switch inFlight, isBacked := row.Escrowed.Sub(row.Vouchers); {
		case isBacked:
			row.Verdict = VerdictBacked
			row.InFlight = inFlight
		case isConsistentCut:
			row.Verdict = VerdictUnbacked
		default:
			row.Verdict = VerdictSyncing
		}
		rows = append(rows, row)
	}
	return rows
}
