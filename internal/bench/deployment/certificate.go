package deployment

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	authorityFileName   = "certificate-authority.pem"
	certificateValidity = 365 * 24 * time.Hour
)

// enableTLS gives each gateway an ECDSA P-256 certificate of one authority. The authority's key follows from
// authoritySeed, so that hosts which create their own copies of a directory trust each other's certificates.
func enableTLS(network *devnet.Devnet, authoritySeed protocol.Hash) error {
	authorityKey, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), authoritySeed[:])
	if err != nil {
		return err
	}
	authority := newCertificateTemplate("proofrelay-bench")
	authority.IsCA = true
	authority.KeyUsage = x509.KeyUsageCertSign
	writePEM := func(name, blockType string, contents []byte) error {
		return os.WriteFile(filepath.Join(network.Directory, name), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: contents}), 0o600)
	}
	writeCertificate := func(name string, template *x509.Certificate, key *ecdsa.PrivateKey) error {
		encoded, err := x509.CreateCertificate(rand.Reader, template, authority, key.Public(), authorityKey)
		return errors.Join(err, writePEM(name, "CERTIFICATE", encoded))
	}
	for _, gateway := range network.ListProcesses(devnet.RoleGateway) {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err != nil {
			return err
		}
		certificateName := filepath.Join(gateway.Name, "certificate.pem")
		keyName := filepath.Join(gateway.Name, "certificate.key")
		gateway.Arguments = append(gateway.Arguments, "--tls-certificate", certificateName, "--tls-key", keyName)
		encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
		err = errors.Join(err, writePEM(keyName, "PRIVATE KEY", encodedKey), writeCertificate(certificateName, newGatewayTemplate(gateway), key))
		if err != nil {
			return err
		}
	}
	return writeCertificate(authorityFileName, authority, authorityKey)
}

func newCertificateTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageDigitalSignature,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(certificateValidity),
	}
}

func newGatewayTemplate(gateway *devnet.Process) *x509.Certificate {
	template := newCertificateTemplate(gateway.Name)
	if address := net.ParseIP(cmp.Or(gateway.Host, "127.0.0.1")); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{gateway.Host}
	}
	return template
}
