package hostapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/token"
)

// Calls from the coordinator to an agent, for the tree of a request. Each process's
// handlers come before its other goroutines.
var (
	// Related finds the goroutines that work for the same request as a frame's.
	Related = rpc.NewMethod[api.Place, []token.Activity]("agent/related")
	// Serving searches all of a host's processes for those that work for some calls.
	Serving = rpc.NewMethod[[]token.Link, []Serves]("agent/serving")
)

// MarkedCalls, from the coordinator to an agent, lists the calls of one process that a step has followed.
var MarkedCalls = rpc.NewMethod[MarkedRequest, []token.MarkedCall]("agent/marked-calls")

// A MarkedRequest names a process and a step.
type MarkedRequest struct {
	Incarnation uint64 `json:"incarnation"`
	Step        uint64 `json:"step"`
}

// Serves is one process's part in some calls.
type Serves struct {
	Incarnation uint64           `json:"incarnation"`
	Activities  []token.Activity `json:"activities"`
}
