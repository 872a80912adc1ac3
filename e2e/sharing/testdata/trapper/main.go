// Trapper executes a trap of its own for each request. It writes its address to the file that it is given.
package main

import (
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"runtime"
)

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		err = os.WriteFile(os.Args[1], []byte(listener.Addr().String()), 0o600)
	}
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		runtime.Breakpoint()
		_, _ = io.WriteString(w, r.URL.RawQuery)
	})))
}
