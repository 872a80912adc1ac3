// Pricing stands for the reader's own service in the manual. It writes its address to pricing.address.
package main

import (
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
)

func quote(w http.ResponseWriter, r *http.Request) {
	sku := r.FormValue("sku")
	cents := 100 * len(sku)
	fmt.Fprintln(w, sku, "costs", cents)
}

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	err = os.WriteFile("pricing.address", []byte(listener.Addr().String()), 0o600)
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.Serve(listener, http.HandlerFunc(quote)))
}
