package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	handshakeTimeout = 3 * time.Second
	// protocolPrefix, followed by the ledger ID, is the ALPN protocol name.
	protocolPrefix = "proofrelay-peer/1/"
)

// session is a connection whose handshake has completed.
type session struct {
	conn       *tls.Conn
	remoteID   ID
	lane       lane
	isOutbound bool
}

// newCertificate returns a self-signed certificate. Peers read only its public key.
func newCertificate(privateKey ed25519.PrivateKey) (tls.Certificate, error) {
	if len(privateKey) != ed25519.PrivateKeySize {
		return tls.Certificate{}, fmt.Errorf("private key has %d bytes, expected %d", len(privateKey), ed25519.PrivateKeySize)
	}
	template := new(x509.Certificate)
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create peer certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, nil
}

// newTLSConfig returns the configuration for either end. The remote key must satisfy isAccepted.
func (m *Mesh) newTLSConfig(isAccepted func(ID) bool) *tls.Config {
	protocolName := protocolPrefix + m.config.LedgerID
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{m.certificate},
		NextProtos:                  []string{protocolName},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// There is no certificate authority: VerifyConnection pins the key, and TLS still verifies
		// that the remote end holds it.
		InsecureSkipVerify: true, //nolint:gosec // See above.
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol != protocolName {
				return fmt.Errorf("negotiated protocol is %q, expected %q", state.NegotiatedProtocol, protocolName)
			}
			remoteID, err := parseRemoteID(state)
			if err == nil && !isAccepted(remoteID) {
				err = fmt.Errorf("remote key %s is not accepted", remoteID)
			}
			return err
		},
	}
}

func parseRemoteID(state tls.ConnectionState) (ID, error) {
	if len(state.PeerCertificates) == 0 {
		return ID{}, errors.New("peer sent no certificate")
	}
	certificate := state.PeerCertificates[0]
	publicKey, ok := certificate.PublicKey.(ed25519.PublicKey)
	if !ok {
		return ID{}, fmt.Errorf("certificate key algorithm is %s, expected Ed25519", certificate.PublicKeyAlgorithm)
	}
	return ID(publicKey), nil
}

// runHandshake runs exchange and closes transport if it fails, exceeds handshakeTimeout or ctx ends.
func runHandshake(ctx context.Context, transport net.Conn, exchange func() error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = transport.Close() })
	err := exchange()
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = transport.Close()
		return fmt.Errorf("handshake with %s: %w", transport.RemoteAddr(), err)
	}
	return nil
}

// dialSession connects to endpoint. After the TLS handshake the dialer sends the lane number and
// waits for its echo, because a TLS 1.3 client does not otherwise learn that its key was accepted.
func (m *Mesh) dialSession(ctx context.Context, endpoint Endpoint, dialedLane lane) (session, error) {
	dialContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	transport, err := m.config.Dial(dialContext, "tcp", endpoint.Address)
	if err != nil {
		return session{}, err
	}
	conn := tls.Client(transport, m.newTLSConfig(func(id ID) bool { return id == endpoint.ID }))
	err = runHandshake(ctx, transport, func() error {
		laneByte := []byte{byte(dialedLane)}
		if _, err := conn.Write(laneByte); err != nil {
			return err
		}
		_, err := io.ReadFull(conn, laneByte)
		return err
	})
	return session{conn: conn, remoteID: endpoint.ID, lane: dialedLane, isOutbound: true}, err
}

// acceptSession is the listener's side of dialSession.
func (m *Mesh) acceptSession(ctx context.Context, transport net.Conn) (session, error) {
	accepted := session{conn: tls.Server(transport, m.newTLSConfig(m.isAuthorized))}
	err := runHandshake(ctx, transport, func() (err error) {
		laneByte := make([]byte, 1)
		if _, err = io.ReadFull(accepted.conn, laneByte); err != nil {
			return err
		}
		if accepted.lane = lane(laneByte[0]); accepted.lane >= laneCount {
			return fmt.Errorf("lane %d is unknown", accepted.lane)
		}
		if accepted.remoteID, err = parseRemoteID(accepted.conn.ConnectionState()); err != nil {
			return err
		}
		_, err = accepted.conn.Write(laneByte)
		return err
	})
	return accepted, err
}
