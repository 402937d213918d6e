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
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	dialTimeout = 3 * time.Second
	// handshakeTimeout covers four round trips of 1 s, the longest with which CometBFT connects, and the ping of
	// another process with the same key.
	handshakeTimeout = 6 * time.Second
)

var errOtherNetwork = errors.New("peer has another genesis or another ledger")

// session is a connection whose handshake has completed.
type session struct {
	conn          *tls.Conn
	remoteID      ID
	class         trafficClass
	isOutbound    bool
	version       protocol.Version
	remoteProcess processID
}

// newCertificate returns a self-signed certificate. Peers read only its public key.
func newCertificate(privateKey ed25519.PrivateKey) (tls.Certificate, error) {
	if len(privateKey) != ed25519.PrivateKeySize {
		return tls.Certificate{}, fmt.Errorf("private key has %d bytes, expected %d", len(privateKey),
			ed25519.PrivateKeySize)
	}
	template := new(x509.Certificate)
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create peer certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, nil
}

// handshakeVersions are in order of preference.
var handshakeVersions = []protocol.Version{protocol.Version4, protocol.Version3}

// formatProtocolName returns an ALPN name, which binds the ledger and the network. version is the latest protocol
// version that a build implements, active or not, and selects the message types that its peers may send.
func (m *Mesh) formatProtocolName(version protocol.Version) string {
	return fmt.Sprintf("proofrelay-peer/%d/%s/%s", version, m.config.LedgerID, m.config.NetworkID)
}

// newTLSConfig returns the configuration for either end. The remote key must satisfy isAccepted.
func (m *Mesh) newTLSConfig(isAccepted func(ID) bool) *tls.Config {
	var protocolNames []string
	for _, version := range handshakeVersions {
		protocolNames = append(protocolNames, m.formatProtocolName(version))
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{m.certificate},
		NextProtos:                  protocolNames,
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// There is no certificate authority: VerifyConnection pins the key, and TLS still verifies
		// that the remote end holds it.
		InsecureSkipVerify: true, //nolint:gosec // See above.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.Contains(protocolNames, state.NegotiatedProtocol) {
				return fmt.Errorf("negotiated protocol is %q, expected one of %q", state.NegotiatedProtocol,
					protocolNames)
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

// readNegotiatedValues sets what the completed TLS handshake has established.
func (m *Mesh) readNegotiatedValues(s *session) (err error) {
	state := s.conn.ConnectionState()
	for _, version := range handshakeVersions {
		if state.NegotiatedProtocol == m.formatProtocolName(version) {
			s.version = version
		}
	}
	s.remoteID, err = parseRemoteID(state)
	return err
}

// exchangeBytes writes sent, and then fills received.
func (s *session) exchangeBytes(sent, received []byte) error {
	if _, err := s.conn.Write(sent); err != nil {
		return err
	}
	_, err := io.ReadFull(s.conn, received)
	return err
}

// dialSession connects to endpoint. After the TLS handshake the dialer sends the traffic class and
// waits for its echo, because a TLS 1.3 client does not otherwise learn that its key was accepted.
func (m *Mesh) dialSession(ctx context.Context, endpoint Endpoint, class trafficClass) (session, error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	transport, err := m.config.Dial(dialContext, "tcp", endpoint.Address)
	if err != nil {
		return session{}, err
	}
	config := m.newTLSConfig(func(id ID) bool { return id == endpoint.ID })
	dialed := session{conn: tls.Client(transport, config), class: class, isOutbound: true}
	err = runHandshake(ctx, transport, func() error {
		if err := dialed.exchangeBytes([]byte{byte(class)}, make([]byte, 1)); err != nil {
			return m.explainRefusal(err)
		}
		if err := m.readNegotiatedValues(&dialed); err != nil {
			return err
		}
		return m.exchangeProcessIDs(ctx, &dialed)
	})
	return dialed, err
}

// explainRefusal names the cause of the alert no_application_protocol. Package tls does not export
// the type of a received alert, so it is recognized by its text.
func (m *Mesh) explainRefusal(err error) error {
	const noApplicationProtocol = tls.AlertError(120)
	if !strings.HasSuffix(err.Error(), noApplicationProtocol.Error()) {
		return err
	}
	return fmt.Errorf("%w: the local ledger_id is %q, and the local genesis_file has network ID %s",
		errOtherNetwork, m.config.LedgerID, m.config.NetworkID)
}

// acceptSession is the listener's side of dialSession.
func (m *Mesh) acceptSession(ctx context.Context, transport net.Conn) (session, error) {
	accepted := session{conn: tls.Server(transport, m.newTLSConfig(m.isAuthorized))}
	err := runHandshake(ctx, transport, func() error {
		classByte := make([]byte, 1)
		if _, err := io.ReadFull(accepted.conn, classByte); err != nil {
			return err
		}
		if accepted.class = trafficClass(classByte[0]); accepted.class >= classCount {
			return fmt.Errorf("traffic class %d is unknown", accepted.class)
		}
		if err := m.readNegotiatedValues(&accepted); err != nil {
			return err
		}
		if _, err := accepted.conn.Write(classByte); err != nil {
			return err
		}
		return m.exchangeProcessIDs(ctx, &accepted)
	})
	return accepted, err
}
