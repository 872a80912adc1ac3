package hostapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// Calls that make a snapshot.
var (
	// Survey, from the coordinator, waits for a process to be frozen, and says where a request goes on from it.
	Survey = rpc.NewMethod[Start, Surveyed]("agent/survey")
	// Dump, from the coordinator, waits likewise and copies the process into its host's buffer.
	Dump = rpc.NewMethod[DumpRequest, Dumped]("agent/dump")
	// GetChunks, from a reader, reads a part of that copy.
	GetChunks = rpc.NewMethod[ChunksRequest, []byte]("agent/chunks")
	// DropDump, from the coordinator, frees the copy with a name. One that is not being fetched goes by itself.
	DropDump = rpc.NewMethod[string, api.None]("agent/drop-dump")
	// AwaitSnapshot, from the agent of a hit, returns once its snapshot can be read or has failed.
	AwaitSnapshot = rpc.NewMethod[string, Taken]("host/await-snapshot")
)

// Surveyed answers a Survey.
type Surveyed struct {
	Callers []token.Link `json:"callers,omitempty"`
	Calls   []token.Link `json:"calls,omitempty"` // that the request has in flight here
}

// DumpRequest names a process by where the request is in it.
type DumpRequest struct {
	Start
	Goroutines []uint64 `json:"goroutines,omitempty"` // the addresses of more that work for it
	Name       string   `json:"name"`
	// Record is set for the steps of one, and Follows if the coordinator has the process's last dump for it.
	Record   string `json:"record,omitempty"`
	Follows  bool   `json:"follows,omitempty"`
	HasBuild bool   `json:"has_build,omitempty"` // as in a CopyRequest
}

// Dumped has no dump if the process has not run since the one that it follows.
type Dumped struct {
	Dump *snapshot.Dump `json:"dump"`
	Hit  *target.Thread `json:"hit,omitempty"` // the thread of the start's hit
	// Crowded says that the host has little room for more, until its copies are fetched.
	Crowded bool `json:"crowded,omitempty"`
}

// MaxChunks is the most that one ChunksRequest asks for.
const MaxChunks = 16

// ChunksRequest names some chunks of a copy.
type ChunksRequest struct {
	Name  string `json:"name"`
	First int    `json:"first"`
	Count int    `json:"count"`
}

// Taken says whether a hit has a snapshot, and what that lacks or why it has none.
type Taken struct {
	LetGo bool   `json:"let_go,omitempty"` // as in api.Hit
	Kept  bool   `json:"kept"`
	Note  string `json:"note,omitempty"`
}
