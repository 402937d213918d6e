package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func FuzzDecodePreview(f *testing.F) {
	f.Add(encodePreview(7, [][]byte{{1, 2}, protocol.Trailer{}.Encode()}))
	f.Add(encodePreview(0, nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if proposal, err := decodePreview(encoded); err == nil {
			require.Equal(t, encoded, encodePreview(proposal.Height, proposal.Items))
		}
	})
}
