package relayrpc

import (
	"context"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool/senders"
)

// throttledReason labels an upload that the budget refused, in the rejection metric.
const throttledReason = "throttled"

type uploadContextKey struct{}

// getUpload returns what meterUploads stored in the context of a SubmitRelay request.
func getUpload(ctx context.Context) *senders.Upload {
	return ctx.Value(uploadContextKey{}).(*senders.Upload)
}

func (s *service) getSender(ctx context.Context) *senders.Sender {
	identity := caller.FromContext(ctx)
	return s.senders.GetSender(senders.ID{Address: identity.Address, ConnectionID: identity.ConnectionID})
}

// meterUploads charges SubmitRelay requests to the upload budget. It works at the HTTP level,
// because reading and decoding a duplicate costs far more than looking it up.
func (s *service) meterUploads(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != proofrelayv1connect.RelayServiceSubmitRelayProcedure {
			next.ServeHTTP(writer, request)
			return
		}
		// If the deadline cannot be set, the upload still fails at its next read.
		abortRead := func() { _ = http.NewResponseController(writer).SetReadDeadline(time.Unix(1, 0)) }
		upload, err := s.uploads.StartUpload(request.Context(), s.getSender(request.Context()), abortRead)
		if err != nil {
			s.pool.RecordRefusal(throttledReason)
			_ = errorWriter.Write(writer, request, admission.NewRetryError(err, relaypool.FullPoolRetryDelay)) // fails only if the client is gone
			return
		}
		defer upload.Close()
		request = request.WithContext(context.WithValue(request.Context(), uploadContextKey{}, upload))
		request.Body = &meteredBody{ReadCloser: request.Body, upload: upload, pool: s.pool}
		next.ServeHTTP(writer, request)
	})
}

type meteredBody struct {
	io.ReadCloser
	upload *senders.Upload
	pool   *relaypool.Pool
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.pool.RecordIngress(byteCount)
	if chargeErr := b.upload.ChargeBytes(byteCount); chargeErr != nil {
		b.pool.RecordRefusal(throttledReason)
		return 0, admission.NewRetryError(chargeErr, relaypool.FullPoolRetryDelay)
	}
	return byteCount, err
}
