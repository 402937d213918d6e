package apiserver

import (
	"net/http"

	"github.com/rs/cors"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
)

// preflightCacheSeconds is the longest time that Chromium accepts.
const preflightCacheSeconds = 7200

var preflightClass = admission.Class{MemoryBytes: 8 << 20, MaxRequestBytes: maxQueryRequestBytes}

// NewCORSPolicy allows every origin if origins is empty. The API uses no credentials, so that exposes nothing.
func NewCORSPolicy(origins []string) *cors.Cors {
	return cors.New(cors.Options{
		AllowedOrigins: origins,
		AllowedHeaders: []string{"*"},
		ExposedHeaders: []string{"Retry-After", "Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin"},
		MaxAge:         preflightCacheSeconds,
	})
}

// AllowAllOrigins lets any page call next. Preflight requests never reach next, so it applies the limits to them.
func (s *Server) AllowAllOrigins(next http.Handler) http.Handler {
	policy := NewCORSPolicy(nil)
	router := http.NewServeMux()
	router.Handle("/", policy.Handler(next))
	router.Handle("OPTIONS /", s.Admission.WrapHandler(preflightClass, http.HandlerFunc(policy.HandlerFunc)))
	return router
}
