package tomlfile

import (
	"time"

	"github.com/proofrelay/proofrelay/internal/decimal"
)

// Duration is a time.Duration whose text form is that of decimal.ParseDuration, such as "7d". It is a
// struct so that a bare number, which has no unit, is an error.
type Duration struct {
	time.Duration
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = decimal.ParseDuration(string(text))
	return err
}
