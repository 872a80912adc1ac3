// Till prices an order, or passes it on to the till whose address is the path. It writes its own address to a file.
package main

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
)

type order struct {
	Word   string
	Prices []float64
	Tags   map[string]int
	Next   *order
}

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		err = os.WriteFile(os.Args[1], []byte(listener.Addr().String()), 0o600)
	}
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		word := r.URL.RawQuery
		if next := r.URL.Path[1:]; next != "" {
			relay(w, next, word)
			return
		}
		_, _ = io.WriteString(w, price(&order{word, []float64{19.99, 5}, map[string]int{"é": 1}, &order{Word: "gift"}}, word))
	})))
}

func price(o *order, word string) string {
	return fmt.Sprint(word, o.Prices)
}

func relay(w io.Writer, next, word string) {
	if response, err := http.Get("http://" + next + "/?" + word); err == nil {
		defer response.Body.Close()
		_, _ = io.Copy(w, response.Body)
	}
}
