package gateway

import (
	"cmp"
	"net/url"
	"strconv"
	"strings"
	"unicode"

	"github.com/proofrelay/proofrelay/internal/editdistance"
	"github.com/proofrelay/proofrelay/protocol"
)

var defaultPortSuffixes = map[string]string{"http": ":80", "https": ":443"}

// normalizeOrigins returns each of texts as a browser sends it in the Origin header, which is compared as a string.
func normalizeOrigins(texts []string) (origins []string, _ error) {
	for _, text := range texts {
		origin, isValid := normalizeOrigin(strings.ToLower(strings.TrimSpace(text)))
		if !isValid {
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "cors-origin", text,
				"expected a page's scheme and an ASCII host without a path, such as https://wallet.example or https://*.example")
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
	if _, err := strconv.ParseUint(cmp.Or(parsed.Port(), "0"), 10, 16); err != nil {
		return "", false
	}
	if !isPageScheme(parsed.Scheme) || strings.Contains(parsed.Host, "..") || strings.ContainsAny(parsed.Host, `!"$&'()+,;<=>`) {
		return "", false
	}
	origin = parsed.Scheme + "://" + parsed.Host
	isASCII := !strings.ContainsFunc(text, func(character rune) bool { return character > unicode.MaxASCII })
	return strings.TrimSuffix(origin, defaultPortSuffixes[parsed.Scheme]), isASCII && origin == strings.TrimSuffix(text, "/")
}

// isPageScheme refuses only a mistyped HTTP scheme and those of WebSockets, because an application's web view may
// define any other. A scheme is mistyped if it is one edit from an HTTP scheme, or has only that one's letters.
func isPageScheme(scheme string) bool {
	if _, isHTTP := defaultPortSuffixes[scheme]; isHTTP {
		return true
	}
	for httpScheme := range defaultPortSuffixes {
		if editdistance.IsOneEditApart([]rune(scheme), []rune(httpScheme)) {
			return false
		}
	}
	return strings.Trim(scheme, "hpst") != "" && scheme != "ws" && scheme != "wss"
}
