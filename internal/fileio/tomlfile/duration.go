package tomlfile

import "time"

// Duration is a time.Duration whose text form is that of time.ParseDuration, such as "2s". It is a
// struct so that a bare number, which has no unit, is an error.
type Duration struct {
	time.Duration
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}
