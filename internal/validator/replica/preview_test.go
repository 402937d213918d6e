package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

func FuzzDecodePreview(f *testing.F) {
	f.Add(encodePreview(7, [][]byte{{1, 2}, protocol.Trailer{}.Encode()}))
	f.Add(encodePreview(0, nil))
	f.Add(protocol.AppendUvarint([]byte{1}, ledger.MaxBlockItems))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = decodePreview(encoded) })
		if proposal, err := decodePreview(encoded); err == nil {
			require.Equal(t, encoded, encodePreview(proposal.Height, proposal.Items))
		}
	})
}

func FuzzDecodeBundleOrder(f *testing.F) {
	f.Add(bundleOrder{7, 2, true, []protocol.BodyReference{protocol.NewBodyReference([]byte("body"))}}.encode())
	f.Add(protocol.AppendUvarint([]byte{1, 0, 0}, ledger.MaxBlockBundles))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = decodeBundleOrder(encoded) })
		if order, err := decodeBundleOrder(encoded); err == nil {
			require.Equal(t, encoded, order.encode())
		}
	})
}
