// Command reference has every name that the examples of the manual's reference pages use.
// It writes its address to the file that its argument names.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
)

type (
	tenantKey struct{}
	plan      struct{ Name string }
	request   struct{ Zone, Sku string }
	purchase  struct {
		Items []string
		Plan  *plan
	}
)

var (
	config   = struct{ Region string }{"north"}
	freePlan = &plan{"free"}
	owners   = map[string]plan{"hat-1": {"ada"}}
	cache    = make([]int, 2000)
)

//go:noinline
func (r *request) GetSku() string { return r.Sku }

// priceFreight calls itself, so that frames with any small number have these variables.
func priceFreight(ctx context.Context, w io.Writer, r *http.Request, depth int) {
	req, order := &request{"north", "hat-1"}, &purchase{Items: []string{"hat"}}
	sku, price, discount, body := req.GetSku(), 19.99, 0, []byte("old")
	parcel, header := struct{ Grams int }{1500}, struct{ Flags int }{10}
	err := errors.Join(io.EOF)
	if depth > 0 {
		priceFreight(ctx, w, r, depth-1)
	}
	_, _ = fmt.Fprintln(w, ctx, r, req, order, sku, price, discount, string(body), parcel, header, err, config, freePlan, owners, len(cache)) // HERE
}

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	if err := os.WriteFile(os.Args[1], []byte(listener.Addr().String()), 0o600); err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/panic" {
			panic("no such lane")
		}
		priceFreight(context.WithValue(r.Context(), tenantKey{}, "cedar"), w, r, 15)
	})))
}
