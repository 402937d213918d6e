package mempool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	modelPoolCount, modelSlotCount, modelStepCount = 3, 4, 150
	// Each slot has modelSenderCount new senders, one that floods it with channel openings, and one that overspends.
	modelSenderCount  = 5
	modelAccountCount = modelSenderCount + 2
	modelRate         = 2000
)

// modelTransaction is a transaction that a pool has accepted.
type modelTransaction struct {
	signed       []byte
	accountIndex int
	// identifier is empty without a payment ID, and sequence nil without an account sequence.
	identifier  string
	sequence    *uint64
	feeMultiple uint64
	// mayLackFunds is set if the sender's balance does not cover all of its accepted transactions.
	mayLackFunds bool
	// cancel and speedUp are the accepted replacements.
	cancel, speedUp []byte
}

// poolModel is pools without a network. It decides when each receives the bundles of each other, and when the proposer drafts.
type poolModel struct {
	*cluster
	random *rand.Rand
	now    time.Time
	// inTransit is by sending and receiving pool. isSent has the digests that have been in it.
	inTransit [modelPoolCount][modelPoolCount][]*ledger.Bundle
	isSent    map[protocol.Hash]bool

	// The fields below are of the current slot.
	firstAccountIndex int
	nextSequences     map[int]uint64
	accepted          []*modelTransaction
	isFlooded         bool
	proposer          *Pool
	builder           *ledger.ProposalBuilder
	isDrafted         map[protocol.Hash]bool
}

// Whatever the copies, sequences, fees, operations and orders of arrival, and although one customer may use up a resource:
//
//   - A transaction that does not need a used-up resource is admitted, and executes in the next block.
//   - An accepted cancel beats its payment and any speed-up, and an accepted speed-up beats its payment.
func TestRandomSubmissionsToSeveralPools(t *testing.T) {
	seedCount := uint64(16)
	if testing.Short() {
		seedCount = 4
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newPoolModel(t, seed)
			for slot := range modelSlotCount {
				m.runSlot(slot)
			}
		})
	}
}

func newPoolModel(t *testing.T, seed uint64) *poolModel {
	limits := protocol.LedgerLimits{MaxTransactionsPerSecond: modelRate, ChannelDepositMultiplier: 1}
	host := ledgertest.NewPair(t, ledgertest.Options{Limits: &limits, AccountCount: modelSlotCount * modelAccountCount}).Kestrel
	m := &poolModel{
		cluster: newClusterOf(t, host, 0, 0), random: rand.New(rand.NewPCG(seed, 0)), now: time.Now(), isSent: make(map[protocol.Hash]bool),
	}
	for range modelPoolCount {
		pool := newClusterOf(t, host, 1, 0).pools[0]
		pool.limits.now = func() time.Time { return m.now }
		pool.options.Now = pool.limits.now
		m.pools = append(m.pools, pool)
	}
	return m
}

func (m *poolModel) runSlot(slot int) {
	m.now = m.now.Add(time.Minute)
	m.firstAccountIndex, m.nextSequences = slot*modelAccountCount, make(map[int]uint64)
	m.accepted, m.isFlooded = nil, false
	m.proposer = m.selectPool()
	m.startDraft()
	floodStep := m.random.IntN(2 * modelStepCount)
	actions := []func(){
		m.submitNew, m.submitNew, m.submitNew, m.submitCopy, m.submitReplacement, m.submitReplacement, m.submitOverspending,
		func() { m.flushPool(m.random.IntN(modelPoolCount)) },
		func() { m.deliverBundles(m.random.IntN(modelPoolCount), m.random.IntN(modelPoolCount)) },
		func() { m.deliverBundles(m.random.IntN(modelPoolCount), m.random.IntN(modelPoolCount)) },
	}
	for step := range modelStepCount {
		switch {
		case step == floodStep:
			m.floodOpenings()
		case m.random.IntN(50) == 0:
			m.extendDraft()
		default:
			actions[m.random.IntN(len(actions))]()
		}
	}
	m.finishSlot()
	for _, transaction := range m.accepted {
		if transaction.sequence == nil && (!transaction.mayLackFunds || transaction.cancel != nil) {
			require.True(m.t, m.hasExecuted(transaction.getWinner()), "slot %d did not execute %v", slot, transaction)
		}
	}
	// A sequence waits for a block if it has reached the proposer before its predecessor, or needs a new entry during a flood.
	for range 3 {
		m.proposer = m.selectPool()
		m.startDraft()
		m.finishSlot()
	}
	for _, transaction := range m.accepted {
		for _, signed := range [][]byte{transaction.signed, transaction.speedUp} {
			if signed != nil && !slices.Equal(signed, transaction.getWinner()) {
				require.False(m.t, m.hasExecuted(signed), "slot %d executed a replaced transaction of %v", slot, transaction)
			}
		}
	}
}

func (t *modelTransaction) String() string {
	return fmt.Sprintf("transaction %s of account %d (ID %q, sequenced %t, cancel %t, speed-up %t)",
		protocol.SignedTransaction(t.signed).ID(), t.accountIndex, t.identifier, t.sequence != nil, t.cancel != nil, t.speedUp != nil)
}

func (t *modelTransaction) getWinner() []byte {
	switch {
	case t.cancel != nil:
		return t.cancel
	case t.speedUp != nil:
		return t.speedUp
	default:
		return t.signed
	}
}

func (m *poolModel) selectPool() *Pool { return m.pools[m.random.IntN(modelPoolCount)] }

// signFor completes operation, whose fee is at fee, with the sender, the payment ID and the account sequence of model.
func (m *poolModel) signFor(model *modelTransaction, operation protocol.Operation, fee *protocol.Amount, feeMultiple uint64) []byte {
	transaction := m.BuildTransaction(operation)
	*fee = protocol.NewAmount(feeMultiple * ledgertest.MinimumFee)
	if model.identifier != "" {
		transaction.PaymentID = protocol.DerivePaymentID(model.identifier)
		*fee = protocol.NewAmount(feeMultiple * ledgertest.PaymentFee)
	}
	if model.sequence != nil {
		transaction.Sequence = &protocol.AccountSequence{Number: *model.sequence, ValidFromHeight: m.Height() + 1}
	}
	return transaction.Sign(ledgertest.DeriveAccountKey(model.accountIndex))
}

// submitToAnyPool reports whether a random pool accepts signed. Only a new entry during a flood may find it overloaded.
func (m *poolModel) submitToAnyPool(model *modelTransaction, signed []byte) bool {
	results, err := m.selectPool().Submit(testAddress, [][]byte{signed})
	if err != nil {
		require.True(m.t, m.isFlooded && model.sequence != nil && *model.sequence == 0, "account %d: %v", model.accountIndex, err)
	}
	return err == nil && results[0].Rejection == nil
}

func (m *poolModel) submitNew() {
	model := &modelTransaction{accountIndex: m.firstAccountIndex + m.random.IntN(modelSenderCount), feeMultiple: 1 << m.random.IntN(3)}
	if m.random.IntN(3) > 0 {
		model.identifier = fmt.Sprint(m.random.Uint64())
	}
	if m.random.IntN(2) == 0 {
		model.sequence = new(m.nextSequences[model.accountIndex])
	}
	transfer := m.BuildTransfer(1)
	transfer.Memo = strings.Repeat("m", m.random.IntN(2)*protocol.MaxMemoSize)
	if send := (&protocol.Send{Payment: transfer.Payment}); m.random.IntN(2) == 0 {
		model.signed = m.signFor(model, send, &send.Fee, model.feeMultiple)
	} else {
		model.signed = m.signFor(model, transfer, &transfer.Fee, model.feeMultiple)
	}
	isAccepted := m.submitToAnyPool(model, model.signed)
	require.True(m.t, isAccepted || model.sequence != nil, "%v", model)
	if isAccepted {
		m.accepted = append(m.accepted, model)
		if model.sequence != nil {
			m.nextSequences[model.accountIndex]++
		}
	}
}

// submitOverspending offers a payment of which the sender's balance covers only two.
func (m *poolModel) submitOverspending() {
	model := &modelTransaction{
		accountIndex: m.firstAccountIndex + modelSenderCount + 1, identifier: fmt.Sprint(m.random.Uint64()),
		feeMultiple: 1 << m.random.IntN(3), mayLackFunds: true,
	}
	transfer := m.BuildTransfer(wholeBalance * 2 / 5)
	if model.signed = m.signFor(model, transfer, &transfer.Fee, model.feeMultiple); m.submitToAnyPool(model, model.signed) {
		m.accepted = append(m.accepted, model)
	}
}

// selectRecent returns one of the latest accepted transactions, which other pools may not have received yet, or nil.
func (m *poolModel) selectRecent() *modelTransaction {
	if len(m.accepted) == 0 {
		return nil
	}
	return m.accepted[len(m.accepted)-1-m.random.IntN(min(len(m.accepted), 8))]
}

func (m *poolModel) submitCopy() {
	if model := m.selectRecent(); model != nil {
		m.submitToAnyPool(model, model.signed)
	}
}

func (m *poolModel) submitReplacement() {
	model := m.selectRecent()
	switch {
	case model == nil || model.identifier == "" || model.cancel != nil:
	case model.speedUp == nil && m.random.IntN(2) == 0:
		transfer := m.BuildTransfer(1)
		if signed := m.signFor(model, transfer, &transfer.Fee, model.feeMultiple+1+m.random.Uint64N(4)); m.submitToAnyPool(model, signed) {
			model.speedUp = signed
		}
	default:
		// A cheaper cancel may lose to a payment that needs a congested resource.
		cancel, feeMultiple, signer := m.BuildCancel(), uint64(16), *model
		if model.sequence == nil || *model.sequence > 0 {
			feeMultiple = 1 << m.random.IntN(4)
		}
		if m.random.IntN(4) == 0 {
			signer.sequence = nil
		}
		if signed := m.signFor(&signer, cancel, &cancel.Fee, feeMultiple); m.submitToAnyPool(&signer, signed) {
			model.cancel = signed
		}
	}
}

// floodOpenings offers more channel openings than a block has room for.
func (m *poolModel) floodOpenings() {
	m.isFlooded = true
	var openings [][]byte
	for range 300 {
		openings = append(openings, m.signOpening(m.firstAccountIndex+modelSenderCount, 1<<m.random.IntN(2)))
	}
	_, _ = m.selectPool().Submit(testAddress, openings)
}

// flushPool puts the new bundles of the pool at index in transit.
func (m *poolModel) flushPool(index int) {
	pool := m.pools[index]
	pool.flushBundles()
	for _, pooled := range pool.queue {
		if digest := pooled.bundle.Reference.Digest; pooled.origin == pool.local && !m.isSent[digest] {
			m.isSent[digest] = true
			for receiver := range m.pools {
				m.inTransit[index][receiver] = append(m.inTransit[index][receiver], pooled.bundle)
			}
		}
	}
}

func (m *poolModel) deliverBundles(sender, receiver int) {
	for _, bundle := range m.inTransit[sender][receiver] {
		deliverBundle(m.pools[receiver], peer.ID{byte(sender + 1)}, bundle.Body)
	}
	m.inTransit[sender][receiver] = nil
}

func (m *poolModel) startDraft() {
	m.builder, m.isDrafted = m.State().StartProposal(ledger.ProposalOptions{}), make(map[protocol.Hash]bool)
}

func (m *poolModel) extendDraft() {
	candidates := slices.DeleteFunc(m.proposer.ListCandidates(), func(bundle *ledger.Bundle) bool { return m.isDrafted[bundle.Reference.Digest] })
	m.builder.SetReplacements(m.proposer.ListReplacements())
	_, consumedCount := m.builder.AddBundles(candidates)
	for _, consumed := range candidates[:consumedCount] {
		m.isDrafted[consumed.Reference.Digest] = true
	}
}

// finishSlot delivers all bundles in a random order of links, and commits the proposer's block.
func (m *poolModel) finishSlot() {
	for index := range m.pools {
		m.flushPool(index)
	}
	for _, link := range m.random.Perm(modelPoolCount * modelPoolCount) {
		m.deliverBundles(link/modelPoolCount, link%modelPoolCount)
	}
	m.builder.SetReplacements(m.proposer.ListReplacements())
	if m.builder.HasExecutedReplaced() || m.proposer.IsDraftOvertaken(m.isDrafted) {
		m.startDraft()
	}
	m.extendDraft()
	m.publishBlock(m.CommitBlock(m.builder.Finish(ledgertest.ProposerAddress, nil).Block))
}
