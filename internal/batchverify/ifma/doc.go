// Package ifma checks the ZIP-215 batch equation of Ed25519 with AVX-512 IFMA, on eight field elements at
// once. It only ever accepts a whole batch: the caller lets the signature library decide every batch that
// fails here. All inputs are public, so no operation is constant-time.
//
// For signatures (R, s) of keys A with challenges k, and random 128-bit coefficients z, the equation is
//
//	[8]( [-sum z*s]B + sum [z]R + sum [z*k]A ) = 0.
//
// It takes two phases, which use the eight lanes differently:
//
//  1. Decompression puts one point in each lane (decompress_amd64.go).
//  2. The multiscalar multiplication is Pippenger's bucket method, with one window of the scalar in each lane
//     (multiscalar_amd64.go). Each lane owns its buckets, so two lanes never write the same one.
//
// journal/signature-verification.md has the measurements.
package ifma

//go:generate go run ./generate -out assembly_amd64.s -pkg ifma

// Entry is one signature of a batch.
type Entry struct {
	PublicKey *[32]byte
	Signature *[64]byte
	Message   []byte
}
