package byzantineload

import (
	"crypto/rand"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	bundleTransactionCount = 1000
	// fillerMemoBytes uses nearly all bytes that a block has beyond 256 per transaction.
	fillerMemoBytes = 180
	fillerFee       = 3
)

// fillerKey belongs to the scenario's customer, whose transactions the harness audits without timing them.
var fillerKey = accounts.DeriveCustomerKeys(0)[0]

// fillerSigner signs the transactions that use most of each limit of a block after parent.
type fillerSigner struct {
	parent  *ledger.State
	denom   string
	members []protocol.PrivateKey
	account *protocol.MultisigAccount
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// signFiller leaves an eighth of a block's transactions to the honest load.
func signFiller(parent *ledger.State) []*ledger.Bundle {
	s := &fillerSigner{parent: parent, denom: parent.LedgerParameters().Denoms[0].Name}
	var publicKeys []protocol.PublicKey
	for index := range uint64(protocol.MaxMultisigKeys) {
		s.members = append(s.members, accounts.DeriveKey(index))
		publicKeys = append(publicKeys, s.members[index].PublicKey())
	}
	s.account = mustSucceed(protocol.NewMultisigAccount(len(publicKeys), publicKeys))

	maxCount := parent.Limits().MaxTransactions
	type signFunctions = []func() protocol.SignedTransaction
	plan := append(slices.Repeat(signFunctions{s.signOpening}, maxCount/16), s.signFunding)
	if len(parent.GetBalances(s.account.Address())) > 0 {
		plan = append(plan, slices.Repeat(signFunctions{s.signMultisigSend}, maxCount/4/(len(s.members)-1))...)
	}
	plan = append(plan, slices.Repeat(signFunctions{s.signTransfer}, maxCount*7/8-len(plan))...)

	chunks := slices.Collect(slices.Chunk(plan, bundleTransactionCount))
	bundles := make([]*ledger.Bundle, len(chunks))
	parallel.ForEach(len(chunks), func(index int) {
		var transactions []protocol.SignedTransaction
		for _, sign := range chunks[index] {
			transactions = append(transactions, sign())
		}
		bundles[index] = mustSucceed(parent.Parameters().PrepareBundle(protocol.EncodeBundle(transactions)))
	})
	return bundles
}

func (s *fillerSigner) buildTransaction(operation protocol.Operation) *protocol.Transaction {
	identity := s.parent.Parameters().Identity()
	transaction := &protocol.Transaction{
		NetworkID: identity.NetworkID, LedgerID: identity.LedgerID, Operation: operation,
		ValidUntilHeight: s.parent.Height() + s.parent.Parameters().MaxValidityBlocks,
	}
	_, _ = rand.Read(transaction.Nonce[:]) // crypto/rand never fails.
	return transaction
}

// buildPayment pays a new account.
func (s *fillerSigner) buildPayment() protocol.Payment {
	payment := protocol.Payment{
		Denom: s.denom, Amount: protocol.NewAmount(1), Fee: protocol.NewAmount(fillerFee * protocol.MaxMultisigKeys),
		Memo: strings.Repeat("m", fillerMemoBytes),
	}
	_, _ = rand.Read(payment.Receiver[:])
	return payment
}

// signTransfer pays the scenario's fee, which the harness's balance check assumes for every transfer.
func (s *fillerSigner) signTransfer() protocol.SignedTransaction {
	payment := s.buildPayment()
	payment.Fee = protocol.NewAmount(fillerFee)
	return s.buildTransaction(&protocol.Transfer{Payment: payment, TimeoutHeight: 10_000}).Sign(fillerKey)
}

// signMultisigSend makes no transfer, because the harness reports one of an unknown sender as a violation.
func (s *fillerSigner) signMultisigSend() protocol.SignedTransaction {
	transaction := s.buildTransaction(&protocol.Send{Payment: s.buildPayment()})
	transaction.Multisig = s.account
	signedBytes := transaction.AppendSignedBytes(nil)
	var signatures []protocol.Approval
	for _, member := range s.members {
		signatures = append(signatures, protocol.Approval{PublicKey: member.PublicKey(), Signature: member.Sign(signedBytes)})
	}
	return mustSucceed(transaction.CombineSignatures(signatures))
}

func (s *fillerSigner) signOpening() protocol.SignedTransaction {
	opening := &protocol.OpenChannel{Ordered: true, FeeDenom: s.denom, Fee: protocol.NewAmount(fillerFee)}
	return s.buildTransaction(opening).Sign(fillerKey)
}

// signFunding lets later blocks use the k-of-n account.
func (s *fillerSigner) signFunding() protocol.SignedTransaction {
	return s.buildTransaction(&protocol.Send{Payment: protocol.Payment{
		Receiver: s.account.Address(), Denom: s.denom, Amount: protocol.NewAmount(1e7), Fee: protocol.NewAmount(fillerFee),
	}}).Sign(fillerKey)
}

func TestWholeFillerExecutes(t *testing.T) {
	limits := protocol.NewDefaultLimits()
	limits.MaxTransactionsPerSecond = 1000
	host := ledgertest.NewPair(t, ledgertest.Options{Limits: &limits, ExtraAddresses: []protocol.Address{fillerKey.Address()}}).Kestrel
	for range 2 { // The first block funds the k-of-n account.
		filler := signFiller(host.State())
		host.CommitBlock(&ledger.Block{Bundles: filler})
		for _, bundle := range filler {
			for _, transaction := range bundle.Transactions {
				require.True(t, host.State().HasExecuted(transaction.ID, transaction.ValidUntilHeight))
			}
		}
	}
}
