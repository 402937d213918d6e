package wallet

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// issueCertificate returns a self-signed authority if issuer is nil.
func issueCertificate(t *testing.T, name string, issuer *tls.Certificate) *tls.Certificate {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour),
		BasicConstraintsValid: true, IsCA: issuer == nil,
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return &tls.Certificate{Certificate: [][]byte{encoded}, Leaf: leaf, PrivateKey: key}
}

func TestWalletsShareOnlyTheSignatureCheckOfAVerifiedCertificate(t *testing.T) {
	authority := issueCertificate(t, "authority", nil)
	authorities := x509.NewCertPool()
	authorities.AddCert(authority.Leaf)
	var cache certificateCache
	cache.setAuthorities(authorities)
	getChainLength := func(certificate *tls.Certificate, serverName string) (int, error) {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*certificate}}
		server.StartTLS()
		defer server.Close()
		config := cache.config.Load().Clone()
		config.ServerName = serverName
		connection, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		if err != nil {
			return 0, err
		}
		defer connection.Close()
		return len(connection.(*tls.Conn).ConnectionState().VerifiedChains[0]), nil
	}

	genuine := issueCertificate(t, "gateway", authority)
	for _, expectedLength := range []int{2, 1} {
		length, err := getChainLength(genuine, "gateway")
		require.NoError(t, err)
		require.Equal(t, expectedLength, length)
	}
	_, err := getChainLength(genuine, "other")
	require.ErrorAs(t, err, new(x509.HostnameError))
	_, err = getChainLength(issueCertificate(t, "gateway", issueCertificate(t, "forger", nil)), "gateway")
	require.ErrorAs(t, err, new(x509.UnknownAuthorityError))
}
