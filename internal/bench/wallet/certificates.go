package wallet

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"
)

// certificateCache lets the wallets of one process share the check of the authority's signature on a gateway's certificate.
// It adds each verified certificate to the roots of later wallets. Those still check its name, validity and usage, and the
// gateway's signature of their own handshake. No wallet has a TLS session cache.
type certificateCache struct {
	// config is replaced and never modified. It is nil until setAuthorities.
	config atomic.Pointer[tls.Config]
}

func (c *certificateCache) setAuthorities(authorities *x509.CertPool) {
	c.config.Store(&tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS13, VerifyConnection: c.recordVerified})
}

// recordVerified runs after the usual verification has succeeded. If it loses a race, the next handshake repeats it.
func (c *certificateCache) recordVerified(state tls.ConnectionState) error {
	// The chain of a certificate that is already a root has only that.
	if chain := state.VerifiedChains[0]; len(chain) > 1 {
		current := c.config.Load()
		extended := current.Clone()
		extended.RootCAs = current.RootCAs.Clone()
		extended.RootCAs.AddCert(chain[0])
		c.config.CompareAndSwap(current, extended)
	}
	return nil
}
