package scenario

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/link"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// Sites spreads the processes over Count sites. Clients are outside all of them.
type Sites struct {
	Count           int          `json:"count"`
	RoundTrip       Milliseconds `json:"round_trip_ms"`
	ClientRoundTrip Milliseconds `json:"client_round_trip_ms"`
}

// Milliseconds is a duration.
type Milliseconds float64

// Duration converts m.
func (m Milliseconds) Duration() time.Duration {
	return time.Duration(float64(m) * float64(time.Millisecond))
}

// GetLinkConditions returns the network between the processes called from and to. from may be devnet.ClientName.
func (s *Scenario) GetLinkConditions(from, to string) (conditions link.Conditions) {
	source := parseProcessName(from)
	target := parseProcessName(to)
	if source == nil {
		conditions.RoundTrip = s.Sites.ClientRoundTrip.Duration()
	} else if s.getSiteIndex(source) != s.getSiteIndex(target) {
		conditions.RoundTrip = s.Sites.RoundTrip.Duration()
	}
	// Between two consecutive boundaries, the set of active faults is constant.
	var boundaries []Seconds
	for _, fault := range s.Faults {
		if fault.Action.AffectsLinks() {
			boundaries = append(boundaries, fault.At, fault.At+fault.Duration)
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index, offset := range boundaries {
		if s.isBlocked(source, target, offset) {
			conditions.Outages = append(conditions.Outages, link.Outage{Start: offset.Duration(), End: boundaries[index+1].Duration()})
		}
	}
	return conditions
}

// isBlocked reports whether, at offset, a cut separates the two processes or a partition's side holds only one.
func (s *Scenario) isBlocked(first, second *devnet.Process, offset Seconds) bool {
	// sides holds, by the start of a partition, whether it includes each of the two.
	sides := make(map[Seconds][2]bool)
	for _, fault := range s.Faults {
		if offset < fault.At || offset >= fault.At+fault.Duration {
			continue
		}
		hasFirst := fault.Target.Matches(first)
		hasSecond := fault.Target.Matches(second)
		if fault.Action == ActionCut && ((hasFirst && fault.Peers.Matches(second)) || (hasSecond && fault.Peers.Matches(first))) {
			return true
		}
		if fault.Action == ActionPartition {
			sides[fault.At] = [2]bool{sides[fault.At][0] || hasFirst, sides[fault.At][1] || hasSecond}
		}
	}
	for _, side := range sides {
		if side[0] != side[1] {
			return true
		}
	}
	return false
}

// getSiteIndex counts relayers over all behaviors, in the order in which a devnet assigns them to hosts.
func (s *Scenario) getSiteIndex(process *devnet.Process) int {
	index := process.Index
	for behavior, count := range s.Relayers {
		if behavior < process.Group {
			index += count
		}
	}
	return index % s.Sites.Count
}

// parseProcessName returns the fields of a devnet's process that its name determines, or nil for a client.
func parseProcessName(name string) *devnet.Process {
	elements := strings.Split(name, "/")
	index, err := strconv.Atoi(elements[len(elements)-1])
	switch role := devnet.Role(elements[0]); {
	case err != nil:
		return nil
	case role == devnet.RoleGateway:
		return &devnet.Process{Role: role, Index: index}
	case role == devnet.RoleRelayer:
		return &devnet.Process{Role: role, Group: elements[1], Index: index}
	default:
		return &devnet.Process{Role: devnet.RoleValidator, LedgerID: elements[0], Index: index}
	}
}
