package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOriginIsNormalizedOrRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"https://wallet.example/":    "https://wallet.example",
		"HTTPS://Wallet.Example":     "https://wallet.example",
		"https://wallet.example:443": "https://wallet.example",
		"http://wallet.example:443":  "http://wallet.example:443",
		"http://[::1]:80":            "http://[::1]",
		"https://*.example":          "https://*.example",
		"capacitor://localhost":      "capacitor://localhost",
		"app://wallet":               "app://wallet",
		"*":                          "*",
	} {
		origins, err := normalizeOrigins([]string{text, " " + text})
		require.NoError(t, err)
		require.Equal(t, []string{expected, expected}, origins)
	}
	for _, text := range []string{
		"", "wallet.example", "localhost:3000", "//wallet.example", "https://wallet.example/pay", "https://wallet.example?a",
		"https://user@wallet.example", "https://a.example https://b.example", "https://bücher.example", "https://*.*.example",
		"htps://wallet.example", "htttp://wallet.example", "httos://wallet.example", "htpts://wallet.example", "wss://wallet.example",
		"hptts://wallet.example", "hpts://wallet.example", "httpsss://wallet.example",
		"https://wallet.example;", "https://wallet..example", "http://localhost:99999",
	} {
		_, err := normalizeOrigins([]string{text})
		require.ErrorContains(t, err, "cors-origin", text)
	}
}
