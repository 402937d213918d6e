package rpc

import (
	"fmt"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/protocol"
)

// measureLiveHeap excludes what the server allocates during the collection, which survives it even if it is garbage.
func measureLiveHeap() int64 {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	runtime.GC() // The second collection empties buffer pools.
	runtime.ReadMemStats(&after)
	return int64(after.HeapAlloc) - int64(after.TotalAlloc-before.TotalAlloc)
}

func TestStalledReadsOfAWideBlockStayWithinTheBudgetAndBehindOtherAddresses(t *testing.T) {
	const eventCount, requestCount = 100_000, 1000
	node := startKestrelNode(t)
	node.ledger.CommitEmptyBlocks(1)
	wideBlock := node.ledger.GetBlock(1)
	for index := range uint64(eventCount) {
		event := &protocol.BatchSent{Batch: protocol.BatchHeader{BatchID: protocol.BatchID{BatchIndex: index}}, Packets: make([]byte, 100)}
		wideBlock.Events = append(wideBlock.Events, protocol.EncodeEvent(event))
	}
	node.publishBlocks()
	query := &proofrelayv1.GetBlockEventsRequest{FirstHeight: 1, Kinds: []uint32{uint32(protocol.EventBatchSent)}}
	body, err := proto.Marshal(query)
	require.NoError(t, err)
	callMethod(t, node.service.GetBlockEvents, query)
	initialBytes := measureLiveHeap()

	// Each of these requests, from another loopback address, reads one byte of its 12 MB response.
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	answered := make(chan struct{}, requestCount)
	for range requestCount {
		socket, err := dialer.Dial("tcp", node.address)
		require.NoError(t, err)
		defer socket.Close()
		_, err = fmt.Fprintf(socket, "POST %s HTTP/1.1\r\nHost: test\r\nContent-Type: application/proto\r\nContent-Length: %d\r\n\r\n%s",
			proofrelayv1connect.LedgerServiceGetBlockEventsProcedure, len(body), body)
		require.NoError(t, err)
		go func() {
			_, _ = socket.Read(make([]byte, 1))
			answered <- struct{}{}
		}()
	}
	for range 4 {
		for range 4 {
			<-answered
		}
		startedAt := time.Now()
		require.Len(t, callMethod(t, node.service.GetBlockEvents, query).GetBlocks(), 1)
		elapsed := time.Since(startedAt)
		addedBytes := measureLiveHeap() - initialBytes
		t.Logf("the other address's read took %s; the heap grew by %d MiB", elapsed, addedBytes>>20)
		require.Less(t, addedBytes, apiserver.DefaultClasses.History.MemoryBytes)
	}
}
