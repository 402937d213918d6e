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

// Ledger describes the heights FirstHeight to Height of one ledger. Height is 0 before the first block.
type Ledger struct {
	ID                   string    `json:"id"`
	BlockIntervalSeconds float64   `json:"block_interval_s"`
	FirstHeight          uint64    `json:"first_height"`
	Height               uint64    `json:"height"`
	Time                 time.Time `json:"time"`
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

// BuildReport returns the current state, with charts of the ChartWindow that ends at now.
func (t *Tracker) BuildReport(now time.Time) Report {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report := Report{Time: now.UTC(), Backing: []Backing{}}
	for index, history := range t.ledgers {
		counterparty, latest := t.ledgers[1-index], history.getLatest()
		report.Ledgers[index] = Ledger{
			ID: history.route.SourceID, BlockIntervalSeconds: history.blockInterval.Seconds(),
			FirstHeight: history.firstHeight, Height: latest.height, Time: latest.time,
			ClientHeight: history.summary.ClientHeight, ClientFrozen: history.summary.ClientFrozen,
			Outbound:   buildCharts(history, counterparty, now.Add(-ChartWindow)),
			Validators: history.listValidators(),
			Relayers:   history.earnings.listRelayers(history.route.SourceID), RelayerCount: history.earnings.relayers.Len(),
		}
		report.Backing = append(report.Backing, compareBacking(history, counterparty)...)
	}
	return report
}

func (h *ledgerHistory) listValidators() []Validator {
	validators := make([]Validator, len(h.validators))
	for index, member := range h.validators {
		address := member.PublicKey.Address()
		validators[index] = Validator{
			Address: protocol.FormatAddress(h.route.SourceID, address), PublicKey: member.PublicKey,
			PowerShare: float64(member.Power) / float64(h.validators.TotalPower()), Proposals: h.proposals[address],
		}
	}
	return validators
}

func compareBacking(home, remote *ledgerHistory) (rows []Backing) {
	isConsistentCut := home.summary.ClientHeight <= remote.getLatest().height && remote.summary.ClientHeight <= home.getLatest().height
	for _, native := range home.summary.Supplies {
		voucherDenom := protocol.FormatVoucherDenom(home.route.SourceID, native.Denom)
		voucherIndex := slices.IndexFunc(remote.summary.Supplies, func(supply protocol.DenomSupply) bool { return supply.Denom == voucherDenom })
		if voucherIndex < 0 {
			continue
		}
		row := Backing{Ledger: home.route.SourceID, Denom: native.Denom, Escrowed: native.Escrowed, Vouchers: remote.summary.Supplies[voucherIndex].Total}
		switch inFlight, isBacked := row.Escrowed.Sub(row.Vouchers); {
		case isBacked:
			row.Verdict, row.InFlight = VerdictBacked, inFlight
		case isConsistentCut:
			row.Verdict = VerdictUnbacked
		default:
			row.Verdict = VerdictSyncing
		}
		rows = append(rows, row)
	}
	return rows
}
