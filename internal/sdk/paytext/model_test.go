package paytext

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// The model explores every interleaving of a few programs that handle one text. A program signs according to evidence of any age,
// which it reads slot by slot. A signed transaction executes at any later time or never, and a payment may be refunded.

const (
	ledgerCount = 2
	slotCount   = 2 * ledgerCount
)

// slotContent is 0 for an unused slot. A claim is contentClaim plus the index of its target.
type slotContent uint8

const (
	contentCancel slotContent = iota + 1
	contentRefund
	contentPayment
	// contentExclusivePayment is a payment of payout or the custody service.
	contentExclusivePayment
	contentClaim
)

func (c slotContent) isPayment() bool { return c == contentPayment || c == contentExclusivePayment }

type programKind string

const (
	kindSDK           programKind = "SDK"
	kindCommand       programKind = "command"
	kindPayout        programKind = "payout"
	kindCancel        programKind = "cancel"
	kindPayoutCancel  programKind = "custody cancel"
	kindOldSigner     programKind = "0.4.0 SDK, or offline signer"
	kindOldCancel     programKind = "0.4.0 SDK cancel"
	kindOldPayout     programKind = "0.4.0 payout"
	kindOldCustodyEnd programKind = "0.4.0 custody cancel"
)

var programKinds = []programKind{
	kindSDK, kindCommand, kindPayout, kindCancel, kindPayoutCancel, kindOldSigner, kindOldCancel, kindOldPayout, kindOldCustodyEnd,
}

type program struct {
	kind   programKind
	ledger int
}

func (p program) isExclusive() bool { return p.kind == kindPayout || p.kind == kindPayoutCancel }

// signsExact reports whether p may pay under the exact spelling.
func (p program) signsExact() bool {
	return p.kind == kindSDK || p.kind == kindCommand || p.kind == kindOldSigner
}

type world struct {
	slots [slotCount]slotContent
	// pending has, for each slot, one bit per content that is signed.
	pending [slotCount]uint16
	// isUnpaidOnLedger and isUnpaidByExclusive are what programs have reported as final.
	isUnpaidOnLedger    [ledgerCount]bool
	isUnpaidByExclusive bool
}

type model struct {
	programs []program
	// hasTwoSpellings is false if the text is normalized. home is the index of the home ledger, or -1 if no payer knows one.
	hasTwoSpellings bool
	home            int
	decide          func(*Evidence, func(*Use) bool) Verdict
}

func (m *model) getSlotIndex(ledger int, isNormalized bool) int {
	if isNormalized && m.hasTwoSpellings {
		return 2*ledger + 1
	}
	return 2 * ledger
}

func getModelSlot(index int) Slot {
	return Slot{LedgerID: []string{"kestrel", "osprey"}[index/2], PaymentID: protocol.PaymentID{byte(1 + index%2)}}
}

func findSlotIndex(slot Slot) int {
	return slices.Index([]Slot{getModelSlot(0), getModelSlot(1), getModelSlot(2), getModelSlot(3)}, slot)
}

// readSlot returns the slot as it is or, if isStale, as it was before its use.
func (w *world) readSlot(index int, isStale bool) Use {
	use := Use{Slot: getModelSlot(index), Kind: UseNone}
	switch content := w.slots[index]; {
	case isStale || content == 0:
	case content >= contentClaim:
		use.Kind, use.Target = UseClaim, getModelSlot(int(content-contentClaim))
	case content.isPayment():
		use.Kind = UsePaid
	case content == contentRefund:
		use.Kind = UseRefunded
	default:
		use.Kind = UseCancelled
	}
	return use
}

// runProgram returns w after one round of p, whose reads of the slots in staleMask are outdated.
func (m *model) runProgram(w world, p program, staleMask int) world {
	readSlot := func(ledger int, isNormalized bool) Use {
		index := m.getSlotIndex(ledger, isNormalized)
		return w.readSlot(index, staleMask&(1<<index) != 0)
	}
	sign := func(slot Slot, content slotContent) { w.pending[findSlotIndex(slot)] |= 1 << content }
	e := Evidence{Exact: readSlot(p.ledger, false), Normalized: readSlot(p.ledger, true), ValidityBlocks: 1}
	switch p.kind {
	case kindOldSigner:
		sign(e.Exact.Slot, contentPayment)
		return w
	case kindOldCancel:
		sign(e.Exact.Slot, contentCancel)
		return w
	case kindOldCustodyEnd:
		sign(e.Normalized.Slot, contentCancel)
		return w
	case kindOldPayout:
		if e.Exact.Kind == UseNone {
			sign(e.Normalized.Slot, contentPayment)
		}
		return w
	case kindSDK:
	default:
		e.Scope, e.OtherExact, e.OtherNormalized = ScopeBoth, readSlot(1-p.ledger, false), readSlot(1-p.ledger, true)
	}
	if p.isExclusive() {
		if e.Scope, e.SignsNormalized, e.Home = ScopeExclusive, true, HomeOther; m.home == p.ledger {
			e.Home = HomeOwn
		}
	}
	switch verdict := m.decide(&e, nil); {
	case verdict.State == StateCancelled || verdict.State == StateRefunded:
		w.isUnpaidOnLedger[p.ledger], w.isUnpaidByExclusive = true, w.isUnpaidByExclusive || p.isExclusive()
	case verdict.State == StateClosing || p.kind == kindCancel || p.kind == kindPayoutCancel:
		for _, slot := range verdict.OpenSlots {
			sign(slot, contentCancel)
		}
	case verdict.IsPayable() && p.isExclusive():
		sign(verdict.Target, contentExclusivePayment)
	case verdict.IsPayable():
		sign(verdict.Target, contentPayment)
	default:
		for _, slot := range verdict.Claims {
			sign(slot, contentClaim+slotContent(findSlotIndex(verdict.Target)))
		}
	}
	return w
}

func (m *model) listSuccessors(w world) (successors []world) {
	for _, p := range m.programs {
		for staleMask := range 1 << slotCount {
			successors = append(successors, m.runProgram(w, p, staleMask))
		}
	}
	for index, used := range w.slots {
		for content := contentCancel; used == 0 && content < contentClaim+slotCount; content++ {
			if next := w; w.pending[index]&(1<<content) != 0 {
				next.slots[index] = content
				successors = append(successors, next)
			}
		}
		if next := w; used.isPayment() {
			next.slots[index] = contentRefund
			successors = append(successors, next)
		}
	}
	return successors
}

func (w *world) findViolation() string {
	var paymentCounts [ledgerCount]int
	exclusiveCount := 0
	for index, content := range w.slots {
		if content.isPayment() {
			paymentCounts[index/2]++
		}
		if content == contentExclusivePayment {
			exclusiveCount++
		}
	}
	switch {
	case max(paymentCounts[0], paymentCounts[1]) > 1:
		return "one ledger has paid twice"
	case exclusiveCount > 1:
		return "payout has paid from both ledgers"
	case (w.isUnpaidOnLedger[0] && paymentCounts[0] > 0) || (w.isUnpaidOnLedger[1] && paymentCounts[1] > 0), w.isUnpaidByExclusive && exclusiveCount > 0:
		return "a paid text was reported as unpaid"
	default:
		return ""
	}
}

// exploreStates returns the first violation, and whether some execution pays.
func (m *model) exploreStates() (violation string, canPay bool) {
	isVisited := map[world]bool{{}: true}
	for queue := []world{{}}; len(queue) > 0; queue = queue[1:] {
		for _, next := range m.listSuccessors(queue[0]) {
			for index, content := range next.slots {
				if content != 0 {
					next.pending[index] = 0
				}
			}
			if isVisited[next] {
				continue
			}
			if violation := next.findViolation(); violation != "" {
				return fmt.Sprintf("%s: %+v", violation, next), canPay
			}
			isVisited[next], queue = true, append(queue, next)
			canPay = canPay || slices.ContainsFunc(next.slots[:], slotContent.isPayment)
		}
	}
	return "", canPay
}

// hasUnclaimedRace reports whether payout of release 0.4.0, which makes no claim, runs beside a signer of the exact spelling.
func (m *model) hasUnclaimedRace() bool {
	return m.hasTwoSpellings && slices.ContainsFunc(m.programs, func(old program) bool {
		return old.kind == kindOldPayout && slices.ContainsFunc(m.programs, func(p program) bool { return p.signsExact() && p.ledger == old.ledger })
	})
}

// listModels returns each set of three programs, with one and two spellings, and with each home ledger or none.
func listModels() (models []*model) {
	var programs []program
	for _, kind := range programKinds {
		programs = append(programs, program{kind, 0}, program{kind, 1})
	}
	for first := range programs {
		for second := first; second < len(programs); second++ {
			for third := second; third < len(programs) && (third == second || !testing.Short()); third++ {
				for variant := range 6 {
					models = append(models, &model{
						programs: []program{programs[first], programs[second], programs[third]}, hasTwoSpellings: variant%2 == 0, home: variant/2 - 1, decide: Decide,
					})
				}
			}
		}
	}
	return models
}

func TestEveryInterleavingPaysOnceAndReportsTheTruth(t *testing.T) {
	for _, m := range listModels() {
		violation, canPay := m.exploreStates()
		if m.hasUnclaimedRace() {
			require.Contains(t, violation, "one ledger has paid twice", "%+v", *m)
			continue
		}
		require.Empty(t, violation, "%+v", *m)
		hasPayer := slices.ContainsFunc(m.programs, func(p program) bool { return p.signsExact() || p.kind == kindPayout || p.kind == kindOldPayout })
		require.Equal(t, hasPayer, canPay, "%+v", *m)
	}
}

func TestModelFindsTheViolationOfEachOmittedRule(t *testing.T) {
	omitClaims := func(e *Evidence, isMatch func(*Use) bool) Verdict {
		verdict := Decide(e, isMatch)
		verdict.Claims = nil
		return verdict
	}
	omitClosing := func(e *Evidence, isMatch func(*Use) bool) Verdict {
		verdict := Decide(e, isMatch)
		if verdict.State == StateClosing {
			verdict.State = StateCancelled
		}
		return verdict
	}
	for expected, m := range map[string]model{
		"one ledger has paid twice":          {programs: []program{{kindPayout, 0}, {kindOldSigner, 0}}, hasTwoSpellings: true, decide: omitClaims},
		"payout has paid from both ledgers":  {programs: []program{{kindPayout, 0}, {kindPayout, 1}}, decide: omitClaims},
		"a paid text was reported as unpaid": {programs: []program{{kindOldPayout, 0}, {kindCancel, 0}}, hasTwoSpellings: true, decide: omitClosing},
	} {
		violation, _ := m.exploreStates()
		require.Contains(t, violation, expected)
	}
}

// Each ledger has a block at each of the times 1 to 3, and may have used HomeIdentifier in one. A payer sees any prefix of each ledger.
func TestAtMostOneLedgerIsEverTheHome(t *testing.T) {
	const lastTime, never = 3, 4
	listRecords := func(ledgerID string, useTime int64) (records []HomeRecord) {
		for seenTime := int64(1); seenTime <= lastTime; seenTime++ {
			record := HomeRecord{LedgerID: ledgerID, IsUsed: seenTime >= useTime, Time: time.Unix(min(seenTime, useTime), 0)}
			if records = append(records, record); record.IsUsed {
				records = append(records, HomeRecord{LedgerID: ledgerID, IsUsed: true, Time: time.Unix(seenTime, 0), IsUpperBound: true})
			}
		}
		return records
	}
	for firstTime := int64(1); firstTime <= never; firstTime++ {
		for secondTime := int64(1); secondTime <= never; secondTime++ {
			var isFirstHome, isSecondHome bool
			for _, first := range listRecords("kestrel", firstTime) {
				for _, second := range listRecords("osprey", secondTime) {
					isFirstHome = isFirstHome || DecideHome(first, second) == HomeOwn
					isSecondHome = isSecondHome || DecideHome(second, first) == HomeOwn
				}
			}
			require.False(t, isFirstHome && isSecondHome, "times %d and %d", firstTime, secondTime)
			require.Equal(t, min(firstTime, secondTime) != never, isFirstHome || isSecondHome, "times %d and %d", firstTime, secondTime)
		}
	}
}
