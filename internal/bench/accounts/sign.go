package accounts

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/proofrelay/proofrelay/protocol"
)

// Most of the cost of an Ed25519 signature is the point [r]B of its nonce r. Here the nonces are consecutive
// integers, so each point costs one addition. The signatures are valid and distinct, and cost a verifier as much
// as any others. Two of them reveal their private key, which is acceptable only because these keys are public.

// nonceBatchSize is the number of points whose encodings share one field inversion.
const nonceBatchSize = 64

// nonceSequence yields consecutive nonces from a random start.
type nonceSequence struct {
	// nonce is the latest result of takeNonce, and encodedPoints has the points of its successors.
	nonce         edwards25519.Scalar
	encodedPoints [][32]byte
	// lastPoint is the latest point that was encoded.
	lastPoint edwards25519.Point
}

// The conversions whose errors this file ignores fail only for an input of the wrong length.
var (
	scalarOne, _ = edwards25519.NewScalar().SetUniformBytes((&[64]byte{1})[:])

	nonceSequences = sync.Pool{New: func() any {
		var randomBytes [64]byte
		_, _ = rand.Read(randomBytes[:]) // It never returns an error.
		sequence := new(nonceSequence)
		_, _ = sequence.nonce.SetUniformBytes(randomBytes[:])
		sequence.lastPoint.ScalarBaseMult(&sequence.nonce)
		return sequence
	}}
)

func (s *nonceSequence) takeNonce() (nonce edwards25519.Scalar, encodedPoint [32]byte) {
	if len(s.encodedPoints) == 0 {
		s.encodeNextPoints()
	}
	encodedPoint = s.encodedPoints[0]
	s.encodedPoints = s.encodedPoints[1:]
	return *s.nonce.Add(&s.nonce, scalarOne), encodedPoint
}

// encodeNextPoints inverts all z coordinates at once, by Montgomery's method.
func (s *nonceSequence) encodeNextPoints() {
	var points [nonceBatchSize]struct{ x, y, z, earlierProduct field.Element }
	base := edwards25519.NewGeneratorPoint()
	product := new(field.Element).One()
	for index := range points {
		x, y, z, _ := s.lastPoint.Add(&s.lastPoint, base).ExtendedCoordinates()
		point := &points[index]
		point.x, point.y, point.z, point.earlierProduct = *x, *y, *z, *product
		product.Multiply(product, z)
	}
	inverse := new(field.Element).Invert(product)
	s.encodedPoints = make([][32]byte, nonceBatchSize)
	for index := nonceBatchSize - 1; index >= 0; index-- {
		point := &points[index]
		zInverse := new(field.Element).Multiply(inverse, &point.earlierProduct)
		inverse.Multiply(inverse, &point.z)
		s.encodedPoints[index] = [32]byte(point.y.Multiply(&point.y, zInverse).Bytes())
		s.encodedPoints[index][31] |= byte(point.x.Multiply(&point.x, zInverse).IsNegative() << 7)
	}
}

// AppendSigned sets the Signer of transaction to the account at index, and appends the signed encoding.
func (s *Set) AppendSigned(buffer []byte, transaction *protocol.Transaction, index uint64) []byte {
	transaction.Signer = s.getPublicKey(index)
	start := len(buffer)
	buffer = transaction.AppendSignedBytes(buffer)

	sequence := nonceSequences.Get().(*nonceSequence)
	nonce, noncePoint := sequence.takeNonce()
	nonceSequences.Put(sequence)

	var secret, response edwards25519.Scalar
	seed := deriveSeed(index)
	digest := sha512.Sum512(seed[:])
	_, _ = secret.SetBytesWithClamping(digest[:32])
	hasher := sha512.New()
	hasher.Write(noncePoint[:])
	hasher.Write(transaction.Signer[:])
	hasher.Write(buffer[start:])
	_, _ = response.SetUniformBytes(hasher.Sum(digest[:0]))
	return append(append(buffer, noncePoint[:]...), response.MultiplyAdd(&response, &secret, &nonce).Bytes()...)
}
