package client_test

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
		`"http://b:1" more than once`: func(network *client.Network) {
			network.Gateways = []string{"http://a:1, http://b:1", "http://b:1"}
		},
		"gateways[1] has no URL":     func(network *client.Network) { network.Gateways = []string{"http://a:1", " "} },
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

func TestHTTPVersionIsSelectedPerGateway(t *testing.T) {
	network := &client.Network{CertificateAuthorityFile: filepath.Join(t.TempDir(), "authority.pem")}
	expectedProtocols := make(map[string]string)
	for expectedProtocol, hasHTTP2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2.0": true} {
		encrypted := httptest.NewUnstartedServer(http.NotFoundHandler())
		encrypted.EnableHTTP2 = hasHTTP2
		encrypted.StartTLS()
		certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encrypted.Certificate().Raw})
		require.NoError(t, os.WriteFile(network.CertificateAuthorityFile, certificate, 0o600))

		unencrypted := httptest.NewUnstartedServer(http.NotFoundHandler())
		unencrypted.Config.Protocols = new(http.Protocols)
		unencrypted.Config.Protocols.SetHTTP1(true)
		unencrypted.Config.Protocols.SetUnencryptedHTTP2(hasHTTP2)
		unencrypted.Start()
		for _, server := range []*httptest.Server{encrypted, unencrypted} {
			t.Cleanup(server.Close)
			network.Gateways = append(network.Gateways, server.URL)
			expectedProtocols[server.URL] = expectedProtocol
		}
	}
	httpClient, err := client.NewHTTPClient(network)
	require.NoError(t, err)
	defer httpClient.CloseIdleConnections()
	for _, url := range slices.Repeat(network.Gateways, 2) {
		response, err := httpClient.Post(url, "application/json", strings.NewReader("{}"))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedProtocols[url], response.Proto, url)
	}
}
