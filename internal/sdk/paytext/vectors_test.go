package paytext

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// vectors is the format of testdata/vectors.json, which the TypeScript client's tests read too.
type vectors struct {
	Spellings map[string]string `json:"spellings"`
	ClaimMemo string            `json:"claim_memo"`
	// A state's exact and normalized are a UseKind, or "claim" for a claim of the normalized slot, or "foreign" for one of a
	// slot of the other ledger. "expired" is an unused slot, a whole validity after the use of the exact one.
	States []struct {
		Exact       string   `json:"exact"`
		Normalized  string   `json:"normalized"`
		State       State    `json:"state"`
		Slot        string   `json:"slot"`
		IsAmbiguous bool     `json:"ambiguous"`
		Open        []string `json:"open"`
	} `json:"states"`
}

func TestSharedVectors(t *testing.T) {
	encoded, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	var v vectors
	require.NoError(t, json.Unmarshal(encoded, &v))
	for text, expected := range v.Spellings {
		require.Equal(t, expected, NormalizeID(text), "%+q", text)
	}
	require.Equal(t, v.ClaimMemo, FormatClaimMemo(Slot{LedgerID: "kestrel", PaymentID: protocol.DerivePaymentID("1")}))

	names := map[Slot]string{getModelSlot(0): "exact", getModelSlot(1): "normalized"}
	parseUse := func(index int, kind string) Use {
		use := Use{Slot: getModelSlot(index), Kind: UseKind(kind), Height: 5}
		switch kind {
		case "claim":
			use.Target = getModelSlot(1)
		case "foreign":
			use.Kind, use.Target = UseClaim, getModelSlot(3)
		case "expired":
			use.Kind, use.Height = UseNone, 15
		}
		return use
	}
	for _, c := range v.States {
		verdict := Decide(&Evidence{Exact: parseUse(0, c.Exact), Normalized: parseUse(1, c.Normalized), ValidityBlocks: 10}, nil)
		actual := c
		actual.State, actual.IsAmbiguous, actual.Slot, actual.Open = verdict.State, verdict.IsAmbiguous, names[verdict.Target], nil
		if verdict.Use != nil {
			actual.Slot = names[verdict.Use.Slot]
		}
		for _, slot := range verdict.OpenSlots {
			actual.Open = append(actual.Open, names[slot])
		}
		require.Equal(t, c, actual)
	}
}

func TestOtherLedgerAndEarlierReleasesOutrankACancel(t *testing.T) {
	newUse := func(index int, kind UseKind) Use { return Use{Slot: getModelSlot(index), Kind: kind} }
	for name, c := range map[string]struct {
		scope               Scope
		own, other, earlier UseKind
		expected            State
	}{
		"cancelled, and unused elsewhere":          {ScopeBoth, UseCancelled, UseNone, "", StateCancelled},
		"cancelled, and paid on the other ledger":  {ScopeBoth, UseCancelled, UsePaid, "", StatePaid},
		"cancelled, and the other is unreachable":  {ScopeBoth, UseCancelled, UseUnknown, "", StateUnknown},
		"cancelled, and paid by an old release":    {ScopeBoth, UseCancelled, UseNone, UsePaid, StatePaid},
		"cancelled, and old blocks are unread":     {ScopeBoth, UseCancelled, UseNone, UseUnknown, StateUnknown},
		"refunded only by an old release":          {ScopeBoth, UseNone, UseNone, UseRefunded, StateClosing},
		"cancelled only on the other ledger":       {ScopeBoth, UseNone, UseCancelled, "", StateClosing},
		"a command pays without the other ledger":  {ScopeBoth, UseNone, UseUnknown, "", StateOpen},
		"a command stops at a pruned use there":    {ScopeBoth, UseNone, UseUnproven, "", StateUnknown},
		"payout does not pay without other ledger": {ScopeExclusive, UseNone, UseUnknown, "", StateUnknown},
	} {
		e := Evidence{Scope: c.scope, Home: HomeOwn, Exact: newUse(0, c.own), Normalized: newUse(0, c.own), OtherExact: newUse(2, c.other), OtherNormalized: newUse(2, c.other)}
		if c.earlier != "" {
			e.Earlier = []Use{{Kind: c.earlier}}
		}
		require.Equal(t, c.expected, Decide(&e, nil).State, name)
	}
}
