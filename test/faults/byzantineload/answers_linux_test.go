package byzantineload

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
)

const (
	oversizedAnswer = "oversized_answer"
	chunkBytes      = 32 << 10
	// Answers end just below each power of two from 64 KiB to 1 GiB, and thus just below any limit of a client.
	sizeClassCount = 15
	maxFieldNumber = 4
)

type answerInflater struct {
	logger     *slog.Logger
	logLimiter rate.Sometimes
}

func newAnswerInflater(logger *slog.Logger) *answerInflater {
	return &answerInflater{logger: logger, logLimiter: rate.Sometimes{Interval: time.Second}}
}

// wrapHandler answers with a list of empty messages, which a decoder turns into the most memory per byte.
// It spares GetStatus, with which the harness waits for readiness, and the harness's hostile customer, which has
// another source address and would only use up the machine's bandwidth.
func (a *answerInflater) wrapHandler(honest http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == proofrelayv1connect.LedgerServiceGetStatusProcedure || !strings.HasPrefix(request.RemoteAddr, "127.0.0.1:") {
			honest.ServeHTTP(writer, request)
			return
		}
		a.logLimiter.Do(func() { a.logger.Info(oversizedAnswer) })
		tag := protowire.AppendTag(nil, 1+rand.N[protowire.Number](maxFieldNumber), protowire.BytesType)
		chunk := bytes.Repeat(protowire.AppendBytes(tag, nil), chunkBytes/2)
		writer.Header().Set("Content-Type", "application/proto")
		for range 2<<rand.IntN(sizeClassCount) - 1 {
			if _, err := writer.Write(chunk); err != nil {
				return
			}
		}
	})
}
