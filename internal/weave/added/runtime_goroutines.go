//go:build ignore

package runtime

// A goroutine inherits its request on go. That is right for a fan-out, and wrong
// for a pool's worker that one request happened to start. The two differ in that
// a worker is handed jobs. So each channel remembers whether only one request
// has sent on it, and a goroutine loses its request when it receives from any
// other channel or waits on a sync.Cond. After that only a context can say whom
// it works for.

import (
	"internal/runtime/atomic"
	"unsafe"
)

const lullManySenders = ^uint64(0)

func lullInherit(child, parent *g) {
	// A goroutine started inside a call belongs to the connection.
	if p := &parent.lull; p.Call.ID == 0 && LullActive() {
		c := &child.lull
		c.Serving, c.Tag = p.Serving, p.Tag
		c.Parent, c.ParentJoins = uintptr(unsafe.Pointer(parent)), p.Joins
	}
}

func lullExit(gp *g) {
	s := &gp.lull
	s.Serving, s.Tag, s.Parent, s.Handler, s.Call = nil, 0, 0, 0, LullCall{}
}

func lullSending(c *hchan) {
	if lullCore.Serves == 0 || c == nil || c.timer != nil {
		return
	}
	sender := lullManySenders
	if in := getg().lull.Serving; in != nil {
		sender = in.ID
	}
	if old := atomic.Load64(&c.lullSender); old != sender && old != lullManySenders && !atomic.Cas64(&c.lullSender, 0, sender) {
		atomic.Store64(&c.lullSender, lullManySenders)
	}
}

func lullSelecting(cases *scase, sends int) {
	for i := 0; i < sends; i++ {
		lullSending(lullCase(cases, i))
	}
}

func lullCase(cases *scase, i int) *hchan {
	return (*scase)(add(unsafe.Pointer(cases), uintptr(i)*unsafe.Sizeof(*cases))).c
}

func lullReceived(c *hchan) {
	sender := atomic.Load64(&c.lullSender)
	if in := getg().lull.Serving; sender != 0 && (in == nil || in.ID != sender) {
		lullHandedWork()
	}
}

func lullHandedWork() {
	if s := &getg().lull; s.Handler == 0 && s.Call.ID == 0 && s.Sheltered == 0 && lullCore.Serves != 0 {
		s.Serving, s.Tag, s.Parent = nil, 0, 0
		s.Handoffs++
	}
}

// LullShelter starts a stretch in which receiving is not being handed work.
func LullShelter() { getg().lull.Sheltered++ }

// LullUnshelter ends it.
func LullUnshelter() { getg().lull.Sheltered-- }
