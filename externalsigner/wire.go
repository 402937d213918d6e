// Package externalsigner implements both sides of the external signer protocol of docs/signers.md.
//
// A signer is a child process that holds one Ed25519 key, or reaches the device that does. It prints a greeting, and
// then answers each line of its standard input with one line. Process is the side that requests signatures, and Serve
// is the side that makes them. Neither trusts the other: Process verifies every signature, and Serve decodes the bytes
// that it signs.
package externalsigner

import (
	"bufio"
	"encoding/hex"
	"io"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// ProtocolVersion is the version in a signer's greeting.
	ProtocolVersion = 1
	// MaxRequestMessages is the most messages in one request.
	MaxRequestMessages = 256
	// maxResponseSize bounds a line of the signer, and maxRequestSize a line to it.
	maxResponseSize = 1 << 20
	maxRequestSize  = 64 << 20
)

// greeting is the signer's first line. It has PublicKey or Error.
type greeting struct {
	Version   int                `json:"version"`
	PublicKey protocol.PublicKey `json:"public_key,omitzero"`
	Error     string             `json:"error,omitempty"`
}

// request is generic so that Serve can skip the decoded form.
type request[M any] struct {
	Messages []M `json:"messages"`
}

// response has one result per message of the request, in the same order.
type response struct {
	Results []result `json:"results"`
}

// result has Signature or Refusal.
type result struct {
	Signature HexBytes `json:"signature,omitempty"`
	Refusal   string   `json:"refusal,omitempty"`
}

// HexBytes is a byte string whose text form is hexadecimal.
type HexBytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b HexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *HexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

func newLineScanner(input io.Reader, maxLineSize int) *bufio.Scanner {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineSize)
	return scanner
}
