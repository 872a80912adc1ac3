// Shop is two small services: "shop pricing" answers "shop checkout", which
// answers whoever asks. Each writes its address to a file named after it,
// in the folder that its second argument names.
package main

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

var role, folder = os.Args[1], os.Args[2]

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	if err := os.WriteFile(folder+"/"+role+".address", []byte(listener.Addr().String()), 0o600); err != nil {
		log.Fatal(err)
	}
	handlers := map[string]http.HandlerFunc{"pricing": price, "checkout": checkout}
	log.Fatal(http.Serve(listener, handlers[role]))
}

type order struct {
	Customer string
	Quantity int
}

func checkout(w http.ResponseWriter, r *http.Request) {
	o := order{Customer: "<img src=x>\x1b[31m"}
	o.Quantity, _ = strconv.Atoi(r.FormValue("quantity"))
	address, _ := os.ReadFile(folder + "/pricing.address")
	request, _ := http.NewRequestWithContext(r.Context(), http.MethodGet, fmt.Sprintf("http://%s/?quantity=%d", address, o.Quantity), nil)
	response, err := http.DefaultClient.Do(request) // CALL
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer response.Body.Close()
	_, _ = io.Copy(w, response.Body)
	log.Print(o.Quantity)
}

func price(w http.ResponseWriter, r *http.Request) {
	quantity, _ := strconv.Atoi(r.FormValue("quantity"))
	fmt.Fprint(w, quote(quantity))
}

func quote(quantity int) int {
	squares := make([]int, 1000)
	for i := range squares {
		squares[i] = i * i
	}
	cents := 7 * quantity
	cents += squares[1] // QUOTE
	return cents
}

// limits has keys that differ only past the end of a line.
var limits = map[[2]string]int{{strings.Repeat("region ", 30), "a"}: 10, {strings.Repeat("region ", 30), "b"}: 20}

func init() {
	go func() {
		for ; ; time.Sleep(10 * time.Millisecond) {
			if _, err := os.Stat(folder + "/" + role + ".fail"); err == nil {
				panic(fmt.Errorf("%d limits are out by %d cents", len(limits), 17))
			}
		}
	}()
}

// terms is too long for one line.
var terms = []string{strings.Repeat("No refunds. ", 500) + "The end."}

func init() {
	http.HandleFunc("/terms", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, terms) })
}
