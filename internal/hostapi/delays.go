package hostapi

import (
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/token"
)

// NoteDelay, from the agent of a pass, adds its wait to those on other hosts. It returns the most that any of that work has now waited in all.
var NoteDelay = rpc.NewMethod[Delay, time.Duration]("host/note-delay")

// A Delay is a span of fleet time in which a pass kept its request, and all its callers, waiting.
type Delay struct {
	Work []Work        `json:"work"`
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

// A Work is what one pass after another may keep waiting: a request in one process, or else a goroutine. It may hold a lock through them all.
type Work struct {
	Incarnation uint64 `json:"incarnation"`
	Request     uint64 `json:"request,omitempty"`
	Goroutine   uint64 `json:"goroutine"`
}

// WorkOf is zero for a chain with no goroutine.
func WorkOf(incarnation uint64, chain token.Chain) Work {
	switch {
	case len(chain.Goroutines) == 0:
		return Work{}
	case chain.Request.ID != 0:
		return Work{incarnation, chain.Request.ID, chain.Request.Handler.ID}
	}
	return Work{Incarnation: incarnation, Goroutine: chain.Goroutines[0].ID}
}
