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

// A channel's senders are none (0), the hash of one request, or many. The 16 bits
// fit in hchan's padding: a wider field makes every channel 16 bytes larger.
const lullManySenders = 1<<16 - 1

func lullSenderOf(gp *g) uint32 {
	if in := gp.lull.Serving; in != nil {
		return uint32(in.ID*0x9e3779b97f4a7c15>>32)%(lullManySenders-1) + 1
	}
	return lullManySenders
}

// lullSenders returns the aligned word that holds c.lullSenders, and its shift there.
func lullSenders(c *hchan) (word *uint32, shift uintptr) {
	const offset = unsafe.Offsetof(hchan{}.lullSenders)
	return (*uint32)(add(unsafe.Pointer(c), offset&^3)), offset & 3 * 8
}

func lullInherit(child, parent *g) {
	// A goroutine started inside a call belongs to the connection.
	if p := &parent.lull; p.Call.ID == 0 && p.Sheltered == 0 && LullActive() {
		c := &child.lull
		c.Serving, c.Tag = p.Serving, p.Tag
		c.Parent, c.ParentJoins, c.ParentMessages = uintptr(unsafe.Pointer(parent)), p.Joins, p.Messages
		if p.Serving != nil {
			c.Born, p.Spawned = p.Serving.ID, 1
		}
	}
}

func lullExit(gp *g) {
	s := &gp.lull
	s.Serving, s.Tag, s.Parent, s.Born, s.Handler, s.Call = nil, 0, 0, 0, 0, LullCall{}
}

func lullSending(c *hchan) {
	if lullCore.Serves == 0 || c == nil || c.timer != nil {
		return
	}
	word, shift := lullSenders(c)
	old := atomic.Load(word)
	before, sender := old>>shift&lullManySenders, lullSenderOf(getg())
	if before != sender && before != lullManySenders && (before != 0 || !atomic.Cas(word, old, old|sender<<shift)) {
		atomic.Or(word, lullManySenders<<shift)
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
	word, shift := lullSenders(c)
	if senders := atomic.Load(word) >> shift & lullManySenders; senders == lullManySenders || senders != 0 && senders != lullSenderOf(getg()) {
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

// LullReadMessage notes that this goroutine has gone on to a stream's next message.
func LullReadMessage() { getg().lull.Messages++ }
