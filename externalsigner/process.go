package externalsigner

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// DefaultTimeout is how long a signer has for its greeting, and for each request.
const DefaultTimeout = 30 * time.Second

// Config describes how to start a signer.
type Config struct {
	// Command is the program and its arguments. No shell interprets it.
	Command []string
	// Directory and Environment are the Dir and Env of exec.Cmd.
	Directory   string
	Environment []string
	// Timeout replaces DefaultTimeout, unless it is zero.
	Timeout time.Duration
}

// Process is a crypto.Signer whose key is in an external signer. It is safe for concurrent use.
//
// It starts the signer for the first request, and has one request outstanding at a time. After a timeout, a crash or an
// invalid answer it stops the signer and fails that request, and the next request starts a new one. A late answer can
// therefore never be taken for that of another request.
type Process struct {
	config    Config
	publicKey protocol.PublicKey
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc

	// semaphore guards the fields below. Unlike a mutex, a caller can stop waiting for it.
	semaphore chan struct{}
	running   *child
	// permanentFailure, once set, is the result of every request.
	permanentFailure error
}

// NewProcess returns the signer of config, which must hold publicKey. It starts nothing yet.
func NewProcess(config Config, publicKey protocol.PublicKey) (*Process, error) {
	if len(config.Command) == 0 || config.Timeout < 0 {
		return nil, fmt.Errorf("signer has command %q and timeout %s, expected a program and a positive duration", config.Command, config.Timeout)
	}
	p := &Process{config: config, publicKey: publicKey, semaphore: make(chan struct{}, 1)}
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	return p, nil
}

// QueryPublicKey starts the signer of config, and returns the key of its greeting.
func QueryPublicKey(ctx context.Context, config Config) (protocol.PublicKey, error) {
	p, err := NewProcess(config, protocol.PublicKey{})
	if err != nil {
		return protocol.PublicKey{}, err
	}
	defer p.Close()
	defer context.AfterFunc(ctx, p.cancel)()
	publicKey, err := p.start()
	if err != nil {
		return protocol.PublicKey{}, p.stopAfterFailure(err)
	}
	return publicKey, publicKey.Validate()
}

// Public implements crypto.Signer.
func (p *Process) Public() crypto.PublicKey { return ed25519.PublicKey(slices.Clone(p.publicKey[:])) }

// Sign implements crypto.Signer, for the messages that DecodeMessage accepts.
func (p *Process) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options.HashFunc() != 0 {
		return nil, errors.New("an external signer makes only pure Ed25519 signatures")
	}
	signatures, refusals, err := p.SignMessages(context.Background(), [][]byte{message})
	if err != nil {
		return nil, err
	}
	return signatures[0], refusals[0]
}

// SignMessages returns, for each of messages, a verified signature or an error that matches protocol.ErrSignerRefused.
// A failure of the signer matches protocol.ErrSignerUnavailable, and returns no signatures.
func (p *Process) SignMessages(ctx context.Context, messages [][]byte) (signatures [][]byte, refusals []error, _ error) {
	for chunk := range slices.Chunk(messages, MaxRequestMessages) {
		decoded := make([]*Message, len(chunk))
		for index, signedBytes := range chunk {
			var err error
			// The request may outlast this call, so it must not alias the caller's bytes.
			if decoded[index], err = DecodeMessage(slices.Clone(signedBytes)); err != nil {
				return nil, nil, fmt.Errorf("decode message for the signer: %w", err)
			}
		}
		results, err := p.runRequest(ctx, decoded)
		if err != nil {
			return nil, nil, err
		}
		for _, result := range results {
			if result.Refusal == "" {
				signatures, refusals = append(signatures, result.Signature), append(refusals, nil)
				continue
			}
			reason := protocol.Rejectf(protocol.CodeUnauthorized, "", "", "%.300q", result.Refusal)
			signatures, refusals = append(signatures, nil), append(refusals, fmt.Errorf("%w: %w", protocol.ErrSignerRefused, reason))
		}
	}
	return signatures, refusals, nil
}

// Close stops the signer, and fails the outstanding request and all later ones.
func (p *Process) Close() error {
	p.cancel()
	p.semaphore <- struct{}{}
	defer func() { <-p.semaphore }()
	p.permanentFailure = fmt.Errorf("%w: it is closed", protocol.ErrSignerUnavailable)
	if p.running != nil {
		_ = p.running.stop() // All of its answers have been verified.
		p.running = nil
	}
	return nil
}

// runRequest lets the request finish in the background if ctx ends, so that a cancellation does not restart the signer.
func (p *Process) runRequest(ctx context.Context, messages []*Message) ([]result, error) {
	select {
	case p.semaphore <- struct{}{}:
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for the signer: %w", ctx.Err())
	}
	var results []result
	done := make(chan error, 1)
	go func() {
		defer func() { <-p.semaphore }()
		err := p.permanentFailure
		if err == nil {
			if results, err = p.requestSignatures(messages); err != nil {
				err = p.stopAfterFailure(err)
			}
		}
		done <- err
	}()
	select {
	case err := <-done:
		return results, err
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for the signer: %w", ctx.Err())
	}
}

func (p *Process) requestSignatures(messages []*Message) ([]result, error) {
	if p.running == nil {
		publicKey, err := p.start()
		if err != nil {
			return nil, err
		}
		if publicKey != p.publicKey {
			return nil, fmt.Errorf("it has public key %s, expected %s", publicKey, p.publicKey)
		}
	}
	var answer response
	if err := p.running.exchangeLines(request[*Message]{messages}, &answer); err != nil {
		return nil, err
	}
	if len(answer.Results) != len(messages) {
		return nil, fmt.Errorf("it returned %d results for %d messages", len(answer.Results), len(messages))
	}
	failures := make([]error, len(messages))
	parallel.ForEach(len(messages), func(index int) {
		result := answer.Results[index]
		if result.Refusal == "" && (len(result.Signature) != protocol.SignatureSize ||
			!p.publicKey.Verify(messages[index].Bytes, protocol.Signature(result.Signature))) {
			failures[index] = fmt.Errorf("result %d is not a valid Ed25519 signature of key %s", index, p.publicKey)
		}
	})
	return answer.Results, cmp.Or(failures...)
}

// start sets p.running, also if the greeting is invalid.
func (p *Process) start() (_ protocol.PublicKey, err error) {
	if p.running, err = startChild(p.lifetime, &p.config); err != nil {
		return protocol.PublicKey{}, err
	}
	var received greeting
	switch err = p.running.exchangeLines(nil, &received); {
	case err != nil:
	case received.Version != ProtocolVersion:
		err = fmt.Errorf("it has protocol version %d, expected %d", received.Version, ProtocolVersion)
	case received.Error != "":
		err = fmt.Errorf("it reports the permanent failure %.300q", received.Error)
		p.permanentFailure = p.wrapFailure(err)
	}
	return received.PublicKey, err
}

func (p *Process) stopAfterFailure(cause error) error {
	if p.running != nil {
		if exitErr := p.running.stop(); exitErr != nil {
			cause = fmt.Errorf("%w (%s)", cause, exitErr.Error())
		}
		p.running = nil
	}
	return p.wrapFailure(cause)
}

func (p *Process) wrapFailure(cause error) error {
	return fmt.Errorf("%w: %s: %w", protocol.ErrSignerUnavailable, p.config.Command[0], cause)
}
