package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/proofrelay/proofrelay/internal/devnet"
)

const (
	// Each flood has floodConnections connections that read no response, and as many that read at once.
	floodConnections      = 2
	requestsPerConnection = 250
	fastRequestsInFlight  = 8
	floodDuration         = 400 * time.Millisecond
	concurrentFloods      = 3
	// spareDescriptors is less than the stalled requests of one flood.
	spareDescriptors = 300
	maxResidentBytes = 1536 << 20
)

// testFloods floods each route of a gateway and of a validator, whose open file limits are low, beside an honest wallet.
func (d *gatewayDevnet) testFloods(t *testing.T, samples []routeSample) {
	validator := d.ListValidators("kestrel")[0]
	processes := []*devnet.Process{d.process, validator}
	writeSampleSegment(t, filepath.Join(d.process.DataDirectory(), "kestrel"))
	writeSampleSegment(t, filepath.Join(validator.DataDirectory(), "ledger"))
	fileLimits := make(map[*devnet.Process]uint64)
	for _, process := range processes {
		limit := countDescriptors(process) + spareDescriptors
		require.NoError(t, unix.Prlimit(process.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
		fileLimits[process] = limit
	}
	checkDescriptors := func() {
		for process, limit := range fileLimits {
			assert.Less(t, countDescriptors(process), limit-spareDescriptors/10, "%s is nearly out of descriptors", process.Name)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan struct{})
	defer func() { <-finished }()
	defer cancel()
	go func() {
		defer close(finished)
		var floods errgroup.Group
		floods.SetLimit(concurrentFloods)
		for index, sample := range samples {
			// Each flood has its own address, since the debt of the previous one would delay it.
			source := &net.TCPAddr{IP: net.IPv4(127, 1, 0, byte(1+index))}
			floods.Go(func() error { return floodRoute(ctx, source, d.gateway.url, sample, checkDescriptors) })
			if path, isLedgerRoute := strings.CutPrefix(sample.path, "/kestrel"); isLedgerRoute {
				forValidator := sample
				forValidator.path = path
				floods.Go(func() error {
					return floodRoute(ctx, source, d.file.Ledgers[0].Endpoints[0], forValidator, checkDescriptors)
				})
			}
		}
		assert.NoError(t, floods.Wait())
	}()
	for isFinished := false; !isFinished; {
		d.completeTransfer(newTestContext(t), t, d.wallet)
		select {
		case <-finished:
			isFinished = true
		default:
		}
	}
	for _, process := range processes {
		require.True(t, process.IsRunning(), process.ReadLogTail())
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.PID()))
		require.NoError(t, err)
		peakKibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]))
		require.NoError(t, err)
		t.Logf("%s reached %d MiB", process.Name, peakKibibytes>>10)
		require.Less(t, peakKibibytes<<10, maxResidentBytes, process.Name)
	}
}

// countDescriptors returns 0 if process has exited.
func countDescriptors(process *devnet.Process) uint64 {
	descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", process.PID()))
	return uint64(len(descriptors))
}

// floodRoute calls checkServer before the flood ends. It fails only if a connection cannot be opened, since the server
// may refuse any request.
func floodRoute(ctx context.Context, source *net.TCPAddr, baseURL string, sample routeSample, checkServer func()) error {
	floodCtx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	dialer := &net.Dialer{LocalAddr: source}
	for index := range 2 * floodConnections {
		connection, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(baseURL, "http://"))
		if err != nil {
			return fmt.Errorf("%s: %w", sample.name, err)
		}
		context.AfterFunc(floodCtx, func() { _ = connection.Close() })
		isStalled := index < floodConnections
		if sample.isSocketMessage {
			clients.Go(func() { floodSocket(floodCtx, connection, sample, isStalled) })
		} else {
			clients.Go(func() { floodStreams(floodCtx, connection, sample, isStalled) })
		}
	}
	time.Sleep(floodDuration)
	checkServer()
	return nil
}

func floodStreams(ctx context.Context, connection net.Conn, sample routeSample, isStalled bool) {
	transport := &http.Transport{
		Protocols:   new(http.Protocols),
		DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil },
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	streamCount := fastRequestsInFlight
	if isStalled {
		streamCount = requestsPerConnection
		transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	}
	streams, err := transport.NewClientConn(ctx, "http", "node:80")
	if err != nil {
		return
	}
	defer streams.Close()
	var requests sync.WaitGroup
	for range streamCount {
		requests.Go(func() {
			for ctx.Err() == nil && streams.Err() == nil {
				response, err := streams.RoundTrip(sample.buildRequest(ctx, "http://node"))
				if err != nil {
					return
				}
				if isStalled {
					<-ctx.Done()
				}
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
			}
		})
	}
	requests.Wait()
}

func floodSocket(ctx context.Context, connection net.Conn, sample routeSample, isStalled bool) {
	dialer := ws.Dialer{NetDial: func(context.Context, string, string) (net.Conn, error) { return connection, nil }}
	_, _, _, err := dialer.Dial(ctx, "ws://node/v1/wallet")
	if !isStalled {
		go func() { _, _ = io.Copy(io.Discard, connection) }()
	}
	frames := bytes.Repeat(ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(sample.body))), requestsPerConnection)
	for err == nil {
		_, err = connection.Write(frames)
	}
}
