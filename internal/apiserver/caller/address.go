package caller

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// ParseAddress returns the key under which quotas count the host of remoteAddress ("IP" or "IP:port"):
// an IPv4 address, or the /64 prefix that one IPv6 host controls. It is invalid for any other text.
func ParseAddress(remoteAddress string) netip.Addr {
	address := parseHost(remoteAddress)
	if prefix, err := address.Prefix(64); err == nil {
		return prefix.Addr()
	}
	return address
}

func parseHost(text string) netip.Addr {
	text = strings.TrimSpace(text)
	address, err := netip.ParseAddr(text)
	if err != nil {
		addressPort, _ := netip.ParseAddrPort(text)
		address = addressPort.Addr()
	}
	return address.Unmap()
}

// IsTrustedProxy reports whether hop, an address with or without a port, is in trustedProxies.
func IsTrustedProxy(hop string, trustedProxies []netip.Prefix) bool {
	return slices.ContainsFunc(trustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(parseHost(hop)) })
}

// FindForwardedAddress returns the client's key from X-Forwarded-For, if request came through
// trustedProxies. Each proxy appends its own peer, so the header is read from the right, and only
// up to the first hop that is not a trusted proxy: that hop could have written anything before it.
func FindForwardedAddress(request *http.Request, trustedProxies []netip.Prefix) (address netip.Addr, isForwarded bool) {
	isTrusted := func(hop string) bool { return IsTrustedProxy(hop, trustedProxies) }
	if !isTrusted(request.RemoteAddr) {
		return netip.Addr{}, false
	}
	hops := strings.Split(strings.Join(request.Header.Values("X-Forwarded-For"), ","), ",")
	for _, hop := range slices.Backward(hops) {
		if !parseHost(hop).IsValid() {
			break
		}
		if address = ParseAddress(hop); !isTrusted(hop) {
			break
		}
	}
	return address, address.IsValid()
}
