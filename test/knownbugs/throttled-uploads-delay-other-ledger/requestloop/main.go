// Command requestloop keeps a fixed number of HTTP/2 requests open at each URL, and prints the request rate.
package main

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

const streamsPerConnection = 50

func main() {
	concurrency := flag.Int("concurrency", 0, "open requests per URL")
	body := flag.String("body", "{}", "JSON body of each request")
	flag.Parse()
	var requestCount atomic.Int64
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	for _, url := range flag.Args() {
		for range *concurrency / streamsPerConnection {
			client := &http.Client{Transport: &http.Transport{Protocols: protocols, MaxConnsPerHost: 1}}
			for range streamsPerConnection {
				go func() {
					for {
						minDuration := time.After(200 * time.Millisecond)
						if response, err := client.Post(url, "application/json", strings.NewReader(*body)); err == nil {
							_, _ = io.Copy(io.Discard, response.Body)
							_ = response.Body.Close()
						}
						requestCount.Add(1)
						<-minDuration
					}
				}()
				time.Sleep(3 * time.Millisecond)
			}
		}
	}
	for range time.Tick(4 * time.Second) {
		fmt.Println(requestCount.Swap(0)/4, "requests/s")
	}
}
