package tomlfile

import (
	"encoding"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/proofrelay/proofrelay/internal/decimal"
)

// target is the destination of a value.
type target struct {
	path        string
	goType      reflect.Type
	keyPosition unstable.Range
}

// scalar is a value that is neither a table nor an array.
type scalar struct {
	target
	kind unstable.Kind
	// text has no quotes or escapes.
	text     string
	position unstable.Range
}

// normalizeScalars checks each scalar, and returns the file with its numbers in the form that the decoder
// accepts.
func (o *outline) normalizeScalars() (normalized []byte, _ error) {
	text := o.parser.Data()
	var offset uint32
	for _, value := range o.scalars {
		replacement, err := value.normalizeText()
		if err != nil {
			return nil, fmt.Errorf("line %d: key %q: %w", o.getLine(value.keyPosition), value.path, err)
		}
		if replacement != "" {
			normalized = append(append(normalized, text[offset:value.position.Offset]...), replacement...)
			offset = value.position.Offset + value.position.Length
		}
	}
	return append(normalized, text[offset:]...), nil
}

// normalizeText returns the TOML text that replaces s, or "" to keep it.
func (s scalar) normalizeText() (string, error) {
	value := reflect.New(s.goType)
	unmarshaler, isText := value.Interface().(encoding.TextUnmarshaler)
	switch {
	case s.goType == reflect.TypeFor[time.Time]() && s.kind != unstable.String:
		// A local time would give readers in different time zones different instants.
		if s.kind != unstable.DateTime {
			return "", fmt.Errorf("%.100s has no UTC offset, expected a time such as 2030-01-01T00:00:00Z", s.text)
		}
	case isText:
		digits, err := decimal.NormalizeInteger(s.text)
		// A quoted hash may consist of digits, and must keep its leading zeros.
		if err == nil && (s.kind == unstable.Integer || strings.Contains(s.text, "_")) {
			return strconv.Quote(digits), unmarshaler.UnmarshalText([]byte(digits))
		}
		return "", unmarshaler.UnmarshalText([]byte(s.text))
	case value.Elem().CanInt() || value.Elem().CanUint():
		return s.normalizeInteger(value.Elem().CanInt())
	}
	return "", nil
}

func (s scalar) normalizeInteger(isSigned bool) (string, error) {
	digits, err := decimal.NormalizeInteger(s.text)
	if err != nil {
		return "", fmt.Errorf("value is %.100q, %w", s.text, err)
	}
	if isSigned {
		_, err = strconv.ParseInt(digits, 10, s.goType.Bits())
	} else {
		_, err = strconv.ParseUint(digits, 10, s.goType.Bits())
	}
	if err != nil {
		return "", fmt.Errorf("value %.100s is outside the range of %s", s.text, s.goType.Kind())
	}
	return digits, nil
}
