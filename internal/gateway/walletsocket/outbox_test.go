package walletsocket

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/eventloop"
	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
)

func TestOutboxJoinsMessagesAndClosesAClientThatDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientSide, serverSide := net.Pipe()
		o := newOutbox(serverSide, func() { _ = serverSide.Close() })
		o.sendFrame(ws.OpText, []byte("a"))
		o.sendFrame(ws.OpText, []byte("b"))
		go o.writeQueued()
		buffer := make([]byte, 100)
		byteCount, err := clientSide.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, "\x81\x01a\x81\x01b", string(buffer[:byteCount]))

		startTime := time.Now()
		for range 10 {
			o.sendFrame(ws.OpBinary, make([]byte, maxUnwrittenBytes))
		}
		require.Zero(t, time.Since(startTime), "a push must not wait for its client")
		o.waitForQueue(maxUnwrittenBytes)
		require.Equal(t, writeTimeout, time.Since(startTime))
		_, err = clientSide.Read(buffer)
		require.Error(t, err)
	})
}

func TestClientThatReadsLateGetsEveryFrameInOrder(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, err = eventloop.AdoptListener(listener)
	require.NoError(t, err)
	defer listener.Close()
	clientSide, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientSide.Close()
	serverSide, err := listener.Accept()
	require.NoError(t, err)
	o := newOutbox(serverSide, func() { _ = serverSide.Close() })
	defer o.closeConnection()
	o.writeQueued()

	buildPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 30_000) }
	frameCount := 0
	for ; o.countUnwrittenBytes() < 1<<20; frameCount++ {
		payload := buildPayload(frameCount)
		o.sendFrame(ws.OpBinary, payload[:7], payload[7:])
		time.Sleep(burstInterval) // The sender itself then writes until the kernel's buffers are full.
	}
	for index := range frameCount {
		payload, err := wsutil.ReadServerBinary(clientSide)
		require.NoError(t, err)
		require.True(t, bytes.Equal(buildPayload(index), payload), index)
	}
	o.waitForQueue(0)
}

func TestUnreadAnswersCloseTheSocketsOfTheHeaviestClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const budgetBytes, frameBytes = 1 << 20, 100 << 10
		budget := admission.NewController(admission.DefaultLimits, nil).NewBudget(admission.Class{MemoryBytes: budgetBytes})
		openSocket := func(address string, charge watchCharge, frameCount int) (*outbox, net.Conn) {
			clientSide, serverSide := net.Pipe()
			o := newOutbox(serverSide, func() { _ = serverSide.Close() })
			o.writeQueued()
			o.setBudget(budget, netip.MustParseAddr(address))
			for range frameCount {
				o.sendChargedFrame(ws.OpBinary, charge, make([]byte, frameBytes))
			}
			synctest.Wait()
			return o, clientSide
		}
		var heavyOutboxes []*outbox
		for range 50 {
			o, _ := openSocket("192.0.2.1", watchCharge{}, 1)
			heavyOutboxes = append(heavyOutboxes, o)
		}
		_, lightClient := openSocket("192.0.2.2", watchCharge{}, 1)
		_, watchingClient := openSocket("192.0.2.3", watchCharge{lease: new(capacity.Lease)}, 20)

		heavyBytes := 0
		for _, o := range heavyOutboxes {
			heavyBytes += o.countUnwrittenBytes()
			o.closeConnection()
		}
		require.Less(t, heavyBytes, budgetBytes/bufferGrowthFactor)
		for client, frameCount := range map[net.Conn]int{lightClient: 1, watchingClient: 20} {
			for range frameCount {
				header, err := ws.ReadHeader(client)
				require.NoError(t, err)
				_, err = io.CopyN(io.Discard, client, header.Length)
				require.NoError(t, err)
			}
		}
		synctest.Wait()
		require.Zero(t, budget.NewLease(netip.MustParseAddr("192.0.2.1"), 0, nil).GetUsage().AddressBytes)
		require.Zero(t, budget.NewLease(netip.MustParseAddr("192.0.2.2"), 0, nil).GetUsage().AddressBytes)
	})
}
