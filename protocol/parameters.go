package protocol

import (
	"regexp"
	"strings"
	"time"
)

// Bounds of the parameters that governance sets.
const (
	// MaxDenoms is the most denoms of one ledger, native ones and vouchers together.
	MaxDenoms       = 2 * MaxNativeDenoms
	MaxSymbolLength = 16
	MaxDecimals     = 36
	// MaxTransactionRate is the highest LedgerLimits.MaxTransactionsPerSecond.
	MaxTransactionRate = 1_000_000
	// MaxChannelDepositMultiplier is the highest LedgerLimits.ChannelDepositMultiplier.
	MaxChannelDepositMultiplier = 1_000_000_000
	// MaxTimeout bounds how far a version 2 transfer's timeout_height may be ahead, and so how long a
	// packet that the destination declined waits for its refund.
	MaxTimeout = 30 * 24 * time.Hour
	// MaxFlowWindowSeconds is the longest FlowLimit.WindowSeconds.
	MaxFlowWindowSeconds = uint64(MaxTimeout / time.Second)
)

var symbolPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9.]*$`)

// LedgerLimits are the parameters of a version 2 ledger that belong to no denom.
type LedgerLimits struct {
	// MaxTransactionsPerSecond scales the limits of a block.
	MaxTransactionsPerSecond uint64 `json:"max_transactions_per_second" toml:"max_transactions_per_second"`
	// ChannelDepositMultiplier times the minimum fee of OpenChannel.FeeDenom is a channel's deposit.
	ChannelDepositMultiplier uint64 `json:"channel_deposit_multiplier" toml:"channel_deposit_multiplier"`
}

// NewDefaultLimits returns the limits of a genesis that sets none, and those after an upgrade.
func NewDefaultLimits() LedgerLimits {
	return LedgerLimits{MaxTransactionsPerSecond: 40_000, ChannelDepositMultiplier: 1000}
}

// Validate checks the range of each limit.
func (l LedgerLimits) Validate() error {
	if rate := l.MaxTransactionsPerSecond; rate == 0 || rate > MaxTransactionRate {
		return Rejectf(CodeInvalidField, "max_transactions_per_second", rate, "expected 1 to %d", MaxTransactionRate)
	}
	if multiplier := l.ChannelDepositMultiplier; multiplier == 0 || multiplier > MaxChannelDepositMultiplier {
		return Rejectf(CodeInvalidField, "channel_deposit_multiplier", multiplier, "expected 1 to %d", MaxChannelDepositMultiplier)
	}
	return nil
}

// AppendLedgerLimits appends the encoding of limits.
func AppendLedgerLimits(buffer []byte, limits LedgerLimits) []byte {
	return AppendUvarint(AppendUvarint(buffer, limits.MaxTransactionsPerSecond), limits.ChannelDepositMultiplier)
}

func (r *Reader) readLedgerLimits() LedgerLimits {
	return LedgerLimits{
		MaxTransactionsPerSecond: r.ReadUvarint("max_transactions_per_second"),
		ChannelDepositMultiplier: r.ReadUvarint("channel_deposit_multiplier"),
	}
}

// FlowLimit bounds the net amount of a denom that crosses one ledger's boundary within a window. The
// zero value is no limit.
type FlowLimit struct {
	WindowSeconds uint64 `json:"window_seconds"`
	// MaxOutflow and MaxInflow are zero for no limit in that direction.
	MaxOutflow Amount `json:"max_outflow"`
	MaxInflow  Amount `json:"max_inflow"`
}

func (f FlowLimit) validate() error {
	hasLimit := !f.MaxOutflow.IsZero() || !f.MaxInflow.IsZero()
	if hasLimit != (f.WindowSeconds > 0) || f.WindowSeconds > MaxFlowWindowSeconds {
		return Rejectf(CodeInvalidField, "window_seconds", f.WindowSeconds,
			"expected 1 to %d with max_outflow or max_inflow, and 0 without", MaxFlowWindowSeconds)
	}
	return nil
}

// DenomParameters describes one denom on one ledger.
type DenomParameters struct {
	// Name is a native denom, or a voucher such as "kestrel/uusd".
	Name       string `json:"name"`
	MinimumFee Amount `json:"minimum_fee"`
	// Symbol and Decimals are for display: 10^Decimals base units are 1 Symbol. Symbol may be empty.
	Symbol   string `json:"symbol"`
	Decimals uint8  `json:"decimals"`
	// Paused stops transfers out of the ledger and credits into it. Sends and refunds continue.
	Paused    bool      `json:"paused"`
	FlowLimit FlowLimit `json:"flow_limit"`
}

// Validate checks the syntax and range of each field.
func (d *DenomParameters) Validate() error {
	baseDenom := d.Name
	if homeLedgerID, suffix, isVoucher := strings.Cut(d.Name, "/"); isVoucher {
		if err := ValidateLedgerID(homeLedgerID); err != nil {
			return err
		}
		baseDenom = suffix
	}
	if err := ValidateBaseDenom(baseDenom); err != nil {
		return err
	}
	if d.Symbol != "" && (len(d.Symbol) > MaxSymbolLength || !symbolPattern.MatchString(d.Symbol)) {
		return Rejectf(CodeInvalidField, "symbol", d.Symbol,
			"expected up to %d letters, digits and periods, starting with a letter", MaxSymbolLength)
	}
	if d.Decimals > MaxDecimals || (d.Decimals > 0 && d.Symbol == "") {
		return Rejectf(CodeInvalidField, "decimals", d.Decimals, "expected 0 to %d, and 0 without a symbol", MaxDecimals)
	}
	return d.FlowLimit.validate()
}

// FormatAmount returns amount in display units, such as "1.5 USD", or "" if the denom has no symbol.
func (d *DenomParameters) FormatAmount(amount Amount) string {
	if d.Symbol == "" {
		return ""
	}
	digits := amount.String()
	digits = strings.Repeat("0", max(0, int(d.Decimals)+1-len(digits))) + digits
	pointIndex := len(digits) - int(d.Decimals)
	fraction := strings.TrimRight(digits[pointIndex:], "0")
	return strings.TrimSuffix(digits[:pointIndex]+"."+fraction, ".") + " " + d.Symbol
}

// AppendDenomParameters appends the encoding of denom.
func AppendDenomParameters(buffer []byte, denom *DenomParameters) []byte {
	buffer = AppendAmount(AppendBytes(buffer, denom.Name), denom.MinimumFee)
	buffer = AppendBool(append(AppendBytes(buffer, denom.Symbol), denom.Decimals), denom.Paused)
	return AppendFlowLimit(buffer, denom.FlowLimit)
}

// AppendFlowLimit appends the encoding of limit.
func AppendFlowLimit(buffer []byte, limit FlowLimit) []byte {
	return AppendAmount(AppendAmount(AppendUvarint(buffer, limit.WindowSeconds), limit.MaxOutflow), limit.MaxInflow)
}

func (r *Reader) readDenomParameters() DenomParameters {
	return DenomParameters{
		Name:       r.ReadString("denom", MaxDenomLength),
		MinimumFee: r.ReadAmount("minimum_fee"),
		Symbol:     r.ReadString("symbol", MaxSymbolLength),
		Decimals:   r.ReadUint8("decimals"),
		Paused:     r.ReadBool("paused"),
		FlowLimit: FlowLimit{
			WindowSeconds: r.ReadUvarint("window_seconds"),
			MaxOutflow:    r.ReadAmount("max_outflow"),
			MaxInflow:     r.ReadAmount("max_inflow"),
		},
	}
}

// LedgerParameters is the value of BuildParametersKey on a version 2 ledger.
type LedgerParameters struct {
	Limits LedgerLimits `json:"limits"`
	// Denoms is in the order of the denom indexes of balance proofs. Entries are only appended.
	Denoms []DenomParameters `json:"denoms"`
}

// Encode returns the value stored in the protocol tree.
func (p *LedgerParameters) Encode() []byte {
	buffer := AppendUvarint(AppendLedgerLimits(nil, p.Limits), uint64(len(p.Denoms)))
	for index := range p.Denoms {
		buffer = AppendDenomParameters(buffer, &p.Denoms[index])
	}
	return buffer
}

// DecodeLedgerParameters parses the encoding of LedgerParameters.Encode.
func DecodeLedgerParameters(encoded []byte) (*LedgerParameters, error) {
	const minDenomSize = 8
	reader := NewReader(encoded)
	parameters := &LedgerParameters{Limits: reader.readLedgerLimits()}
	parameters.Denoms = make([]DenomParameters, reader.ReadListCount("denoms", MaxDenoms, minDenomSize))
	for index := range parameters.Denoms {
		parameters.Denoms[index] = reader.readDenomParameters()
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return parameters, nil
}

// FindDenom returns the denom with the given name, or nil.
func (p *LedgerParameters) FindDenom(name string) *DenomParameters {
	for index := range p.Denoms {
		if p.Denoms[index].Name == name {
			return &p.Denoms[index]
		}
	}
	return nil
}
