// Relay serves requests, and passes them on to another relay if it is given one.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"time"
)

// patience is less than the horizon takes to engage on the tests' network.
const patience = 400 * time.Millisecond

var parked, released = make(chan struct{}), make(chan struct{})

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	http.HandleFunc("/work", func(w http.ResponseWriter, _ *http.Request) { work(w) })
	http.HandleFunc("/call", call)
	http.HandleFunc("/park", func(w http.ResponseWriter, _ *http.Request) {
		close(parked)
		<-released
		work(w)
	})
	http.HandleFunc("/parked", func(http.ResponseWriter, *http.Request) { <-parked })
	http.HandleFunc("/release", func(http.ResponseWriter, *http.Request) { close(released) })
	if err := os.WriteFile(os.Args[1], []byte(listener.Addr().String()), 0o644); err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.Serve(listener, nil))
}

func work(w io.Writer) {
	fmt.Fprint(w, "done")
}

func call(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+os.Args[2]+"/work", nil)
	if parent := r.Header.Get("Traceparent"); parent != "" {
		request.Header.Set("Traceparent", parent)
	}
	if owner := r.URL.Query().Get("as"); owner != "" {
		request.Header.Set("Lull-Tag", owner)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		fmt.Fprint(w, err)
		return
	}
	defer response.Body.Close()
	_, _ = io.Copy(w, response.Body)
}
