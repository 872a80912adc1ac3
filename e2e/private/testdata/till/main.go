// Command till is three services to step through in private: front calls middle by gRPC, which calls back by HTTP.
// Tests find lines by their comments. Each service writes its address to a file in a shared folder.
//
//	till DIR ROLE
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

var dir, role = os.Args[1], os.Args[2]

type order struct {
	Grams, Cents int
	Label        string
}

var rates = []int{3, 5, 7}

func price(w http.ResponseWriter, r *http.Request) {
	o := parse(r)
	total := 100                 // at price
	total += weigh(o.Grams)      // at weigh
	for _, rate := range rates { // at rates
		total += rate // at rate
	}
	o.Cents = total // at cents
	if o.Grams > 1000 {
		surcharge(o) // at heavy
	}
	o.Label = "parcel of " + strconv.Itoa(o.Grams) // at label
	log.Printf("priced %d", o.Cents)               // at log
	if o.Grams == 13 {
		http.Error(w, "unlucky", http.StatusTeapot)
		return
	}
	if o.Grams == 666 {
		panic("cursed")
	}
	_ = json.NewEncoder(w).Encode(o) // at reply
}

//go:noinline
func parse(r *http.Request) *order {
	grams, _ := strconv.Atoi(r.FormValue("grams"))
	return &order{Grams: grams}
}

//go:noinline
func weigh(grams int) int { // at weighs
	cents := grams * 2
	return cents
}

//go:noinline
func surcharge(o *order) {
	o.Cents += 500 // at surcharge
}

func quote(ctx context.Context, grams *wrapperspb.StringValue) (*wrapperspb.StringValue, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address("back")+"/price?grams="+grams.Value, nil)
	response, err := http.DefaultClient.Do(request) // at middle-call
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, status.Error(9, response.Status)
	}
	var o order
	if err := json.NewDecoder(response.Body).Decode(&o); err != nil {
		return nil, err
	}
	taxed := o.Cents * 11 / 10 // at tax
	return wrapperspb.String(fmt.Sprint(o.Label, " costs ", taxed)), nil
}

var middle *grpc.ClientConn

func buy(w http.ResponseWriter, r *http.Request) {
	var answer wrapperspb.StringValue                                                                  // at buy
	err := middle.Invoke(r.Context(), "/till/Quote", wrapperspb.String(r.FormValue("grams")), &answer) // at front-call
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	_, _ = io.WriteString(w, answer.Value) // at front-reply
}

// compare makes two calls at once. The second has no reply until the first has had its own.
func compare(w http.ResponseWriter, r *http.Request) {
	get := func(target string) {
		request, _ := http.NewRequestWithContext(r.Context(), http.MethodGet, "http://"+address("back")+target, nil)
		if response, err := http.DefaultClient.Do(request); err == nil { // at get
			response.Body.Close()
		}
	}
	var calls sync.WaitGroup
	calls.Go(func() { get("/meet?wait=1") })
	get("/meet")
	calls.Go(func() {
		get("/price")
		ends := r.FormValue("ends") != ""
		if ends { // at compared
			get("/meet")
		}
	})
	calls.Wait()
}

var meeting = make(chan bool)

// meet makes one request wait for two others.
func meet(_ http.ResponseWriter, r *http.Request) {
	if r.FormValue("wait") == "" {
		meeting <- true
		return
	}
	<-meeting
	<-meeting
}

func address(role string) string { return addresses[role] }

var addresses = map[string]string{}

func main() {
	log.SetFlags(0)
	for _, other := range []string{"middle", "back"} {
		text, _ := os.ReadFile(filepath.Join(dir, other))
		addresses[other] = string(text)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	addresses[role] = listener.Addr().String()
	if role == "front" {
		if middle, err = grpc.NewClient(address("middle"), grpc.WithTransportCredentials(insecure.NewCredentials())); err != nil {
			log.Fatal(err)
		}
	}
	http.HandleFunc("/buy", buy)
	http.HandleFunc("/price", price)
	http.HandleFunc("/compare", compare)
	http.HandleFunc("/meet", meet)
	http.HandleFunc("/try", try)
	if err := os.WriteFile(filepath.Join(dir, role), []byte(listener.Addr().String()), 0o600); err != nil {
		log.Fatal(err)
	}
	if role != "middle" {
		log.Fatal(http.Serve(listener, nil))
	}
	server := grpc.NewServer()
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "till", Methods: []grpc.MethodDesc{{MethodName: "Quote", Handler: serveQuote}}}, nil)
	log.Fatal(server.Serve(listener))
}

func serveQuote(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var grams wrapperspb.StringValue
	if err := decode(&grams); err != nil {
		return nil, err
	}
	return quote(ctx, &grams)
}
