package apiserver

import (
	"context"
	"net/http"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/archive"
)

// copyBufferBytes is the buffer through which http.ServeContent copies a file.
const copyBufferBytes = 32 << 10

// limitArchiveReads serves the files of a ledger's archive within the limits of other reads of stored data.
func limitArchiveReads(files http.Handler) http.Handler {
	return http.StripPrefix(archive.EndpointPath, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err := admission.BeginRead(request.Context())
		if err == nil {
			err = admission.ReserveStreamBuffer(request.Context(), copyBufferBytes)
		}
		if err != nil {
			writer.Header().Set("Retry-After", "1")
			http.Error(writer, err.Error(), http.StatusTooManyRequests)
			return
		}
		files.ServeHTTP(pacedFileWriter{writer, request.Context()}, request)
	}))
}

// pacedFileWriter charges each part of a file to the client's address. A write releases the request's read slot, so a slow
// client holds none, and the next part waits for one again.
type pacedFileWriter struct {
	http.ResponseWriter
	ctx context.Context
}

func (w pacedFileWriter) Write(part []byte) (int, error) {
	admission.ChargeReadBytes(w.ctx, int64(len(part)))
	byteCount, err := w.ResponseWriter.Write(part)
	if err != nil {
		return byteCount, err
	}
	return byteCount, admission.BeginRead(w.ctx)
}
