package remote

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
)

func writeCertificate(t *testing.T, certificate []byte) string {
	path := filepath.Join(t.TempDir(), "certificate.pem")
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	return path
}

func TestOnlyArchivesMayHaveASystemRootBesideAPrivateAuthority(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("SSL_CERT_FILE selects the system's roots only on Linux")
	}
	const urlVariable = "PROOFRELAY_TEST_MIRROR_URL"
	url := os.Getenv(urlVariable)
	if url == "" {
		// A process loads the system's roots once.
		mirror := httptest.NewTLSServer(http.NotFoundHandler())
		defer mirror.Close()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), urlVariable+"="+mirror.URL, "SSL_CERT_FILE="+writeCertificate(t, mirror.Certificate().Raw))
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{IsCA: true, BasicConstraintsValid: true}
	authority, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	connections, err := NewConnections(&netconfig.Network{CertificateAuthorityFile: writeCertificate(t, authority), Gateways: []string{url}}, Settings{})
	require.NoError(t, err)
	defer connections.CloseAll()
	response, err := connections.ArchiveClient.Get(url)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	_, err = connections.HTTPClient.Get(url) //nolint:bodyclose // The request fails.
	require.ErrorContains(t, err, "unknown authority")
}
