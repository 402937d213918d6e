package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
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
