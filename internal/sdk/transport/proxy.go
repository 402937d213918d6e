package transport

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// selectProxy returns the forward proxy that HTTP_PROXY, HTTPS_PROXY and NO_PROXY name for request, or nil.
func (t *HTTP) selectProxy(request *http.Request) (*url.URL, error) {
	if t.findProxy == nil {
		return nil, nil
	}
	return t.findProxy(request.URL)
}

// usesProxy also reports true if selectProxy fails, so that http.Transport returns that error.
func (t *HTTP) usesProxy(request *http.Request) bool {
	proxy, err := t.selectProxy(request)
	return proxy != nil || err != nil
}

// checkTunnelResponse keeps a proxy's refusal from counting as an overload of the endpoint.
func checkTunnelResponse(_ context.Context, proxy *url.URL, _ *http.Request, response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	return &dialError{fmt.Errorf("the proxy %s refused the connection with HTTP status %d", proxy.Host, response.StatusCode)}
}
