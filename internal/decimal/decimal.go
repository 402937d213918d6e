// Package decimal parses the numbers and durations that people type in flags and files. Every number is
// in base 10, so a leading zero changes nothing.
package decimal

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"
)

const hoursPerDay = 24

var (
	integerPattern = regexp.MustCompile(`^[+-]?[0-9]+(_[0-9]+)*$`)
	daysPattern    = regexp.MustCompile(`^([0-9.]+)d([0-9].*)?$`)
)

// NormalizeInteger returns text without underscores between digits, a plus sign and leading zeros.
func NormalizeInteger(text string) (string, error) {
	text = strings.TrimSpace(text)
	if !integerPattern.MatchString(text) {
		return "", errors.New("expected a decimal integer, such as 1000 or 1_000")
	}
	digits := strings.TrimLeft(strings.ReplaceAll(text, "_", ""), "+-0")
	if text[0] == '-' && digits != "" {
		return "-" + digits, nil
	}
	return cmp.Or(digits, "0"), nil
}

// ParseDuration extends time.ParseDuration by a leading number of days of 24 hours, as in "7d" or "1d12h".
func ParseDuration(text string) (time.Duration, error) {
	dayCount := "0"
	remainder := strings.TrimSpace(text)
	if match := daysPattern.FindStringSubmatch(remainder); match != nil {
		dayCount = match[1]
		remainder = cmp.Or(match[2], "0")
	}
	daysAsHours, daysErr := time.ParseDuration(dayCount + "h")
	duration, err := time.ParseDuration(remainder)
	if daysErr != nil || err != nil || daysAsHours > (math.MaxInt64-max(duration, 0))/hoursPerDay {
		return 0, fmt.Errorf("%.100q is not a duration with a unit, such as 500ms, 30s, 10m, 12h or 7d, below 292 years",
			text)
	}
	return daysAsHours*hoursPerDay + duration, nil
}
