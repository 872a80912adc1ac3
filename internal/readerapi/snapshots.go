package readerapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// Calls from the coordinator to a reader.
var (
	// Compress fetches chunks from an agent, so that neither a host nor the coordinator spends CPU on them.
	Compress = rpc.NewMethod[About[hostapi.ChunksRequest], [][]byte]("reader/compress")
	// Related and Serving answer for a kept process as its agent would have.
	Related = rpc.NewMethod[About[api.Place], []token.Activity]("reader/related")
	Serving = rpc.NewMethod[About[[]token.Link], []token.Activity]("reader/serving")
)

// GetBlock, from a reader to the coordinator, reads a part of a snapshot.
var GetBlock = rpc.NewMethod[BlockRequest, []byte]("readers/block")

// Kept says where a process is in a snapshot.
type Kept struct {
	File    string         `json:"file"`
	Dump    snapshot.Block `json:"dump"`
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

// BlockRequest names a block of a snapshot's file.
type BlockRequest struct {
	File  string         `json:"file"`
	Block snapshot.Block `json:"block"`
}
