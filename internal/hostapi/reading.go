package hostapi

import (
	"crypto/sha256"
	"encoding/hex"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/target"
)

// Calls from a reader to an agent. None changes a process. Those that name a process
// which is gone fail with rpc.NotFound, and a Moment that is over with rpc.Conflict.
var (
	// Look waits for a process to be frozen, and begins a reading.
	Look = rpc.NewMethod[LookRequest, View]("agent/look")
	// Read gives more of the process's memory.
	Read = rpc.NewMethod[ReadRequest, target.Excerpt]("agent/read")
	// Threads gives the registers of all its threads.
	Threads = rpc.NewMethod[Moment, []target.Frozen]("agent/threads")
	// Original is target.Process.Original.
	Original = rpc.NewMethod[Position, Position]("agent/original")
	// FindSource looks for a source file near a process, which may be running.
	FindSource = rpc.NewMethod[FindSourceRequest, string]("agent/find-source")
)

// FreezePatience is how long Look waits for a host to stop.
const FreezePatience = 3 * time.Second

// ReadSecret is what readers call an agent with, during one of its sessions.
func ReadSecret(session string) string {
	sum := sha256.Sum256([]byte("read " + session))
	return hex.EncodeToString(sum[:16])
}

// A Moment is a process between two changes to it.
type Moment struct {
	Incarnation uint64 `json:"incarnation"`
	Number      uint64 `json:"number"`
}

// LookRequest names a process, and what the reader is about to read there.
type LookRequest struct {
	Start
	// Goroutines are the addresses of more goroutines whose stacks will be read.
	Goroutines []uint64 `json:"goroutines,omitempty"`
	// Follow is how many bytes to add of what those stacks point to.
	Follow int `json:"follow,omitempty"`
}

// A View is what every reading needs of a frozen process.
type View struct {
	Identity target.Identity `json:"identity"`
	Moment   uint64          `json:"moment"`
	// Hit is the thread of the start's hit.
	Hit    *target.Thread  `json:"hit,omitempty"`
	Parked []target.Thread `json:"parked,omitempty"`
	Memory target.Excerpt  `json:"memory"`
	// Objects are those that the stack's variables lead to. Their blocks would be five times as large.
	Objects *image.Memory `json:"objects,omitempty"`
}

// ReadRequest asks for memory, and Follow bytes of what that points to.
type ReadRequest struct {
	Moment
	// Copy, if it is set, names a snapshot's copy of that moment, which serves once the process has gone on.
	Copy   string         `json:"copy,omitempty"`
	Ranges []target.Range `json:"ranges"`
	Follow int            `json:"follow,omitempty"`
}

// A Position is where a thread of a process is.
type Position struct {
	Incarnation uint64 `json:"incarnation,omitempty"`
	PC          uint64 `json:"pc"`
	SP          uint64 `json:"sp"`
}

// FindSourceRequest names a source file of a process's build.
type FindSourceRequest struct {
	Incarnation uint64             `json:"incarnation"`
	Query       target.SourceQuery `json:"query"`
}
