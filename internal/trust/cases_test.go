package trust

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/protocol"
)

// sharedCases is testdata/cases.json, which sdk/typescript/test/trust.test.ts runs too.
type sharedCases struct {
	Quorums []struct {
		Roster
		Name     string
		Parties  []string
		IsQuorum bool
	}
	Confirmations []struct {
		Roster
		Name string
		// A step is a claim of Party or, with IsChange, a change that Set signed.
		Steps []struct {
			Party          string
			IsChange       bool
			Set            string
			Height         uint64
			Seconds        int64
			ExpectedSet    string
			ExpectedHeight uint64
		}
	}
}

func loadCases(t *testing.T) (cases sharedCases) {
	encoded, err := os.ReadFile("testdata/cases.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &cases))
	return cases
}

// parseParty parses "o" for an operator or "v" for a validator, and a digit.
func parseParty(text string) Party {
	return Party{IsOperator: text[0] == 'o', Index: int(text[1] - '0')}
}

func newSigningState(setName string) (state SigningState) {
	copy(state.ValidatorsHash[:], setName)
	return state
}

func TestQuorum(t *testing.T) {
	for _, test := range loadCases(t).Quorums {
		var tally Tally
		for _, party := range test.Parties {
			tally.Add(parseParty(party))
		}
		require.Equal(t, test.IsQuorum, test.Roster.IsQuorum(tally), test.Name)
	}
}

func TestConfirmation(t *testing.T) {
	for _, test := range loadCases(t).Confirmations {
		tracker := NewTracker(protocol.LedgerIdentity{}, nil, test.Roster)
		for index, step := range test.Steps {
			now := bootclock.Time{}.Add(time.Duration(step.Seconds) * time.Second)
			if step.IsChange {
				tracker.recordChangeHeight(newSigningState(step.Set), step.Height)
			} else {
				tracker.RecordClaim(parseParty(step.Party), Claim{SigningState: newSigningState(step.Set), Height: step.Height, RequestTime: now})
			}
			confirmed, _ := tracker.FindConfirmed(now.Add(-ConfirmationLifetime))
			require.Equal(t, newSigningState(step.ExpectedSet), confirmed.SigningState, "%s, step %d", test.Name, index)
			require.Equal(t, step.ExpectedHeight, confirmed.Height, "%s, step %d", test.Name, index)
		}
	}
}

// Retired keys can sign enough changes to evict the current set from a Tracker.
func TestUnknownSetIncludesNoHonestSigner(t *testing.T) {
	require.False(t, IncludesHonestSigner(nil, []protocol.PublicKey{{1}}))
}
