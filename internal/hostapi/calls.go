package hostapi

import (
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/token"
)

// LoggedCalls is a call from the coordinator to an agent. It stops nothing.
var LoggedCalls = rpc.NewMethod[CallsRequest, Calls]("agent/logged-calls")

// A CallsRequest asks for all the calls of some parts of a request: one by its id, and each that has made or served any of some calls.
type CallsRequest struct {
	Request token.RequestID `json:"request,omitzero"`
	Links   []token.Link    `json:"links"`
}

// Calls are those that a host's processes remember.
type Calls struct {
	Calls []token.LoggedCall `json:"calls"`
	// Forgetful lists the processes that have forgotten any call, of whichever request.
	Forgetful []token.Incarnation `json:"forgetful,omitempty"`
}
