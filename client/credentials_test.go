package client_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

func TestPasswordOfAURLGoesOnlyIntoRequests(t *testing.T) {
	n := startNetwork(t)
	var hasUpgrade sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != "PRI" { // The preface of HTTP/2 has no headers.
			_, password, _ := request.BasicAuth()
			assert.Equal(t, "secret/1", password)
			hasUpgrade.Store(request.Header.Get("Upgrade") != "", true)
			writer.WriteHeader(http.StatusForbidden)
		} else if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
			_ = connection.Close()
		}
	}))
	defer server.Close()
	n.config.Gateways = []string{"http://operator:secret%2F1@" + server.Listener.Addr().String()}
	n.config.Ledgers[0].Endpoints = nil
	sdk, err := client.New(n.config)
	require.NoError(t, err)
	defer sdk.Close()
	require.Equal(t, server.URL+"/kestrel", sdk.Ledgers()[0].Endpoints()[0].URL)
	require.Zero(t, n.config.FindGatewayOperator(server.URL))

	err = sdk.Connect(n.ctx)
	require.ErrorContains(t, err, server.URL)
	require.NotContains(t, err.Error(), "secret")
	for _, isUpgrade := range []bool{true, false} {
		_, wasSent := hasUpgrade.Load(isUpgrade)
		require.True(t, wasSent, "isUpgrade is %t", isUpgrade)
	}
}

func TestNetworkFileDisclosesNoPassword(t *testing.T) {
	network := startNetwork(t).config
	for _, entry := range []string{
		"user:secret@a:1", "http://user:secret,secret@a:1", "http://user:1/secret@a:1", "http://user:secret@a:1 http://b:secret@a:1",
	} {
		network.Gateways = []string{entry}
		err := network.Validate()
		require.ErrorContains(t, err, "gateways", entry)
		require.NotContains(t, err.Error(), "secret")
	}

	path := filepath.Join(t.TempDir(), "network.toml")
	for _, text := range []string{`gateways = ["http://user:secret@a:1" x]`, `gateways = "http://user:secret@a:1"`} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := client.LoadNetwork(path)
		require.ErrorContains(t, err, "@a:1")
		require.NotContains(t, err.Error(), "secret")
	}

	network.Gateways = []string{"http://user:secret@a:1"}
	require.NoError(t, network.Save(path))
	saved, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, saved.Mode().Perm(), "a private file stays private")
}
