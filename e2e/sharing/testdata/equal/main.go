// Equal is a counter whose line has an error that equals one of two global ones. If the request's query is "same", it is
// the one that is a pointer, which the process can tell by itself. Otherwise only a reader can compare them.
package main

import (
	"errors"
	"log"
	"net"
	"net/http"
	"os"
)

type failure struct{ text string }

func (f failure) Error() string { return f.text }

var (
	errEqual error = failure{"equal"}
	errSame        = errors.New("same")
)

func main() {
	log.Print(errEqual) // so that the linker keeps it
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		err = os.WriteFile(os.Args[1], []byte(listener.Addr().String()), 0o600)
	}
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var err error = failure{r.URL.RawQuery}
		if r.URL.RawQuery == "same" {
			err = errSame
		}
		_, _ = w.Write([]byte(serve(err)))
	})))
}

func serve(err error) string {
	return err.Error()
}
