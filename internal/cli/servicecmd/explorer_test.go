package servicecmd

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// Linux 5.15 refuses the event loop's TCP_NODELAY on a Multipath TCP socket, which is Go's default for a listener.
func TestExplorerDoesNotListenWithMultipathTCP(t *testing.T) {
	options := devnet.NewOptions(t.TempDir())
	basePort, releasePorts, err := devnet.ReservePorts(options.CountPorts() + 1)
	require.NoError(t, err)
	defer releasePorts()
	options.BasePort = basePort + 1
	network, err := devnet.Create(options)
	require.NoError(t, err)
	app := &console.Application{NetworkPath: network.NetworkPath()}
	app.Stderr = io.Discard
	command := NewExplorerCommand(app)
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(basePort))
	command.SetArgs([]string{"--listen", address, "--dir", filepath.Join(t.TempDir(), "explorer")})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	stopped := make(chan error, 1)
	go func() { stopped <- command.ExecuteContext(ctx) }()
	defer func() { require.NoError(t, <-stopped) }()
	defer cancel()

	var dialer net.Dialer
	dialer.SetMultipathTCP(true)
	var connection net.Conn
	require.NoError(t, poll.WaitUntil(ctx, 10*time.Millisecond, func() bool {
		connection, err = dialer.DialContext(ctx, "tcp", address)
		return err == nil
	}))
	defer connection.Close()
	usesMultipath, err := connection.(*net.TCPConn).MultipathTCP()
	require.NoError(t, err)
	require.False(t, usesMultipath)
}
