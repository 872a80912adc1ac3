package readerapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// Calls from the coordinator to a reader.
var (
	// Related and Serving answer for a kept process as its agent would have.
	Related = rpc.NewMethod[About[api.Place], []token.Activity]("reader/related")
	Serving = rpc.NewMethod[About[[]token.Link], []token.Activity]("reader/serving")
)

// Calls from a reader to the coordinator.
var (
	// Locate says which stores have a segment. The reader fetches its blocks from those.
	Locate = rpc.NewMethod[segment.ID, segment.Location]("readers/locate")
	// GetBlock reads a block that names no segment, or one that the reader could not fetch. It then says why that is, if it fails too.
	GetBlock = rpc.NewMethod[BlockRequest, []byte]("readers/block")
)

// Kept says where a process is in a snapshot.
type Kept struct {
	File    string         `json:"file"`
	Image   image.Chunk    `json:"image"`
	Sources snapshot.Block `json:"sources"`
	Hit     *target.Thread `json:"hit,omitempty"`
	// OnHost is set, in place of the file, while the copy is still in its host's buffer.
	OnHost *HostCopy `json:"on_host,omitempty"`
	// Twin, if it is not zero, runs the same build now, under the Subject's agent.
	Twin uint64 `json:"twin,omitempty"`
}

// A HostCopy is a process's copy that has not been stored yet.
type HostCopy struct {
	Agent Contact `json:"agent"`
	Name  string  `json:"name"`
}

// BlockRequest names a block of a snapshot.
type BlockRequest struct {
	File  string      `json:"file"`
	Chunk image.Chunk `json:"chunk"`
}
