package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

func TestNewDatabaseDoesNotWaitForASilentValidator(t *testing.T) {
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		// The server notices a closed connection only after the body has been read.
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}))
	defer silent.Close()
	requireStartAtOldestBlock(t, silent.URL)
}

func TestNewDatabaseDoesNotWaitForAValidatorThatWithholdsBlocks(t *testing.T) {
	for name, chunk := range map[string][]byte{"silent": nil, "slow": {0}} {
		t.Run(name, func(t *testing.T) {
			withholding := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				// An empty body is a valid response of any method.
				writer.Header().Set("Content-Type", "application/proto")
				for strings.HasSuffix(request.URL.Path, "/GetBlockEvents") && poll.Sleep(request.Context(), time.Second) == nil {
					_, _ = writer.Write(chunk)
					_ = http.NewResponseController(writer).Flush()
				}
			}))
			defer withholding.Close()
			requireStartAtOldestBlock(t, withholding.URL)
		})
	}
}
