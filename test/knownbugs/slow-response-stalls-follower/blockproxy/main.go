// Command blockproxy LISTEN_PORT UPSTREAM_PORT MODE forwards a validator's API on loopback. While the file `fault`
// exists, MODE applies to GetBlockEvents: `slow` sends one byte every 2 s, and `silent` sends nothing.
package main

import (
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"time"
)

func main() {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "127.0.0.1:" + os.Args[2]})
	server := &http.Server{Addr: "127.0.0.1:" + os.Args[1], Protocols: new(http.Protocols), ReadHeaderTimeout: time.Minute}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := os.Stat("fault"); err != nil || !strings.HasSuffix(request.URL.Path, "/GetBlockEvents") {
			proxy.ServeHTTP(writer, request)
			return
		}
		log.Print("delaying GetBlockEvents")
		for ; request.Context().Err() == nil; time.Sleep(2 * time.Second) {
			if os.Args[3] == "slow" {
				writer.Header().Set("Content-Type", "application/proto")
				_, _ = writer.Write([]byte{0})
				_ = http.NewResponseController(writer).Flush()
			}
		}
	})
	log.Fatal(server.ListenAndServe())
}
