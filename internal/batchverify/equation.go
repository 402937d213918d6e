package batchverify

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// coefficientSize gives an invalid batch a probability of 2^-128 of passing.
	coefficientSize = 16
	// A failed batch is checked again in parts of fallbackBatchSize, and only the failed parts one by
	// one, which limits what one forgery adds to the cost of its batch.
	fallbackBatchSize = 64
)

// verifySignatures returns, for each transaction, whether its signature is valid.
func verifySignatures(transactions []protocol.SignedTransaction) (isValid []bool) {
	if len(transactions) == 1 {
		single := transactions[0]
		return []bool{single.VerifySignatures()}
	}
	if checkBatchEquation(transactions) {
		return slices.Repeat([]bool{true}, len(transactions))
	}
	partSize := 1
	if len(transactions) > fallbackBatchSize {
		partSize = fallbackBatchSize
	}
	for part := range slices.Chunk(transactions, partSize) {
		isValid = append(isValid, verifySignatures(part)...)
	}
	return isValid
}

// equation is the left side of the cofactored batch equation of ZIP-215,
//
//	[8]( [-sum z*s]B + sum [z]R + sum [z*k]A ) = 0,
//
// where each signature (R, s) of signer A has the challenge k and a random coefficient z. Unlike the
// library's batch verifier, it merges the terms of one signer, which saves a point decompression
// and a 253-bit term for each further signature of that signer (journal/signature-verification.md).
type equation struct {
	// scalars and points are parallel. Index 0 is the term of the base point B.
	scalars       []scalar.Scalar
	points        []curve.EdwardsPoint
	signerIndexes map[protocol.PublicKey]int
	hashInput     []byte
}

// checkBatchEquation reports whether every signature is valid.
func checkBatchEquation(transactions []protocol.SignedTransaction) bool {
	maxTermCount := 1 + 2*len(transactions)
	terms := equation{
		scalars:       make([]scalar.Scalar, 1, maxTermCount),
		points:        append(make([]curve.EdwardsPoint, 0, maxTermCount), *curve.ED25519_BASEPOINT_POINT),
		signerIndexes: make(map[protocol.PublicKey]int, len(transactions)),
	}
	randomBytes := make([]byte, coefficientSize*len(transactions))
	_, _ = rand.Read(randomBytes) // It never returns an error.
	for index, transaction := range transactions {
		if !terms.addSignature(transaction, randomBytes[index*coefficientSize:][:coefficientSize]) {
			return false
		}
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(listPointers(terms.scalars), listPointers(terms.points)).IsSmallOrder()
}

// addSignature adds the terms of one signature. It returns false if s is not canonical, or if R or A
// is not the encoding of a point.
func (e *equation) addSignature(transaction protocol.SignedTransaction, randomBytes []byte) bool {
	if transaction.SignatureCount() > 1 {
		return transaction.VerifySignatures()
	}
	publicKey, signature := transaction.GetSignature(0)
	signer := *publicKey
	encodedR, encodedS := signature[:curve.CompressedPointSize], signature[curve.CompressedPointSize:]
	var s, z, k scalar.Scalar
	if _, err := s.SetCanonicalBytes(encodedS); err != nil {
		return false
	}
	signerIndex, isKnown := e.signerIndexes[signer]
	if !isKnown {
		if signerIndex = len(e.points); !e.addTerm(scalar.Scalar{}, curve.CompressedEdwardsY(signer)) {
			return false
		}
		e.signerIndexes[signer] = signerIndex
	}
	var encodedZ [scalar.ScalarSize]byte
	copy(encodedZ[:], randomBytes)
	e.hashInput = append(append(append(e.hashInput[:0], encodedR...), signer[:]...), transaction.SignedBytes()...)
	digest := sha512.Sum512(e.hashInput)
	// These two fail only for an input of the wrong length.
	_, _ = z.SetBits(encodedZ[:])
	_, _ = k.SetBytesModOrderWide(digest[:])

	e.scalars[0].Sub(&e.scalars[0], s.Mul(&z, &s))
	e.scalars[signerIndex].Add(&e.scalars[signerIndex], k.Mul(&z, &k))
	return e.addTerm(z, curve.CompressedEdwardsY(encodedR))
}

// addTerm adds [coefficient]point, and returns false if encodedPoint is not on the curve.
func (e *equation) addTerm(coefficient scalar.Scalar, encodedPoint curve.CompressedEdwardsY) bool {
	e.scalars, e.points = append(e.scalars, coefficient), append(e.points, curve.EdwardsPoint{})
	_, err := e.points[len(e.points)-1].SetCompressedY(&encodedPoint)
	return err == nil
}

func listPointers[T any](values []T) []*T {
	pointers := make([]*T, len(values))
	for index := range values {
		pointers[index] = &values[index]
	}
	return pointers
}
