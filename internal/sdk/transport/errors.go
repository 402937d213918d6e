package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

var (
	// ErrRefused means that a server accepted a connection and then closed it without an answer, or refused a socket
	// for now. That is how an overloaded gateway avoids the cost of a handshake.
	ErrRefused = errors.New("the server closed the connection")
	// ErrNoSocket means that a gateway, a proxy or the caller's http.Client does not support the wallet socket.
	ErrNoSocket = errors.New("the gateway has no wallet socket")
)

// dialError marks the failure of a DialFunc, whatever its type.
type dialError struct{ error }

func (e *dialError) Unwrap() error { return e.error }

// isClosedByServer classifies the error of a round trip by exclusion, because net/http reports a closed connection
// with several unexported errors.
func isClosedByServer(ctx context.Context, err error) bool {
	if err == nil || ctx.Err() != nil {
		return false
	}
	if errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, io.ErrClosedPipe) {
		return true
	}
	_, isDialError := errors.AsType[*dialError](err)
	_, isNetworkError := errors.AsType[net.Error](err) // a timeout, a TLS alert or a local close
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	_, isRecordError := errors.AsType[tls.RecordHeaderError](err)
	return !isDialError && !isNetworkError && !isCertificateError && !isRecordError
}

// convertError returns the error with which the Connect call would have failed.
func convertError(message *proofrelayv1.WalletError) error {
	code := connect.CodeUnknown
	_ = code.UnmarshalText([]byte(message.GetCode())) // An invalid code stays unknown.
	converted := connect.NewWireError(code, errors.New(message.GetMessage()))
	if delayMs := message.GetRetryDelayMs(); delayMs > 0 {
		detail, _ := connect.NewErrorDetail(&proofrelayv1.RetryDelay{DelayMs: delayMs}) // The message is valid.
		converted.AddDetail(detail)
	}
	return converted
}
