// Command linkproxy forwards, for each port in its arguments, the loopback port 50 above it to that port.
package main

import (
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"strconv"
)

const portOffset = 50

func main() {
	for _, argument := range os.Args[1:] {
		port, err := strconv.Atoi(argument)
		if err != nil {
			log.Fatal(err)
		}
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port+portOffset))
		if err != nil {
			log.Fatal(err)
		}
		go func() {
			for {
				client, err := listener.Accept()
				if err != nil {
					log.Fatal(err)
				}
				go forwardConnection(client, port)
			}
		}()
	}
	select {}
}

func forwardConnection(client net.Conn, port int) {
	defer client.Close()
	server, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	_, _ = io.Copy(client, server)
}
