package relayapi

import (
	"context"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
)

const (
	maxUploadBytes = 8 << 20
	// maxQueryBytes limits every request other than SubmitRelay.
	maxQueryBytes     = 256 << 10
	uploadBudgetBytes = 128 << 20
	// throttledReason labels an upload that the budget refused.
	throttledReason = "throttled"
)

// Recorder receives the metrics of uploads.
type Recorder interface {
	RecordIngress(byteCount int)
	RecordRefusal(reason string)
}

type (
	senderContextKey struct{}
	uploadContextKey struct{}
)

// GetSender returns the record of the connection of a request that NewHandler serves.
func GetSender(ctx context.Context) *senders.Sender {
	return ctx.Value(senderContextKey{}).(*senders.Sender)
}

// FinishUpload returns a received SubmitRelay request's share of the upload budget, or a retryable error.
func FinishUpload(ctx context.Context) (*senders.Upload, error) {
	upload := ctx.Value(uploadContextKey{}).(*senders.Upload)
	if err := upload.FinishReceiving(); err != nil {
		return nil, admission.NewRetryError(err, FullPoolRetryDelay)
	}
	return upload, nil
}

// NewHandler returns the handler of backend, and the path prefix at which to mount it. It builds WaitForListings
// from ledger and backend's listings. The server must put a caller.Identity in each request's context.
func NewHandler(backend proofrelayv1connect.RelayServiceHandler, ledger proofrelayv1connect.LedgerServiceHandler, recorder Recorder) (path string, handler http.Handler) {
	// Packets and proofs are mostly hashes, so compression would only cost CPU, and it would let a
	// request use more memory than it was charged for.
	path, handler = proofrelayv1connect.NewRelayServiceHandler(newService(backend, ledger),
		connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(admission.ChargeResponses)),
		apicodec.WithHandlerCodecs(apilimits.MaxRelayListLength),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			if spec.Procedure == proofrelayv1connect.RelayServiceSubmitRelayProcedure {
				return []connect.HandlerOption{connect.WithReadMaxBytes(maxUploadBytes)}
			}
			return []connect.HandlerOption{connect.WithReadMaxBytes(maxQueryBytes)}
		}))
	return path, &meteredHandler{
		next:        handler,
		recorder:    recorder,
		senders:     senders.NewRegistry(),
		uploads:     senders.NewUploadBudget(uploadBudgetBytes),
		errorWriter: connect.NewErrorWriter(),
	}
}

// meteredHandler charges SubmitRelay requests to the upload budget. It works at the HTTP level,
// because reading and decoding a duplicate costs far more than looking it up.
type meteredHandler struct {
	next        http.Handler
	recorder    Recorder
	senders     *senders.Registry
	uploads     *senders.UploadBudget
	errorWriter *connect.ErrorWriter
}

func (h *meteredHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	identity := caller.FromContext(request.Context())
	sender := h.senders.GetSender(senders.ID{Address: identity.Address, ConnectionID: identity.ConnectionID})
	ctx := context.WithValue(request.Context(), senderContextKey{}, sender)
	if request.URL.Path != proofrelayv1connect.RelayServiceSubmitRelayProcedure {
		h.next.ServeHTTP(writer, request.WithContext(ctx))
		return
	}
	// If the deadline cannot be set, the upload still fails at its next read.
	abortRead := func() { _ = http.NewResponseController(writer).SetReadDeadline(time.Unix(1, 0)) }
	upload, err := h.uploads.StartUpload(ctx, sender, abortRead)
	if err != nil {
		h.recorder.RecordRefusal(throttledReason)
		// The write fails only if the client is gone.
		_ = h.errorWriter.Write(writer, request, admission.NewRetryError(err, FullPoolRetryDelay))
		return
	}
	defer upload.Close()
	request = request.WithContext(context.WithValue(ctx, uploadContextKey{}, upload))
	request.Body = &meteredBody{ReadCloser: request.Body, upload: upload, recorder: h.recorder}
	h.next.ServeHTTP(writer, request)
}

type meteredBody struct {
	io.ReadCloser
	upload   *senders.Upload
	recorder Recorder
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.recorder.RecordIngress(byteCount)
	if chargeErr := b.upload.ChargeBytes(byteCount); chargeErr != nil {
		b.recorder.RecordRefusal(throttledReason)
		return 0, admission.NewRetryError(chargeErr, FullPoolRetryDelay)
	}
	return byteCount, err
}
