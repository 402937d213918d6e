package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/proofrelay/proofrelay/internal/devnet"
)

const (
	wildcard     = "*"
	gatewayScope = "gateway"
)

// Target selects processes by name: LEDGER/validator/INDEX, relayer/BEHAVIOR/INDEX or gateway/INDEX. Any element
// may be "*", and INDEX may be an inclusive range such as "1-6".
type Target struct {
	text                  string
	scope, group          string
	firstIndex, lastIndex int
}

// ParseTarget parses the text form of a Target.
func ParseTarget(text string) (Target, error) {
	elements := strings.Split(text, "/")
	if len(elements) == 2 && elements[0] == gatewayScope {
		elements = slices.Insert(elements, 1, "")
	}
	if len(elements) != 3 {
		return Target{}, fmt.Errorf("target is %q, expected LEDGER/validator/INDEX, relayer/BEHAVIOR/INDEX or gateway/INDEX", text)
	}
	target := Target{text: text, scope: elements[0], group: elements[1], lastIndex: math.MaxInt}
	if elements[2] == wildcard {
		return target, nil
	}
	firstText, lastText, isRange := strings.Cut(elements[2], "-")
	if !isRange {
		lastText = firstText
	}
	var firstErr, lastErr error
	target.firstIndex, firstErr = strconv.Atoi(firstText)
	target.lastIndex, lastErr = strconv.Atoi(lastText)
	if firstErr != nil || lastErr != nil || target.firstIndex > target.lastIndex {
		return Target{}, fmt.Errorf("target %q has index %q, expected a number, FIRST-LAST or *", text, elements[2])
	}
	return target, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Target) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTarget(string(text))
	return err
}

func (t Target) String() string { return t.text }

// Matches reports whether the target selects process. No target selects nil, which stands for a client.
func (t Target) Matches(process *devnet.Process) bool {
	if process == nil {
		return false
	}
	matchesGroup := t.matchesGroup(string(process.Role), process.Group)
	if process.Role == devnet.RoleValidator {
		matchesGroup = t.matchesGroup(process.LedgerID, string(process.Role))
	}
	return matchesGroup && t.firstIndex <= process.Index && process.Index <= t.lastIndex
}

func (t Target) matchesGroup(scope, group string) bool {
	if scope == gatewayScope {
		group = "" // The name of a gateway does not depend on its behavior.
	}
	return (t.scope == wildcard || t.scope == scope) && (t.group == wildcard || t.group == group)
}

// checkTarget requires that target selects a process, and names no index past the last process.
func (s *Scenario) checkTarget(key string, target Target) error {
	processCount := 0
	if target.matchesGroup(gatewayScope, "") {
		processCount = s.Gateways
	}
	for ledgerID, count := range s.Validators {
		if target.matchesGroup(ledgerID, string(devnet.RoleValidator)) {
			processCount = max(processCount, count)
		}
	}
	for behavior, count := range s.Relayers {
		if target.matchesGroup(string(devnet.RoleRelayer), behavior) {
			processCount = max(processCount, count)
		}
	}
	if processCount == 0 {
		return fmt.Errorf("%s %q matches no process of the scenario", key, target)
	}
	if target.lastIndex != math.MaxInt && target.lastIndex >= processCount {
		return fmt.Errorf("%s %q has index %d, expected 0 to %d", key, target, target.lastIndex, processCount-1)
	}
	return nil
}
