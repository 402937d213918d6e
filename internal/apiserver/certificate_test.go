package apiserver

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func createCertificate(t *testing.T, serialNumber int64) (certificatePEM, keyPEM []byte) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
}

func TestRenewedCertificateIsServedOnceItsKeyIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{TLSCertificateFile: filepath.Join(t.TempDir(), "certificate.pem"), TLSKeyFile: filepath.Join(t.TempDir(), "key.pem")}
		certificate, key := createCertificate(t, 1)
		require.NoError(t, os.WriteFile(options.TLSCertificateFile, certificate, 0o600))
		require.NoError(t, os.WriteFile(options.TLSKeyFile, key, 0o600))
		server, err := NewServer(options)
		require.NoError(t, err)
		go server.certificate.followRenewals(t.Context(), server.logger)
		getSerialNumberAfterWrite := func(path string, contents []byte) int64 {
			require.NoError(t, os.WriteFile(path, contents, 0o600))
			time.Sleep(certificateCheckInterval)
			synctest.Wait()
			served, err := server.httpServer.TLSConfig.GetCertificate(nil)
			require.NoError(t, err)
			return served.Leaf.SerialNumber.Int64()
		}
		certificate, key = createCertificate(t, 2)
		require.EqualValues(t, 1, getSerialNumberAfterWrite(options.TLSCertificateFile, certificate))
		require.EqualValues(t, 2, getSerialNumberAfterWrite(options.TLSKeyFile, key))
	})
}
