package peer

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
)

func FuzzReadFrame(f *testing.F) {
	for kind := kindKeepalive; kind <= kindError+1; kind++ {
		var encoded bytes.Buffer
		require.NoError(f, writeFrame(&encoded, frame{kind, TypeTipQuery, 7, bytes.Repeat([]byte{1}, int(kind))}))
		f.Add(encoded.Bytes())
	}
	f.Add([]byte{0: byte(kindMessage), 1: byte(TypeBundle), 11: 0x7f, 13: 0}) // declares 8 MB
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var decoded frame
		var err error
		alloctest.RequireBounded(t, len(encoded), func() { decoded, err = readFrame(bytes.NewReader(encoded), new(atomic.Uint64)) })
		if err != nil {
			return
		}
		var reencoded bytes.Buffer
		require.NoError(t, writeFrame(&reencoded, decoded))
		require.Equal(t, encoded[:reencoded.Len()], reencoded.Bytes())
	})
}

func TestOversizedFrameIsRefusedFromItsHeader(t *testing.T) {
	header := [frameHeaderBytes]byte{0: byte(kindMessage), 1: byte(TypeBundle), 10: 0x7f}
	_, err := readFrame(bytes.NewReader(header[:]), new(atomic.Uint64))
	require.ErrorIs(t, err, ErrTooLarge)
}
