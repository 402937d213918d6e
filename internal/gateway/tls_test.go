package gateway

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// writeCertificate writes a self-signed certificate for 127.0.0.1.
func writeCertificate(t testing.TB) (certificateFile, keyFile string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	writeBlock := func(blockType string, contents []byte) string {
		path := filepath.Join(t.TempDir(), "block.pem")
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: contents}), 0o600))
		return path
	}
	return writeBlock("CERTIFICATE", certificate), writeBlock("PRIVATE KEY", encodedKey)
}

func trustCertificate(t testing.TB, certificateFile string) *tls.Config {
	encoded, err := os.ReadFile(certificateFile)
	require.NoError(t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	require.True(t, config.RootCAs.AppendCertsFromPEM(encoded))
	return config
}

func TestTLSServesHTTP2AndTheWalletSocket(t *testing.T) {
	t.Parallel()
	var options Options
	options.TLSCertificateFile, options.TLSKeyFile = writeCertificate(t)
	g, _ := startCurrentGateway(t, options)
	response, err := g.httpClient.Get(g.url + "/readyz")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Equal(t, 2, response.ProtoMajor)
	require.EqualValues(t, tls.VersionTLS13, response.TLS.Version)
	require.Equal(t, "CREDITED", describeResponse(g.openSocket(t, "").watchTransfer(5)))
}

func TestFullGatewayMakesOnlySpareHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isFull := true
		isAllowed := newHandshakeFilter(Options{TLSCertificateFile: "certificate.pem"}, func(netip.Addr) bool { return !isFull })
		countHandshakes := func() (handshakeCount int) {
			for range 1000 {
				if isAllowed(netip.IPv6Loopback()) {
					handshakeCount++
				}
			}
			return handshakeCount
		}
		require.Equal(t, spareHandshakeRate, countHandshakes())
		time.Sleep(time.Second)
		require.Equal(t, spareHandshakeRate, countHandshakes())
		isFull = false
		require.Equal(t, 1000, countHandshakes())
	})
}
