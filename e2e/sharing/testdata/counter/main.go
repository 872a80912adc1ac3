// Counter answers each request with its query. It writes its address to the file that it is given.
package main

import (
	"io"
	"log"
	"net"
	"net/http"
	"os"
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
		if next := r.URL.Path[1:]; next != "" {
			relay(w, r, next)
			return
		}
		_, _ = io.WriteString(w, serve(r.URL.RawQuery))
	})))
}

func serve(word string) string {
	return word
}

// relay passes a request on to the counter whose address is its path.
func relay(w http.ResponseWriter, r *http.Request, next string) {
	response, err := http.Get("http://" + next + "/?" + r.URL.RawQuery)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer response.Body.Close()
	_, _ = io.Copy(w, response.Body)
}
