package consensus

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The open file limit applies to the whole process, so this test must not be parallel.
func TestListenerAcceptsPeersAfterDescriptorsRanOut(t *testing.T) {
	f := newChainFixture(t)
	chain := f.appendBlocks(f.openChain(), 1)
	state, err := chain.loadState()
	require.NoError(t, err)
	members := state.Validators.Validators
	options := f.buildNetworkOptions(members[0])
	f.startNetwork(options, chain)
	target := Endpoint{members[0].PubKey.Bytes(), options.ListenAddress}
	_, established := f.connectAs(members[1], chain, target)

	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	dialer := net.Dialer{Control: func(string, string, syscall.RawConn) error {
		return syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: original.Max})
	}}
	connection, err := dialer.DialContext(t.Context(), "tcp", options.ListenAddress)
	if err == nil {
		defer connection.Close()
		_ = connection.SetDeadline(time.Now().Add(time.Minute))
		_, err = connection.Read(make([]byte, 1))
	}
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	require.True(t, errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.ECONNREFUSED), "the failed listener was not closed: %v", err)

	f.connectAs(members[2], chain, target)
	require.True(t, established.IsRunning())
}
