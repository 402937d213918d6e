package client_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

// commitBatch returns an unsettled batch of three packets. Only the first two validators of Kestrel, a quorum, serve it.
func (n *testNetwork) commitBatch(t *testing.T) *protocol.BatchSent {
	n.commitTogether(n.signTransfer(7), n.signTransfer(8), n.signTransfer(9))
	n.publishBlocks()
	sent, err := n.kestrel.sdk.GetSentBatch(n.ctx, n.Kestrel.Height(), protocol.BatchID{StreamID: protocol.BuildStreamID(0, false)}, nil)
	require.NoError(t, err)
	injectFault(n.kestrel.validators[2:], failWithCode(connect.CodeOutOfRange))
	return sent
}

// compactBatch returns sent with close markers for its first settledCount packets.
func compactBatch(t *testing.T, sent *protocol.BatchSent, settledCount int) *protocol.BatchSent {
	compacted := &protocol.BatchSent{Batch: sent.Batch}
	require.NoError(t, sent.Batch.ScanPackets(sent.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if index < settledCount {
			packet = protocol.NewCloseMarker(0, 0)
		}
		compacted.Packets = protocol.AppendPacket(compacted.Packets, &packet)
	}))
	return compacted
}

// getBatchFromCopies calls GetSentBatch while validator i of Kestrel serves copies[i].
func (n *testNetwork) getBatchFromCopies(copies ...*protocol.BatchSent) (*protocol.BatchSent, error) {
	for index, sent := range copies {
		injectFault(n.kestrel.validators[index:index+1], editResponses(func(response *proofrelayv1.GetSentBatchResponse) {
			response.EventBody = protocol.EncodeEvent(sent).Body
		}))
	}
	return n.kestrel.sdk.GetSentBatch(n.ctx, copies[0].Batch.SourceHeight, copies[0].Batch.BatchID, nil)
}

func TestCompleteBatchCopyNeedsAQuorumOnlyForItsHeader(t *testing.T) {
	n := startNetworkOfSize(t, 4)
	complete := n.commitBatch(t)
	compacted := compactBatch(t, complete, 1)
	forged := compactBatch(t, complete, 2)
	var err error
	forged.Batch.PacketsRoot, err = forged.Batch.ComputePacketsRoot(forged.Packets)
	require.NoError(t, err)

	for _, copies := range [][]*protocol.BatchSent{{complete, compacted}, {compacted, complete}} {
		sent, err := n.getBatchFromCopies(copies...)
		require.NoError(t, err)
		require.Equal(t, complete, sent)
	}
	for _, copies := range [][]*protocol.BatchSent{{forged, compacted}, {compacted, forged}, {forged, complete}, {complete, forged}} {
		_, err := n.getBatchFromCopies(copies...)
		require.Error(t, err, "no header has a quorum")
	}
}

func TestDifferentlyCompactedCopiesAgreeOnTheUnsettledPackets(t *testing.T) {
	n := startNetwork(t)
	n.Osprey.UpdateDenom("kestrel/ukes", func(denom *protocol.DenomParameters) {
		denom.FlowLimit = protocol.FlowLimit{WindowSeconds: 60, MaxInflow: protocol.NewAmount(20)}
	})
	complete := n.commitBatch(t)
	n.RelayUntilIdle() // It acknowledges the first two packets, and declines the third.
	n.publishBlocks()

	sent, err := n.getBatchFromCopies(compactBatch(t, complete, 1), compactBatch(t, complete, 2))
	require.NoError(t, err)
	require.Equal(t, compactBatch(t, complete, 2), sent)
	_, err = n.getBatchFromCopies(compactBatch(t, complete, 1), compactBatch(t, complete, 3))
	require.Error(t, err, "one endpoint has erased the unsettled packet")
}
