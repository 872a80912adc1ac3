package tally

import (
	"net/http"
	"strconv"
	"time"

	"lull.example/lull/verify/record"
)

// In a wide layout, a request whose ticket leaves one of these remainders names the customer cedar in that way.
// None of them is tagged. The engineers' own requests leave a remainder of their own.
const (
	PickModulus = 2 * TaggedEvery
	ByHeader    = 1 * WatchedEvery
	ByQuery     = 2 * WatchedEvery
	ByBaggage   = 4 * WatchedEvery
	ByVisitor   = 5 * WatchedEvery
)

// label puts a request's ticket in its path, and a customer in its header, query and baggage. No service passes those on.
func label(out *http.Request, ticket uint64) {
	customer := func(way uint64) string {
		if ticket%PickModulus == way {
			return "cedar"
		}
		return "cedars"
	}
	out.URL.Path = "/" + strconv.FormatUint(ticket, 10)
	out.URL.RawQuery = "customer=" + customer(ByQuery)
	out.Header.Set("Customer", customer(ByHeader))
	out.Header.Set("Baggage", "customer="+customer(ByBaggage))
}

// Lingering is how long a request waits in LingerFunction.
const (
	Lingering      = 1500 * time.Millisecond
	LingerFunction = "tally.(*service).linger"
)

func (s *service) linger(ticket uint64, trail []string) {
	s.record.Write(record.Event{Linger: &record.Pass{Ticket: ticket, Trail: trail}})
	time.Sleep(Lingering)
	s.record.Write(record.Event{Linger: &record.Pass{Ticket: ticket, Done: true}})
}
