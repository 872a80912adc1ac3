package hostapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

// Calls from the coordinator to an agent, for the tree of a request.
var (
	// Related finds the goroutines that work for the same request as a frame's.
	Related = rpc.NewMethod[RelatedRequest, WorkerList]("agent/related")
	// Serving searches all of a host's processes.
	Serving = rpc.NewMethod[ServingRequest, WorkerList]("agent/serving")
)

// RelatedRequest names a frame.
type RelatedRequest struct {
	Place api.Place `json:"place"`
	api.Detail
}

// ServingRequest names calls.
type ServingRequest struct {
	Links []token.Link `json:"links"`
	api.Detail
}

// A WorkerList has each process's handlers before its other goroutines.
type WorkerList struct {
	Workers []stitch.Worker `json:"workers"`
}
