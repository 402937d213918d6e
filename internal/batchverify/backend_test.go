package batchverify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/batchverify/ifma"
)

func TestLibraryReplacesAnIFMAVerifierThatIsWrongAbsentOrDisabled(t *testing.T) {
	const selfTestFailure = "library (the IFMA self-test failed)"
	t.Setenv(disableVariable, "")
	require.Equal(t, "ifma", selectBackend(true, verifyWithLibrary).description)
	require.Equal(t, selfTestFailure, selectBackend(true, func([]ifma.Entry) bool { return true }).description)
	require.Equal(t, selfTestFailure, selectBackend(true, func([]ifma.Entry) bool { return false }).description)
	ignoreFirstLane := func(entries []ifma.Entry) bool { return verifyWithLibrary(entries[1:]) }
	require.Equal(t, selfTestFailure, selectBackend(true, ignoreFirstLane).description)
	require.Equal(t, "library (the processor lacks AVX-512 IFMA)", selectBackend(false, nil).description)
	t.Setenv(disableVariable, "1")
	require.Equal(t, "library (PROOFRELAY_DISABLE_IFMA is set)", selectBackend(true, nil).description)
}

func TestIFMAPassesItsSelfTest(t *testing.T) {
	if !ifma.IsSupported() {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
	require.True(t, passesSelfTest(ifma.VerifyBatch))
}
