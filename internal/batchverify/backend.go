package batchverify

import (
	"os"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/proofrelay/proofrelay/internal/batchverify/ifma"
)

// disableVariable is the environment variable that, with any value, selects the library on every processor.
// That costs a validator about 10 µs per transfer (journal/signature-verification.md).
const disableVariable = "PROOFRELAY_DISABLE_IFMA"

// backend is an implementation of the batch equation.
type backend struct {
	description string
	verifyBatch func([]ifma.Entry) bool
}

var getBackend = sync.OnceValue(func() backend { return selectBackend(ifma.IsSupported(), ifma.VerifyBatch) })

// DescribeBackend names the implementation in use and, for the library, the reason. The first call runs the
// self-test, so a service logs the result when it starts.
func DescribeBackend() string { return getBackend().description }

func selectBackend(isIFMASupported bool, verifyWithIFMA func([]ifma.Entry) bool) backend {
	switch {
	case os.Getenv(disableVariable) != "":
		return backend{"library (" + disableVariable + " is set)", verifyWithLibrary}
	case !isIFMASupported:
		return backend{"library (the processor lacks AVX-512 IFMA)", verifyWithLibrary}
	case !passesSelfTest(verifyWithIFMA):
		return backend{"library (the IFMA self-test failed)", verifyWithLibrary}
	default:
		return backend{"ifma", verifyWithIFMA}
	}
}

// passesSelfTest reports whether verifyBatch accepts valid batches and rejects one altered message in each
// lane. A processor or hypervisor that computes wrongly would otherwise make a validator accept a forgery.
func passesSelfTest(verifyBatch func([]ifma.Entry) bool) bool {
	const signerCount = 9 // one more than a vector holds
	var signed []ifma.Entry
	for index := range byte(signerCount) {
		seed := slices.Repeat([]byte{index}, ed25519.SeedSize)
		key := ed25519.NewKeyFromSeed(seed)
		signed = append(signed, ifma.Entry{
			PublicKey: (*[32]byte)(key[ed25519.SeedSize:]), Signature: (*[64]byte)(ed25519.Sign(key, seed)), Message: seed,
		})
	}
	// The size of a batch selects the window of its multiplication.
	for _, repeatCount := range []int{1, 32} {
		entries := slices.Repeat(signed, repeatCount)
		if !verifyBatch(entries) {
			return false
		}
		for index := range max(1, signerCount/repeatCount) {
			altered := slices.Clone(entries)
			altered[index].Message = nil
			if verifyBatch(altered) {
				return false
			}
		}
	}
	return true
}
