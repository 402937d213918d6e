package senders

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestReceivedUploadsOfOneAddressLeaveMemoryToOthers(t *testing.T) {
	const capacity = 16
	budget := NewUploadBudget(capacity * uploadOverhead)
	startUpload := func(address string) *Upload {
		sender := NewSender(ID{Address: netip.MustParseAddr(address)})
		sender.RecordRequest(protocol.RelayKey{})
		upload, err := budget.StartUpload(t.Context(), sender, func() {})
		require.NoError(t, err)
		return upload
	}
	var uploads []*Upload
	for range capacity {
		uploads = append(uploads, startUpload("192.0.2.1"))
	}
	for _, upload := range uploads {
		if upload.FinishReceiving() != nil {
			upload.Close()
		}
	}
	require.NoError(t, startUpload("192.0.2.2").FinishReceiving())
}
