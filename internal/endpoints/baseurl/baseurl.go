// Package baseurl parses the base URL of an endpoint, which may hold credentials for HTTP basic authentication.
//
// Parse separates the credentials from the URL. From then on they exist only inside the http.Client that
// URL.Authenticate returns, so no error, log line, metric label or API answer that names an endpoint can repeat them.
// Text that did not parse has no known structure, and must pass through Redact before it is printed.
package baseurl

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

var (
	// ErrInvalid is the error of Parse. It repeats nothing of the input.
	ErrInvalid = errors.New("expected http://HOST:PORT or https://HOST:PORT, without a query, and with any USER:PASSWORD@ percent-encoded")

	// credentialsPattern extends to the last @ of a line, because a password that is not encoded can hold any character.
	credentialsPattern = regexp.MustCompile(`([^\s"':/]+:(?://)?)\S.*@`)
	defaultPorts       = map[string]string{"http": ":80", "https": ":443"}
)

// URL is a valid base URL.
type URL struct {
	// Text has neither credentials nor a trailing slash.
	Text string
	// Identity is equal for the spellings of one endpoint, whatever their credentials.
	Identity string

	scheme, host string
	user         *url.Userinfo
}

// Parse returns the URL in text, or ErrInvalid.
func Parse(text string) (URL, error) {
	text = strings.TrimSpace(text)
	parsed, err := url.Parse(text)
	// With an unencoded /, ? or # in a password, its parts would be taken for the port and for what follows that.
	if err != nil || parsed.Host == "" || defaultPorts[parsed.Scheme] == "" ||
		strings.ContainsAny(text, "?#") || strings.Contains(parsed.EscapedPath(), "@") {
		return URL{}, ErrInvalid
	}
	path := strings.TrimRight(parsed.EscapedPath(), "/")
	result := URL{scheme: parsed.Scheme, host: parsed.Host, user: parsed.User}
	result.Identity = strings.TrimSuffix(strings.ToLower(parsed.Host), defaultPorts[parsed.Scheme]) + strings.TrimRight(parsed.Path, "/")
	parsed.User, parsed.Path, parsed.RawPath = nil, "", ""
	result.Text = parsed.String() + path
	return result, nil
}

// String returns u.Text.
func (u URL) String() string { return u.Text }

// Authenticate returns httpClient or, if u has credentials, a copy that adds them to each request for u's origin.
func (u URL) Authenticate(httpClient *http.Client) *http.Client {
	if u.user == nil {
		return httpClient
	}
	authenticated := *httpClient
	authenticated.Transport = authenticator{RoundTripper: cmp.Or(httpClient.Transport, http.DefaultTransport), base: u}
	return &authenticated
}

type authenticator struct {
	http.RoundTripper
	base URL
}

func (a authenticator) RoundTrip(request *http.Request) (*http.Response, error) {
	// The caller's own http.Client may follow a redirect to another origin.
	if request.URL.Scheme == a.base.scheme && request.URL.Host == a.base.host && request.Header.Get("Authorization") == "" {
		request = request.Clone(request.Context())
		password, _ := a.base.user.Password()
		request.SetBasicAuth(a.base.user.Username(), password)
	}
	return a.RoundTripper.RoundTrip(request)
}

// InheritCredentials returns the element of listed that differs from text only by having credentials, or else text.
// A flag thus needs no password, which other users could read in the process list.
func InheritCredentials(text string, listed []string) string {
	if selected, err := Parse(text); err == nil && selected.user == nil {
		for _, candidate := range listed {
			if parsed, _ := Parse(candidate); parsed.user != nil && parsed.scheme == selected.scheme && parsed.Identity == selected.Identity {
				return candidate
			}
		}
	}
	return text
}

// Redact replaces whatever may be the credentials of a URL in text.
func Redact(text string) string { return credentialsPattern.ReplaceAllString(text, "${1}xxxxx@") }
