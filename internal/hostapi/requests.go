package hostapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/token"
)

// Calls from the coordinator to an agent, for the lists of requests and goroutines. They stop nothing.
var (
	// InFlight has an entry for each process that has anything to report.
	InFlight = rpc.NewMethod[api.None, []Flights]("agent/in-flight")
	// StillServed returns those of some requests whose handlers have not returned.
	StillServed = rpc.NewMethod[[]token.RequestID, []token.RequestID]("agent/still-served")
	// Goroutines takes an incarnation.
	Goroutines = rpc.NewMethod[uint64, []Crowd]("agent/goroutines")
	// CallSites gives the calls that are under way at each address, innermost first.
	CallSites = rpc.NewMethod[CallSitesRequest, [][]api.Frame]("agent/call-sites")
)

// Flights is one process's part in the requests that are in flight.
type Flights struct {
	Incarnation uint64 `json:"incarnation"`
	// Problem says why its requests are not listed.
	Problem string `json:"problem,omitempty"`
	// Now is on its monotonic clock.
	Now      int64    `json:"now,omitempty"`
	Requests []Flight `json:"requests,omitempty"`
	// Others has the calls that it makes for no request.
	Others []token.Link `json:"others,omitempty"`
}

// A Flight is one inbound call. Its first worker is the handler.
type Flight struct {
	token.Served
	Workers []FlightWorker `json:"workers"`
	Open    []token.Link   `json:"open,omitempty"` // as in a token.Work
}

// FlightOf returns a request whose workers have not been sighted.
func FlightOf(work *token.Work) Flight {
	flight := Flight{Served: work.Served, Open: work.Open}
	for _, worker := range work.Workers {
		flight.Workers = append(flight.Workers, FlightWorker{Worker: worker})
	}
	return flight
}

// A FlightWorker is one of a request's goroutines, and where it is.
type FlightWorker struct {
	token.Worker
	image.Sighting
}

// A Crowd is some goroutines that are in the same state and the same calls.
type Crowd struct {
	State string   `json:"state"`
	Calls []uint64 `json:"calls,omitempty"` // as in an image.Sighting
	api.GoroutineIDs
}

// CallSitesRequest has addresses as an image.Sighting does.
type CallSitesRequest struct {
	Incarnation uint64   `json:"incarnation"`
	Addrs       []uint64 `json:"addrs"`
}
