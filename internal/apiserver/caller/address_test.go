package caller

import (
	"net/http"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIPv6HostsAreGroupedByPrefix(t *testing.T) {
	for remote, expected := range map[string]string{"[2001:db8::1:2]:80": "2001:db8::", "[::ffff:192.0.2.1]:80": "192.0.2.1"} {
		require.Equal(t, expected, ParseAddress(remote).String())
	}
}

func TestOnlyTrustedProxiesCanNameTheClient(t *testing.T) {
	trustedProxies := []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}
	for name, test := range map[string]struct{ remote, header, expected string }{
		"direct client":    {"192.0.2.1:1", "192.0.2.9", ""},
		"no header":        {"198.51.100.1:1", "", ""},
		"forged first hop": {"198.51.100.1:1", "192.0.2.9, 192.0.2.1", "192.0.2.1"},
		"two proxies":      {"198.51.100.1:1", "2001:db8::7, 198.51.100.2", "2001:db8::"},
	} {
		request := &http.Request{RemoteAddr: test.remote, Header: http.Header{"X-Forwarded-For": {test.header}}}
		address, isForwarded := FindForwardedAddress(request, trustedProxies)
		expected, _ := netip.ParseAddr(test.expected)
		require.Equal(t, expected, address, name)
		require.Equal(t, expected.IsValid(), isForwarded, name)
	}
}
