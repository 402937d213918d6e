package apiserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// certificateCheckInterval is how often the TLS files are read. Handshakes never wait for the disk.
const certificateCheckInterval = 5 * time.Second

// certificateFiles serves the latest valid pair of a certificate file and a key file. A renewal replaces the two one
// after the other, so a pair that does not load leaves the previous one in use.
type certificateFiles struct {
	certificatePath, keyPath string

	current atomic.Pointer[tls.Certificate]
	// loadedPEM is the contents of the certificate file from which current was loaded.
	loadedPEM []byte
}

func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return f.current.Load(), nil
}

// loadIfChanged must not run concurrently with itself.
func (f *certificateFiles) loadIfChanged() (isChanged bool, err error) {
	certificatePEM, err := os.ReadFile(f.certificatePath)
	if err == nil && f.current.Load() != nil && bytes.Equal(certificatePEM, f.loadedPEM) {
		return false, nil
	}
	keyPEM, keyErr := os.ReadFile(f.keyPath)
	var certificate tls.Certificate
	if err = errors.Join(err, keyErr); err == nil {
		certificate, err = tls.X509KeyPair(certificatePEM, keyPEM)
	}
	if err != nil {
		return false, fmt.Errorf("load tls_certificate_file %s and tls_key_file %s: %w", f.certificatePath, f.keyPath, err)
	}
	f.current.Store(&certificate)
	f.loadedPEM = certificatePEM
	return true, nil
}

// followRenewals loads changed files until ctx ends. It logs a lasting failure once.
func (f *certificateFiles) followRenewals(ctx context.Context, logger *slog.Logger) {
	var loggedFailure string
	for poll.Sleep(ctx, certificateCheckInterval) == nil {
		switch isChanged, err := f.loadIfChanged(); {
		case isChanged:
			loggedFailure = ""
			logger.Info("TLS certificate reloaded", "file", f.certificatePath)
		case err == nil:
			loggedFailure = ""
		case err.Error() != loggedFailure:
			loggedFailure = err.Error()
			logger.Warn("the previous TLS certificate stays in use", "error", err)
		}
	}
}
