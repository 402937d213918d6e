package events

import (
	"context"
	"io"
	"net"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/link"
	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
)

// startDelayingProxy returns a URL that reaches server with the given round trip.
func startDelayingProxy(t *testing.T, server *custodytest.Postgres, roundTrip time.Duration) string {
	serverURL, err := url.Parse(server.URL)
	require.NoError(t, err)
	socketPath := serverURL.Query().Get("host") + "/.s.PGSQL.5432"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	path := link.Path{Conditions: link.Conditions{RoundTrip: roundTrip}, Clock: new(link.Clock)}
	forwardBytes := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			socket, err := net.Dial("unix", socketPath)
			if err != nil {
				_ = downstream.Close()
				continue
			}
			upstream := path.Wrap(socket)
			go forwardBytes(upstream, downstream)
			go forwardBytes(downstream, upstream)
		}
	}()
	return "postgres://custody@" + listener.Addr().String() + "/postgres?sslmode=disable"
}

// One round trip for each event would take 400 s.
func TestLargeBlockIsAppendedToARemoteDatabase(t *testing.T) {
	const eventCount, roundTrip = 20_000, 20 * time.Millisecond
	server := custodytest.StartPostgres(t)
	db := custodytest.OpenDatabase(t, startDelayingProxy(t, server, roundTrip), Schema)
	var events []Event
	for _, id := range listIDs("deposit", eventCount) {
		events = append(events, Event{ID: id, Type: "test", Height: 1})
	}
	var batch database.Batch
	Append(&batch, events...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	require.NoError(t, db.Write(ctx, &batch))
	require.Equal(t, strconv.Itoa(eventCount)+"\n", server.RunSQL(`SELECT count(*) FROM events`))
}
