package client_test

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestInvalidNetworkNamesTheKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "network.toml")
	require.NoError(t, startNetwork(t).config.Save(path))
	opened, err := client.Open(path)
	require.NoError(t, err)
	_, err = opened.GetLedger("falcon")
	require.EqualError(t, err, `ledger "falcon": expected "kestrel" or "osprey"`)

	for expectedError, edit := range map[string]func(*client.Network){
		"version":               func(network *client.Network) { network.Version++ },
		"network_id is missing": func(network *client.Network) { network.NetworkID = protocol.Hash{} },
		"genesis_version is 0":  func(network *client.Network) { network.GenesisVersion = 0 },
		"gateways has": func(network *client.Network) {
			network.Gateways = []string{"http://127.0.0.1:1", "http://127.0.0.1:1/"}
		},
		"endpoints must not be":      func(network *client.Network) { network.Ledgers[0].Endpoints = nil },
		"different IDs":              func(network *client.Network) { network.Ledgers[1].ID = "kestrel" },
		"ledgers[1]: block_interval": func(network *client.Network) { network.Ledgers[1].BlockInterval.Duration = 0 },
		"expected http://HOST:PORT":  func(network *client.Network) { network.Ledgers[0].Endpoints[0] = "127.0.0.1:7100" },
		"more than once":             func(network *client.Network) { network.Ledgers[0].Endpoints[0] = network.Ledgers[0].Endpoints[1] + "/" },
		"denoms[0].name":             func(network *client.Network) { network.Ledgers[0].Denoms[0].Name = "" },
		"validators":                 func(network *client.Network) { network.Ledgers[0].Validators = nil },
		"holds no PEM certificate":   func(network *client.Network) { network.CertificateAuthorityFile = path },
	} {
		network, err := client.LoadNetwork(path)
		require.NoError(t, err)
		edit(network)
		_, err = client.New(network)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestOnlyANetworkFromVersion1MayPinAKeyThatIsNotACurvePoint(t *testing.T) {
	network := startNetwork(t).config
	validators := slices.Clone(network.Ledgers[0].Validators)
	validators[0].PublicKey = protocol.PublicKey{2}
	network.Ledgers[0].Validators = validators
	require.ErrorContains(t, network.Validate(), "is not an Ed25519 public key")

	networkID := network.NetworkID
	network.Version = 1
	network.NetworkID = protocol.Hash{}
	network.GenesisVersion = 0
	require.NoError(t, network.Validate())
	require.NoError(t, network.AddNetworkID(networkID, protocol.Version1))
	validators[0].PublicKey = protocol.PublicKey{1}
	require.ErrorContains(t, network.Validate(), "small order")
}

func TestEncryptedGatewayNeedsNoHTTP2(t *testing.T) {
	for _, expectedProtocol := range []string{"HTTP/1.1", "HTTP/2.0"} {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.EnableHTTP2 = expectedProtocol == "HTTP/2.0"
		server.StartTLS()
		t.Cleanup(server.Close)
		path := filepath.Join(t.TempDir(), "authority.pem")
		certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
		require.NoError(t, os.WriteFile(path, certificate, 0o600))

		httpClient, err := client.NewHTTPClient(&client.Network{Gateways: []string{server.URL}, CertificateAuthorityFile: path})
		require.NoError(t, err)
		response, err := httpClient.Get(server.URL)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedProtocol, response.Proto)
	}
}
