package withdrawals

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/protocol"
)

// defaultValidity is short, because a replica waits that long after a start. An expired transaction is signed again.
const defaultValidity = 24 * time.Second

// Config is the section [withdrawals] of custody.toml.
type Config struct {
	// Ledgers may pay new withdrawals. The default is both.
	Ledgers []string `toml:"ledgers,omitempty"`
	// Validity is how long a block can include a transaction.
	Validity client.Duration `toml:"validity,omitzero"`
	// Timeout and MaxFeeMultiple are those of client.TransferRequest.
	Timeout        client.Duration `toml:"timeout,omitzero"`
	MaxFeeMultiple uint64          `toml:"max_fee_multiple,omitempty"`
	// AllowedReceivers is nil if any address may receive.
	AllowedReceivers []string `toml:"allowed_receivers,omitempty"`
	// Limits, unless it is empty, lists every token that may be withdrawn.
	Limits          []Limit         `toml:"limits,omitempty"`
	EarlierPayments EarlierPayments `toml:"earlier_payments,omitempty"`
}

// Limit bounds the withdrawals of one denom from one ledger. A nil amount is unlimited.
type Limit struct {
	Ledger        string           `toml:"ledger" required:"true"`
	Denom         string           `toml:"denom" required:"true"`
	PerWithdrawal *protocol.Amount `toml:"per_withdrawal,omitempty"`
	PerDay        *protocol.Amount `toml:"per_day,omitempty"`
}

// token is a denom of one ledger.
type token struct{ ledger, denom string }

func (c Content) getToken() token { return token{c.Ledger, c.Denom} }

// policy is a validated Config.
type policy struct {
	ledgerIDs []string
	// receivers is nil if any address may receive.
	receivers map[string]bool
	limits    map[token]Limit
	// dailyLedgers have a daily limit.
	dailyLedgers []*client.Ledger
}

func newPolicy(config Config, network *client.Client) (*policy, error) {
	if err := (client.WindowOptions{Validity: config.Validity.Duration, Timeout: config.Timeout.Duration}).Validate(); err != nil {
		return nil, err
	}
	p := &policy{limits: make(map[token]Limit)}
	for _, ledger := range network.Ledgers() {
		if config.Ledgers == nil || slices.Contains(config.Ledgers, ledger.ID()) {
			p.ledgerIDs = append(p.ledgerIDs, ledger.ID())
		}
	}
	if config.Ledgers != nil && (len(p.ledgerIDs) == 0 || len(p.ledgerIDs) != len(config.Ledgers)) {
		return nil, fmt.Errorf("ledgers is %q, expected %s, %s or both", config.Ledgers, network.Ledgers()[0].ID(), network.Ledgers()[1].ID())
	}
	if config.AllowedReceivers != nil {
		p.receivers = make(map[string]bool)
	}
	for _, text := range config.AllowedReceivers {
		receiver, err := parseReceiver(network, "allowed_receivers", text)
		if err != nil {
			return nil, err
		}
		p.receivers[receiver] = true
	}
	for _, limit := range config.Limits {
		ledger, err := network.GetLedger(limit.Ledger)
		if err != nil {
			return nil, fmt.Errorf("limits: %w", err)
		}
		if _, isListed := p.limits[token{limit.Ledger, limit.Denom}]; isListed {
			return nil, fmt.Errorf("limits lists denom %s of ledger %s twice", limit.Denom, limit.Ledger)
		}
		p.limits[token{limit.Ledger, limit.Denom}] = limit
		if limit.PerDay != nil && !slices.Contains(p.dailyLedgers, ledger) {
			p.dailyLedgers = append(p.dailyLedgers, ledger)
		}
	}
	return p, nil
}

// parseReceiver returns the canonical form of an address of either ledger.
func parseReceiver(network *client.Client, field, text string) (string, error) {
	ledgerID, address, err := protocol.ParseAnyAddress(field, text)
	if err != nil {
		return "", err
	}
	if _, err := network.GetLedger(ledgerID); err != nil {
		return "", protocol.Rejectf(protocol.CodeWrongLedger, field, text, "is an address of ledger %s, which this network lacks", ledgerID)
	}
	if address == (protocol.Address{}) {
		return "", protocol.Rejectf(protocol.CodeInvalidField, field, text, "is the all-zero address, from which nobody can spend")
	}
	return protocol.FormatAddress(ledgerID, address), nil
}

// needsSettling reports whether a forgotten transaction could contradict a new withdrawal. With one paying ledger and no
// daily limit it cannot, because that ledger decides between them.
func (p *policy) needsSettling() bool { return len(p.ledgerIDs) > 1 || len(p.dailyLedgers) > 0 }

func (p *policy) getDailyLimit(content Content) *protocol.Amount {
	return p.limits[content.getToken()].PerDay
}

// listDailyTokens returns the tokens of a ledger that have a daily limit, sorted by denom.
func (p *policy) listDailyTokens(ledgerID string) (tokens []token) {
	for key, limit := range p.limits {
		if key.ledger == ledgerID && limit.PerDay != nil {
			tokens = append(tokens, key)
		}
	}
	slices.SortFunc(tokens, func(left, right token) int { return cmp.Compare(left.denom, right.denom) })
	return tokens
}

func refusef(code, format string, arguments ...any) error {
	return httpapi.Errorf(http.StatusUnprocessableEntity, code, format, arguments...)
}

// checkContent applies every rule but the daily limit.
func (p *policy) checkContent(content Content) error {
	limit, isListed := p.limits[content.getToken()]
	switch {
	case !slices.Contains(p.ledgerIDs, content.Ledger):
		return refusef("ledger_not_allowed", "the service pays only from ledger %s", p.ledgerIDs[0])
	case p.receivers != nil && !p.receivers[content.Receiver]:
		return refusef("receiver_not_allowed", "receiver %s is not among allowed_receivers", content.Receiver)
	case len(p.limits) > 0 && !isListed:
		return refusef("denom_not_allowed", "the configured limits do not list denom %s of ledger %s", content.Denom, content.Ledger)
	case content.Amount.Cmp(*cmp.Or(limit.PerWithdrawal, &content.Amount)) > 0:
		return refusef("limit_exceeded", "amount %s exceeds the limit of %s %s per withdrawal", content.Amount, limit.PerWithdrawal, content.Denom)
	}
	return nil
}
