package relaypool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

func FuzzDecodeAnnouncement(f *testing.F) {
	f.Add(announcement{height: 7, keys: []rankedKey{{buildReceiveKey(1, 300), rank{progress: 2, isRequested: true}, 5}}}.encode())
	f.Add([]byte{0, 0xff, 0xff, 0x7f})
	f.Add(protocol.AppendUvarint([]byte{0}, maxAnnouncedKeys))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = decodeAnnouncement(encoded) })
		if decoded, err := decodeAnnouncement(encoded); err == nil {
			require.Equal(t, encoded, decoded.encode())
		}
	})
}

func FuzzDecodeFetchRequest(f *testing.F) {
	f.Add(fetchRequest{keys: []protocol.RelayKey{buildReceiveKey(1, 300), buildHeaderKey(9)}, knownHeights: []uint64{8}}.encode())
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = decodeFetchRequest(encoded) })
		if decoded, err := decodeFetchRequest(encoded); err == nil {
			require.Equal(t, encoded, decoded.encode())
		}
	})
}

// FuzzUpload requires that whatever an upload puts in an empty pool forms a valid block. The input is
// a fetch response, which has the parts of a relayer's upload.
func FuzzUpload(f *testing.F) {
	base := newFixture(f)
	sendPackets(base.remote, 0, distantTimeout, distantTimeout)
	sendPackets(base.host, 0, 2, distantTimeout)
	base.publishTip()
	headers := []*ledger.Relay{base.host.FetchHeader(2)}
	for _, kind := range []protocol.RelayKind{protocol.RelayReceiveBatch, protocol.RelayTimeoutBatch, protocol.RelayPruneReceipts} {
		key := protocol.RelayKey{Kind: kind, StreamID: getStreamID(0)}
		f.Add(encodeFetchResponse(headers, []*ledger.Relay{base.fetchRelay(key)}))
	}
	header := headers[0].Header()
	f.Add(encodeFetchResponse(nil, []*ledger.Relay{base.host.PrepareEvidence(header, header)}))
	state := base.host.State()

	f.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = decodeFetchResponse(encoded) })
		upload, err := decodeFetchResponse(encoded)
		if err != nil {
			return
		}
		pool := New(Options{Tip: base.tip, Bodies: new(bodyRecorder)})
		upload.Sender = newSender()
		_, err = pool.SubmitUpload(t.Context(), upload)
		require.NoError(t, err)
		_, err = state.Execute(&ledger.Block{Relays: pool.ListCandidates(state)})
		require.NoError(t, err)
	})
}
