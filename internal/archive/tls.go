package archive

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// BuildTLSConfig returns a configuration for archives that trusts the PEM certificates in authorityFile and the system's roots.
// An archive can be a node with a private certificate, or a mirror with a public one.
func BuildTLSConfig(authorityFile string) (*tls.Config, error) {
	certificates, err := os.ReadFile(authorityFile)
	if err != nil {
		return nil, fmt.Errorf("certificate_authority_file: %w", err)
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		roots = x509.NewCertPool() // The system has no readable roots.
	}
	if !roots.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("certificate_authority_file %q holds no PEM certificate", authorityFile)
	}
	return &tls.Config{RootCAs: roots}, nil
}
