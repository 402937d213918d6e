package lightclient_test

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

var firstBatchID = protocol.BatchID{StreamID: protocol.BuildStreamID(0, false)}

// provenPair has Kestrel's block 1 with the transactions, Osprey's block 1 with the delivery, and Kestrel's block 2
// with the settlement.
type provenPair struct {
	*ledgertest.Pair
	transfer                                    *protocol.Transfer
	creditedID, refundedID, sendID, otherSendID protocol.Hash
}

func newProvenPair(t testing.TB, validatorCount, extraTransferCount int) *provenPair {
	pair := &provenPair{Pair: ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: validatorCount})}
	source := pair.Kestrel
	pair.transfer = source.BuildTransfer(100)
	pair.transfer.Memo = strings.Repeat("m", protocol.MaxMemoSize)
	expired := source.BuildTransfer(7)
	expired.TimeoutHeight = 1
	var transactions []protocol.SignedTransaction
	addOperation := func(operation protocol.Operation) protocol.Hash {
		transactions = append(transactions, source.SignOperation(0, operation))
		return transactions[len(transactions)-1].ID()
	}
	pair.creditedID = addOperation(pair.transfer)
	pair.refundedID = addOperation(expired)
	pair.sendID = addOperation(&protocol.Send{Payment: pair.transfer.Payment})
	pair.otherSendID = addOperation(&protocol.Send{Payment: expired.Payment})
	for range extraTransferCount {
		addOperation(expired)
	}
	source.CommitTransactions(transactions...)
	pair.RelayUntilIdle()
	return pair
}

func (p *provenPair) verifyProof(encoded []byte) (*lightclient.ProvenTransfer, error) {
	buildVerifier := func(host *ledgertest.Ledger) lightclient.HeaderVerifier {
		return func(encoded []byte) (*lightclient.Header, error) {
			header, err := lightclient.DecodeHeader(encoded)
			if err != nil {
				return nil, err
			}
			return header, header.Verify(host.Parameters.Identity(), host.State().Validators())
		}
	}
	proof, err := lightclient.DecodeTransferProof(encoded)
	if err != nil {
		return nil, err
	}
	return proof.Verify(lightclient.HeaderVerifiers{Source: buildVerifier(p.Kestrel), Destination: buildVerifier(p.Osprey)})
}

func (p *provenPair) proveCredit(id protocol.Hash) *lightclient.TransferProof {
	proof := p.Kestrel.ProveTransaction(1, id)
	p.Osprey.ProveCredit(proof, 1, firstBatchID)
	return proof
}

func (p *provenPair) proveSettlement(id protocol.Hash) *lightclient.TransferProof {
	proof := p.Kestrel.ProveTransaction(1, id)
	p.Kestrel.ProveSettlement(proof, 2, firstBatchID)
	return proof
}

func TestTransferProofShowsThePaymentAndEachOutcome(t *testing.T) {
	pair := newProvenPair(t, 4, 0)
	for _, testCase := range []struct {
		proof   *lightclient.TransferProof
		id      protocol.Hash
		amount  uint64
		outcome lightclient.Outcome
	}{
		{pair.Kestrel.ProveTransaction(1, pair.sendID), pair.sendID, 100, lightclient.OutcomeIncluded},
		{pair.Kestrel.ProveTransaction(1, pair.refundedID), pair.refundedID, 7, lightclient.OutcomeIncluded},
		{pair.proveCredit(pair.creditedID), pair.creditedID, 100, lightclient.OutcomeCredited},
		{pair.proveSettlement(pair.creditedID), pair.creditedID, 100, lightclient.OutcomeAcknowledged},
		{pair.proveSettlement(pair.refundedID), pair.refundedID, 7, lightclient.OutcomeRefunded},
	} {
		proven, err := pair.verifyProof(testCase.proof.Encode())
		require.NoError(t, err)
		require.Equal(t, testCase.id, proven.Transaction.ID)
		require.Equal(t, protocol.NewAmount(testCase.amount), proven.Packet.Amount)
		require.Equal(t, pair.transfer.Receiver, proven.Packet.Receiver)
		require.Equal(t, testCase.outcome, proven.Outcome)
	}
}

func TestGenuinePartsOfDifferentPaymentsDoNotCombine(t *testing.T) {
	pair := newProvenPair(t, 4, protocol.MaxBatchPackets)
	transactions := pair.Kestrel.GetBlock(1).Block.Bundles[0].Transactions
	inSecondBatch := pair.Kestrel.ProveTransaction(1, transactions[len(transactions)-2].ID)
	send := pair.Kestrel.ProveTransaction(1, pair.sendID)
	type proof = lightclient.TransferProof
	for name, mutate := range map[string]func(*proof){
		"credit of an expired packet": func(p *proof) { *p = *pair.proveCredit(pair.refundedID) },
		"another packet":              func(p *proof) { p.Packet = pair.proveCredit(pair.refundedID).Packet },
		"no payment":                  func(p *proof) { p.Payment = nil },
		"batch as the inclusion":      func(p *proof) { p.Inclusion = *p.Payment },
		"same index in another batch": func(p *proof) {
			*p = proof{Header: p.Header, Inclusion: p.Inclusion, Payment: inSecondBatch.Payment, Packet: inSecondBatch.Packet}
		},
		"refund of another batch": func(p *proof) {
			pair.Kestrel.ProveSettlement(p, 2, protocol.BatchID{StreamID: firstBatchID.StreamID, BatchIndex: 1})
		},
		"another send": func(p *proof) {
			*p = proof{Header: p.Header, Inclusion: send.Inclusion, Payment: pair.Kestrel.ProveTransaction(1, pair.otherSendID).Payment}
		},
		"credit of a send": func(p *proof) {
			p.Inclusion = send.Inclusion
			p.Payment = send.Payment
		},
	} {
		forged := pair.proveCredit(pair.creditedID)
		mutate(forged)
		_, err := pair.verifyProof(forged.Encode())
		require.ErrorIs(t, err, lightclient.ErrInvalidProof, name)
	}
}

func TestCreditFromTheOtherSideOfAForkProvesNothing(t *testing.T) {
	pair := newProvenPair(t, 4, 0)
	pair.Kestrel.Rewind(0)
	replacement := pair.Kestrel.SignOperation(0, pair.Kestrel.BuildTransfer(999))
	pair.Kestrel.CommitTransactions(replacement)
	_, err := pair.verifyProof(pair.proveCredit(replacement.ID()).Encode())
	require.ErrorIs(t, err, lightclient.ErrInvalidProof)
}

func TestChangingAnyByteOfATransferProofFailsVerification(t *testing.T) {
	pair := newProvenPair(t, 1, 0)
	proof := pair.proveCredit(pair.creditedID)
	encoded := proof.Encode()
	for index := range encoded {
		altered := bytes.Clone(encoded)
		altered[index] ^= 1
		if _, err := pair.verifyProof(altered); err != nil {
			continue
		}
		// A root does not bind the leaf count of a path, and nothing that is proven depends on that of an entry.
		decoded, err := lightclient.DecodeTransferProof(altered)
		require.NoError(t, err)
		for part, genuine := range map[*protocol.EntryProof]*protocol.EntryProof{
			&decoded.Inclusion: &proof.Inclusion, decoded.Payment: proof.Payment, decoded.Outcome: proof.Outcome,
		} {
			part.Entry.Path.LeafCount = genuine.Entry.Path.LeafCount
			part.EventPath.LeafCount = genuine.EventPath.LeafCount
		}
		require.Equal(t, encoded, decoded.Encode(), "byte %d", index)
	}
}

func TestTransferProofOf21ValidatorsFits10kBInAnyBlock(t *testing.T) {
	pair := newProvenPair(t, 21, 2*protocol.MaxBatchPackets)
	proof := pair.proveCredit(pair.creditedID)
	_, err := pair.verifyProof(proof.Encode())
	require.NoError(t, err)
	require.Len(t, proof.Packet.Path.Siblings, 10)
	require.Len(t, proof.Inclusion.Entry.Path.Siblings, 10)
	t.Logf("%d bytes in a small block", len(proof.Encode()))

	// Only these paths still grow. A block has fewer than 2^17 items, and 2^20 events hold 500 million transfers.
	for _, entry := range []*protocol.EntryProof{&proof.Inclusion, proof.Payment, proof.Outcome} {
		entry.EventPath = protocol.MerklePath{Index: math.MaxUint32, LeafCount: math.MaxUint32, Siblings: make([]protocol.Hash, 20)}
	}
	// A real consensus header also has up to eight hashes that these leave empty, and nanoseconds in each timestamp.
	headerGrowth := make([]byte, 17*protocol.HashSize+8*34+22*6)
	proof.Header = slices.Concat(proof.Header, headerGrowth)
	proof.OutcomeHeader = slices.Concat(proof.OutcomeHeader, headerGrowth)
	t.Logf("%d bytes at most", len(proof.Encode()))
	require.LessOrEqual(t, len(proof.Encode()), 10_000)
}

func FuzzVerifyTransferProof(f *testing.F) {
	pair := newProvenPair(f, 1, 0)
	f.Add(pair.proveCredit(pair.creditedID).Encode())
	f.Add(pair.proveCredit(pair.refundedID).Encode())
	f.Add(pair.proveSettlement(pair.refundedID).Encode())
	f.Add(pair.Kestrel.ProveTransaction(1, pair.sendID).Encode())
	amounts := map[protocol.Hash]uint64{pair.creditedID: 100, pair.sendID: 100, pair.refundedID: 7, pair.otherSendID: 7}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var proven *lightclient.ProvenTransfer
		alloctest.RequireBounded(t, len(encoded), func() { proven, _ = pair.verifyProof(encoded) })
		if proof, err := lightclient.DecodeTransferProof(encoded); err == nil {
			require.Equal(t, encoded, proof.Encode())
		}
		if proven != nil {
			require.Equal(t, protocol.NewAmount(amounts[proven.Transaction.ID]), proven.Packet.Amount)
			isRefunded := proven.Transaction.ID == pair.refundedID
			require.True(t, proven.Outcome == lightclient.OutcomeIncluded || isRefunded == (proven.Outcome == lightclient.OutcomeRefunded))
		}
	})
}
