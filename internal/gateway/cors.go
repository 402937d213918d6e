package gateway

import (
	"net/url"
	"strings"
	"unicode"

	"github.com/rs/cors"

	"github.com/proofrelay/proofrelay/protocol"
)

// preflightCacheSeconds is the longest time that Chromium accepts.
const preflightCacheSeconds = 7200

var defaultPortSuffixes = map[string]string{"http": ":80", "https": ":443"}

// newCORSPolicy allows every origin if origins is empty. The API uses no credentials, so that exposes nothing.
func newCORSPolicy(origins []string) *cors.Cors {
	return cors.New(cors.Options{
		AllowedOrigins: origins,
		AllowedHeaders: []string{"*"},
		ExposedHeaders: []string{"Retry-After", "Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"},
		MaxAge:         preflightCacheSeconds,
	})
}

// normalizeOrigins returns each of texts as a browser sends it in the Origin header, which is compared as a string.
func normalizeOrigins(texts []string) (origins []string, _ error) {
	for _, text := range texts {
		origin, isValid := normalizeOrigin(strings.ToLower(strings.TrimSpace(text)))
		if !isValid {
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "cors-origin", text,
				"expected a scheme and an ASCII host without a path, such as https://wallet.example or https://*.example")
		}
		origins = append(origins, origin)
	}
	return origins, nil
}

func normalizeOrigin(text string) (origin string, isValid bool) {
	// Browsers send "null" for a local file.
	if text == "*" || text == "null" {
		return text, true
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || strings.HasSuffix(parsed.Host, ":") || strings.Count(text, "*") > 1 {
		return "", false
	}
	origin = parsed.Scheme + "://" + parsed.Host
	isASCII := !strings.ContainsFunc(text, func(character rune) bool { return character > unicode.MaxASCII })
	return strings.TrimSuffix(origin, defaultPortSuffixes[parsed.Scheme]), isASCII && origin == strings.TrimSuffix(text, "/")
}
