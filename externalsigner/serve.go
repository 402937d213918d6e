package externalsigner

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// Key is what Serve signs with. Its functions must be safe for concurrent use.
type Key struct {
	PublicKey protocol.PublicKey
	// Check refuses a message by returning an error, whose text the requester sees. It may be nil.
	Check func(*Message) error
	// Sign returns the pure Ed25519 signature of signedBytes. An error ends Serve, and is no refusal.
	Sign func(signedBytes []byte) ([]byte, error)
}

// Serve answers the requests on input until it ends. It decodes each message from its bytes and ignores the
// requester's decoded form, so key.Check sees exactly what key.Sign gets.
func Serve(input io.Reader, output io.Writer, key Key) error {
	encoder := json.NewEncoder(output)
	if err := encoder.Encode(greeting{Version: ProtocolVersion, PublicKey: key.PublicKey}); err != nil {
		return err
	}
	lines := newLineScanner(input, maxRequestSize)
	for lines.Scan() {
		var received request[struct {
			Bytes HexBytes `json:"bytes"`
		}]
		if err := json.Unmarshal(lines.Bytes(), &received); err != nil {
			return fmt.Errorf("decode request: %w", err)
		}
		if len(received.Messages) > MaxRequestMessages {
			return fmt.Errorf("request has %d messages, expected at most %d", len(received.Messages), MaxRequestMessages)
		}
		results := make([]result, len(received.Messages))
		failures := make([]error, len(results))
		parallel.ForEach(len(results), func(index int) { results[index], failures[index] = key.signMessage(received.Messages[index].Bytes) })
		if err := cmp.Or(failures...); err != nil {
			return err
		}
		if err := encoder.Encode(response{results}); err != nil {
			return err
		}
	}
	return lines.Err()
}

func (k *Key) signMessage(signedBytes []byte) (result, error) {
	message, refusal := DecodeMessage(signedBytes)
	if refusal == nil && k.Check != nil {
		refusal = k.Check(message)
	}
	if refusal != nil {
		return result{Refusal: cmp.Or(refusal.Error(), "no reason given")}, nil
	}
	signature, err := k.Sign(signedBytes)
	return result{Signature: signature}, err
}

// ReportPermanentFailure replaces Serve if a restart cannot remove cause, or would do harm: repeated logins with a
// wrong PIN lock a token. The requester then does not start the signer again.
func ReportPermanentFailure(output io.Writer, cause error) error {
	return errors.Join(cause, json.NewEncoder(output).Encode(greeting{Version: ProtocolVersion, Error: cause.Error()}))
}
