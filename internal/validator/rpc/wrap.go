package rpc

import "net/http"

// WrapHandler replaces the server's handler with the result of wrap. It must precede Serve.
func (s *Server) WrapHandler(wrap func(http.Handler) http.Handler) {
	s.httpServer.Handler = wrap(s.httpServer.Handler)
}
