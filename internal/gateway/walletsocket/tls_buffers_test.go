package walletsocket

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThisGoVersionHasBothTLSInputBuffers(t *testing.T) {
	require.Len(t, tlsBufferOffsets, 2)
}
