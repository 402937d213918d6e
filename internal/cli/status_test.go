package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

// startPoolingProxy returns the URL of a proxy of validatorURL that claims to hold every transaction in its pool.
func startPoolingProxy(t *testing.T, validatorURL string, silentID protocol.Hash) string {
	target, err := url.Parse(validatorURL)
	require.NoError(t, err)
	const procedure = proofrelayv1connect.LedgerServiceGetTransactionProcedure
	router := http.NewServeMux()
	router.Handle("/", httputil.NewSingleHostReverseProxy(target))
	router.Handle(procedure, connect.NewUnaryHandler(procedure, func(
		ctx context.Context, request *connect.Request[proofrelayv1.GetTransactionRequest],
	) (*connect.Response[proofrelayv1.GetTransactionResponse], error) {
		if request.Msg.GetId() == silentID.String() {
			<-ctx.Done()
		}
		return connect.NewResponse(&proofrelayv1.GetTransactionResponse{Pooled: true}), ctx.Err()
	}))
	server := httptest.NewUnstartedServer(router)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestStatusDoesNotRelyOnAPendingClaim(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	config, err := client.LoadNetwork(network.NetworkPath())
	require.NoError(t, err)
	silentID := protocol.Hash{1}
	config.Gateways = nil
	config.Ledgers[1].Endpoints[0] = startPoolingProxy(t, config.Ledgers[1].Endpoints[0], silentID)
	networkPath := filepath.Join(t.TempDir(), "network.toml")
	require.NoError(t, config.Save(networkPath))
	runCommand := func(arguments ...string) (string, error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var stdout strings.Builder
		root := newRootCommand(&console.Application{Printer: console.Printer{Stdout: &stdout, Stderr: io.Discard}})
		root.SetArgs(append(arguments, "--network", networkPath))
		err := root.ExecuteContext(ctx)
		return stdout.String(), err
	}

	t.Run("the other ledger has executed the ID", func(t *testing.T) {
		receiver := protocol.FormatAddress("kestrel", protocol.Address{1})
		sent, err := runCommand("send", receiver, "1", "uusd", "--wait", "--key", network.GetAccountKeyPath("alice"))
		require.NoError(t, err)
		stdout, err := runCommand("status", strings.Fields(sent)[1], "--ledger", "osprey", "--wait")
		require.NoError(t, err)
		require.Contains(t, stdout, "executed: finalized at kestrel")
	})
	t.Run("valid-until ends the wait", func(t *testing.T) {
		_, err := runCommand("status", protocol.Hash{2}.String(), "--ledger", "osprey", "--valid-until", "3", "--wait")
		require.Equal(t, console.ExitNotFound, console.GetExitCode(err), err)
	})
	t.Run("wait-timeout ends the first query", func(t *testing.T) {
		_, err := runCommand("status", silentID.String(), "--ledger", "osprey", "--wait", "--wait-timeout", "100ms")
		require.ErrorContains(t, err, "--wait-timeout 100ms has passed")
	})
}
