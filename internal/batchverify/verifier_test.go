package batchverify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/batchverify/ifma"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func newUnsignedTransaction() *protocol.Transaction {
	return &protocol.Transaction{NetworkID: protocol.Hash{1}, LedgerID: "kestrel", Nonce: protocol.GenerateNonce(), Operation: &protocol.Transfer{}}
}

// signTransactions returns count transactions of Zipf-distributed signers.
func signTransactions(count int) (transactions []protocol.SignedTransaction) {
	signers := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.05, 1, 1_000_000)
	for range count {
		transactions = append(transactions, newUnsignedTransaction().Sign(ledgertest.DeriveAccountKey(int(signers.Uint64()))))
	}
	return transactions
}

func verifyIndividually(transactions []protocol.SignedTransaction) (isValid []bool) {
	for _, transaction := range transactions {
		isValid = append(isValid, transaction.VerifySignatures())
	}
	return isValid
}

func TestConcurrentCallersGetTheirOwnResults(t *testing.T) {
	verifier := New()
	totalCount := 0
	var group sync.WaitGroup
	defer func() {
		group.Wait()
		require.EqualValues(t, totalCount, verifier.VerifiedCount())
		require.Zero(t, verifier.Backlog())
	}()
	start := make(chan struct{})
	defer close(start)
	for callerIndex, count := range []int{0, 1, 1, 1, 2, 7, 300, fullBatchSize, maxBatchSize + 5} {
		var transactions []ledger.Transaction
		var expected []bool
		for index, signed := range signTransactions(count) {
			isValid := index%500 != callerIndex%2
			if !isValid {
				signed[len(signed)-20] ^= 1
			}
			transactions, expected = append(transactions, ledger.Transaction{Encoded: signed}), append(expected, isValid)
		}
		totalCount += count
		group.Go(func() {
			<-start
			assert.Equal(t, expected, verifier.Enqueue(transactions).Wait())
		})
	}
}

func TestRemainderOfALargeCallJoinsItsLastFullBatch(t *testing.T) {
	transaction := ledger.Transaction{Encoded: signTransactions(1)[0]}
	for count, expectedSizes := range map[int][]int{
		fullBatchSize + 5: {fullBatchSize + 5},
		maxBatchSize + 5:  {fullBatchSize, fullBatchSize + 5},
	} {
		future := New().Enqueue(slices.Repeat([]ledger.Transaction{transaction}, count))
		require.Equal(t, slices.Repeat([]bool{true}, count), future.Wait())
		var batchSizes []int
		for _, part := range future.spans {
			batchSizes = append(batchSizes, len(part.batch.isValid))
		}
		require.Equal(t, expectedSizes, batchSizes)
	}
}

// listSmallOrderEncodings returns encodings of the eight points of small order, non-canonical ones
// included.
func listSmallOrderEncodings() (encodings []curve.CompressedEdwardsY) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
	}
	for _, lowByte := range []byte{0xed, 0xee} { // y = 0 and y = 1, each plus the field modulus.
		encoding := curve.CompressedEdwardsY(slices.Repeat([]byte{0xff}, 32))
		encoding[0] = lowByte
		encodings = append(encodings, encoding)
	}
	for _, encoding := range encodings {
		encoding[31] ^= 0x80
		encodings = append(encodings, encoding)
	}
	return encodings
}

func TestSmallOrderPointsAreValidAsZIP215Requires(t *testing.T) {
	transactions := signTransactions(10)
	for _, signer := range listSmallOrderEncodings() {
		for _, commitment := range listSmallOrderEncodings() {
			unsigned := newUnsignedTransaction()
			unsigned.Signer = protocol.PublicKey(signer)
			transactions = append(transactions, slices.Concat(unsigned.AppendSignedBytes(nil), commitment[:], make([]byte, 32)))
		}
	}
	require.NotContains(t, verifyIndividually(transactions), false)
	require.True(t, checkBatchEquation(transactions))
	require.True(t, verifyWithLibrary(listEntries(transactions)))
}

func TestErrorsOfTwoSignaturesDoNotCancel(t *testing.T) {
	var transactions []protocol.SignedTransaction
	for _, delta := range []byte{1, 0xff} {
		for {
			signed := newUnsignedTransaction().Sign(ledgertest.DeriveAccountKey(0))
			if lowByte := &signed[len(signed)-32]; *lowByte != 0 && *lowByte != 0xff {
				*lowByte += delta
				transactions = append(transactions, signed)
				break
			}
		}
	}
	require.False(t, checkBatchEquation(transactions))
}

// FuzzBatchAgreesWithSingleVerification replaces the signer and the signature of one batch member.
func FuzzBatchAgreesWithSingleVerification(f *testing.F) {
	valid := signTransactions(20)
	unsigned := protocol.Transaction{LedgerID: "kestrel", Operation: &protocol.Transfer{}}
	signature := unsigned.Sign(ledgertest.DeriveAccountKey(0)).Signature()
	f.Add(unsigned.Signer[:], signature[:], uint8(0))
	f.Add(unsigned.Signer[:], addGroupOrder(signature), uint8(9))
	f.Add(unsigned.Signer[:], signature[:40], uint8(16))
	f.Add([]byte{2}, signature[:], uint8(3))
	f.Add([]byte{1}, []byte{2}, uint8(4))
	f.Fuzz(func(t *testing.T, signer, signature []byte, position uint8) {
		mutated := unsigned
		mutated.Signer = protocol.PublicKey(slices.Concat(signer, make([]byte, protocol.PublicKeySize)))
		signed := append(mutated.AppendSignedBytes(nil), slices.Concat(signature, make([]byte, protocol.SignatureSize))[:protocol.SignatureSize]...)
		transactions := slices.Insert(slices.Clone(valid), int(position)%len(valid), signed)
		expected := verifyIndividually(transactions)
		require.Equal(t, !slices.Contains(expected, false), checkBatchEquation(transactions))
		require.Equal(t, !slices.Contains(expected, false), verifyWithLibrary(listEntries(transactions)))
		require.Equal(t, expected, verifySignatures(transactions))
	})
}

// addGroupOrder returns signature with a non-canonical scalar that satisfies the same equation.
func addGroupOrder(signature protocol.Signature) []byte {
	order := [32]byte{0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14, 31: 0x10}
	carry := 0
	for index, digit := range order {
		carry += int(signature[32+index]) + int(digit)
		signature[32+index] = byte(carry)
		carry >>= 8
	}
	return signature[:]
}

func TestEverySignatureOfAMultisigTransactionIsChecked(t *testing.T) {
	keys := []protocol.PrivateKey{ledgertest.DeriveAccountKey(0), ledgertest.DeriveAccountKey(1)}
	account, err := protocol.NewMultisigAccount(2, []protocol.PublicKey{keys[0].PublicKey(), keys[1].PublicKey()})
	require.NoError(t, err)
	unsigned := newUnsignedTransaction()
	unsigned.Multisig = account
	var approvals []protocol.Approval
	for _, key := range keys {
		approvals = append(approvals, protocol.Approval{PublicKey: key.PublicKey(), Signature: key.Sign(unsigned.AppendSignedBytes(nil))})
	}
	signed, err := unsigned.CombineSignatures(approvals)
	require.NoError(t, err)
	transactions := append(signTransactions(1), signed)
	require.True(t, checkBatchEquation(transactions))
	for index := range keys {
		_, signature := signed.GetSignature(index)
		signature[40] ^= 1
		require.Equal(t, []bool{true, false}, verifySignatures(transactions))
		signature[40] ^= 1
	}
}

func BenchmarkVerifySignatures(b *testing.B) {
	entries := listEntries(signTransactions(8192))
	verifiers := map[string]func([]ifma.Entry) bool{"library": verifyWithLibrary}
	if ifma.IsSupported() {
		verifiers["ifma"] = ifma.VerifyBatch
	}
	for name, verifyBatch := range verifiers {
		for _, batchSize := range []int{2, 16, 64, 128, 256, 1024, 4096} {
			b.Run(fmt.Sprintf("%s/%d", name, batchSize), func(b *testing.B) {
				for b.Loop() {
					for batch := range slices.Chunk(entries, batchSize) {
						require.True(b, verifyBatch(batch))
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(entries)), "ns/signature")
			})
		}
	}
}

func BenchmarkBatchWithForgeries(b *testing.B) {
	for _, forgeryCount := range []int{1, 4, 16, 64} {
		transactions := signTransactions(fullBatchSize)
		for index := range forgeryCount {
			_, signature := transactions[index*fullBatchSize/forgeryCount].GetSignature(0)
			signature[40] ^= 1
		}
		b.Run(fmt.Sprint(forgeryCount), func(b *testing.B) {
			for b.Loop() {
				verifySignatures(transactions)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(transactions)), "ns/signature")
		})
	}
}
