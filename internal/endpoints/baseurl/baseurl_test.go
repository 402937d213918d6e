package baseurl

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpellingsOfOneEndpointHaveOneIdentity(t *testing.T) {
	for text, expectedText := range map[string]string{
		"https://gateway.example/api":               "https://gateway.example/api",
		"HTTPS://Gateway.example:443/api//":         "https://Gateway.example:443/api",
		"https://user:p@ss%2F@gateway.example/api/": "https://gateway.example/api",
	} {
		parsed, err := Parse(" " + text + " ")
		require.NoError(t, err, text)
		require.Equal(t, expectedText, parsed.Text)
		require.Equal(t, "gateway.example/api", parsed.Identity)
	}
}

func TestRedactHidesPasswordsThatDoNotParse(t *testing.T) {
	for text, expected := range map[string]string{
		"http://user:12/secret@host":        "http://xxxxx@host",
		"http://user:12#secret@host":        "http://xxxxx@host",
		`flag: "http://user:a@ "secret@b"`:  `flag: "http://xxxxx@b"`,
		"user:secret@host:1":                "user:xxxxx@host:1",
		"ftp://host:1\nmail to ops@example": "ftp://host:1\nmail to ops@example",
	} {
		_, err := Parse(text)
		require.ErrorIs(t, err, ErrInvalid, text)
		require.Equal(t, expected, Redact(text))
	}
}

func TestCredentialsAreInheritedOnlyWithTheSameScheme(t *testing.T) {
	listed := []string{"https://other.example", "https://user:secret@gateway.example"}
	require.Equal(t, listed[1], InheritCredentials("https://gateway.example/", listed))
	require.Equal(t, "http://gateway.example", InheritCredentials("http://gateway.example", listed))
	require.Equal(t, "https://own:key@gateway.example", InheritCredentials("https://own:key@gateway.example", listed))
}

func TestCredentialsDoNotFollowARedirectToAnotherOrigin(t *testing.T) {
	headers := make(chan string, 2)
	target := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		headers <- request.Header.Get("Authorization")
	}))
	defer target.Close()
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		headers <- request.Header.Get("Authorization")
		http.Redirect(writer, request, target.URL, http.StatusFound)
	}))
	defer origin.Close()
	base, err := Parse("http://user:secret@" + origin.Listener.Addr().String())
	require.NoError(t, err)
	response, err := base.Authenticate(origin.Client()).Get(base.Text)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, "Basic dXNlcjpzZWNyZXQ=", <-headers)
	require.Empty(t, <-headers)
}
