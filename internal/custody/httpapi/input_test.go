package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOversizedBodyIsReadToItsEndBeforeTheRefusal(t *testing.T) {
	body := strings.NewReader(strings.Repeat(" ", 1<<20))
	err := DecodeBody(httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", body), 100, new(struct{}))
	require.Equal(t, http.StatusRequestEntityTooLarge, convertError(err).Status)
	require.Zero(t, body.Len())
}
