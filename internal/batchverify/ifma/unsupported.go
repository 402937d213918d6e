//go:build !amd64 || purego

package ifma

// IsSupported reports whether this processor can run VerifyBatch.
func IsSupported() bool { return false }

// VerifyBatch requires IsSupported.
func VerifyBatch([]Entry) bool { panic("ifma: VerifyBatch needs an amd64 processor with AVX-512 IFMA") }
