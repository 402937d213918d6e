package protocol

import (
	"math/bits"
	"strings"

	"github.com/holiman/uint256"
)

// MaxAmountSize is the longest encoding of an Amount: a length byte and 32 value bytes.
const MaxAmountSize = 33

// Amount is an unsigned 256-bit number of base units. It is comparable with ==, its zero value is
// 0, and its text form is decimal.
type Amount struct {
	value uint256.Int
}

// NewAmount returns value as an Amount.
func NewAmount(value uint64) Amount { return Amount{uint256.Int{value}} }

// ParseAmount parses a decimal integer. field names the input in an error.
func ParseAmount(field, text string) (Amount, error) {
	digits := strings.TrimSpace(text)
	if digits == "" || strings.Trim(digits, "0123456789") != "" {
		return Amount{}, Rejectf(CodeInvalidField, field, text, "expected a whole number of base units, digits only")
	}
	var amount Amount
	if err := amount.value.SetFromDecimal(digits); err != nil {
		return Amount{}, Rejectf(CodeInvalidField, field, text, "overflows 256 bits")
	}
	return amount, nil
}

// Add returns a + other. ok is false if the sum overflows.
func (a Amount) Add(other Amount) (sum Amount, ok bool) {
	_, overflow := sum.value.AddOverflow(&a.value, &other.value)
	return sum, !overflow
}

// Sub returns a - other. ok is false if other exceeds a.
func (a Amount) Sub(other Amount) (difference Amount, ok bool) {
	_, underflow := difference.value.SubOverflow(&a.value, &other.value)
	return difference, !underflow
}

// Mul returns a * factor. ok is false if the product overflows.
func (a Amount) Mul(factor uint64) (product Amount, ok bool) {
	_, overflow := product.value.MulOverflow(&a.value, &uint256.Int{factor})
	return product, !overflow
}

// DivMod returns a / divisor, rounded down, and the remainder. divisor must not be 0.
func (a Amount) DivMod(divisor uint64) (quotient Amount, remainder uint64) {
	for index := len(a.value) - 1; index >= 0; index-- {
		if remainder != 0 || a.value[index] != 0 {
			quotient.value[index], remainder = bits.Div64(remainder, a.value[index], divisor)
		}
	}
	return quotient, remainder
}

// Cmp returns -1, 0 or 1 as a is less than, equal to or greater than other.
func (a Amount) Cmp(other Amount) int { return a.value.Cmp(&other.value) }

// IsZero reports whether a is 0.
func (a Amount) IsZero() bool { return a.value.IsZero() }

// Uint64 returns a as a uint64. ok is false if it does not fit.
func (a Amount) Uint64() (value uint64, ok bool) { return a.value.Uint64(), a.value.IsUint64() }

// Float64 returns the nearest float64, for metrics.
func (a Amount) Float64() float64 { return a.value.Float64() }

func (a Amount) String() string { return a.value.Dec() }

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAmount("amount", string(text))
	return err
}

// SplitFee divides a transfer's fee. relayShare, a third rounded down, is paid once for delivery
// and once for settlement; validatorShare is the rest.
func SplitFee(fee Amount) (relayShare, validatorShare Amount) {
	relayShare, remainder := fee.DivMod(3)
	validatorShare.value.AddUint64(&relayShare.value, remainder)
	return relayShare, validatorShare
}

// AppendAmount appends a length byte and the big-endian value without leading zero bytes.
func AppendAmount(buffer []byte, amount Amount) []byte {
	length := amount.value.ByteLen()
	bigEndian := amount.value.Bytes32()
	return append(append(buffer, byte(length)), bigEndian[len(bigEndian)-length:]...)
}

// ReadAmount reads the encoding of AppendAmount.
func (r *Reader) ReadAmount(field string) (amount Amount) {
	length := int(r.ReadUint8(field))
	if length >= MaxAmountSize {
		r.Failf(field, "a value of %d bytes overflows 256 bits", length)
		return amount
	}
	bigEndian := r.ReadFixed(field, length)
	if len(bigEndian) > 0 && bigEndian[0] == 0 {
		r.Failf(field, "value has a leading zero byte")
		return amount
	}
	amount.value.SetBytes(bigEndian)
	return amount
}
