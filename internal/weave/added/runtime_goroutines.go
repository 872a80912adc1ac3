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

func lullSenderOf(in *LullInbound) uint16 {
	return uint16(in.ID*0x9e3779b97f4a7c15>>32%(lullManySenders-1)) + 1
}

// lullSenders returns the aligned word that holds c.lullSenders, and its shift there.
func lullSenders(c *hchan) (word *uint32, shift uintptr) {
	const offset = unsafe.Offsetof(hchan{}.lullSenders)
	return (*uint32)(add(unsafe.Pointer(c), offset&^3)), offset & 3 * 8
}

func lullInherit(child, parent *g) {
	p, c := &parent.lull, &child.lull
	// A goroutine that a library starts for itself belongs to a connection, and stays sheltered.
	if c.Sheltered = min(p.Sheltered, 1); p.Sheltered != 0 || p.Record == nil || !LullActive() {
		return
	}
	c.Serving, c.Tag, c.Sender = p.Serving, p.Tag, p.Sender
	c.Record.Parent, c.Record.ParentJoins, c.Record.ParentMessages = uintptr(unsafe.Pointer(parent)), p.Record.Joins, p.Record.Messages
	if p.Serving != nil {
		c.Record.Born, p.Record.Spawned = p.Serving.ID, 1
	}
}

func lullLoseRequest(gp *g) {
	gp.lull.Serving, gp.lull.Tag, gp.lull.Sender, gp.lull.Record.Parent = nil, 0, 0, 0
}

func lullExit(gp *g) {
	gp.lullCarried = nil
	// One that was sheltered all its life has left nothing in its record, which is out of cache.
	if gp.lull.Sheltered != 0 && gp.lull.Serving == nil {
		return
	}
	lullLoseRequest(gp)
	r := gp.lull.Record
	r.Born, r.Handler, r.Call = 0, 0, LullCall{}
}

// lullWatched is the quick test in front of each hook on a channel.
func lullWatched() bool { return getg().lull.Sheltered == 0 && lullCore.Serves != 0 }

func lullSending(c *hchan) {
	if c == nil || c.timer != nil {
		return
	}
	sender := uint32(getg().lull.Sender)
	if sender == 0 {
		sender = lullManySenders
	}
	word, shift := lullSenders(c)
	old := atomic.Load(word)
	before := old >> shift & lullManySenders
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
	if senders := uint16(atomic.Load(word) >> shift); senders != 0 && senders != getg().lull.Sender {
		lullHandedWork()
	}
}

func lullHandedWork() {
	gp := getg()
	if r := gp.lull.Record; r != nil && r.Handler == 0 {
		lullLoseRequest(gp)
		r.Handoffs++
	}
}

// LullShelter starts a stretch in which receiving is not being handed work.
func LullShelter() { getg().lull.Sheltered++ }

// LullUnshelter ends it.
func LullUnshelter() { getg().lull.Sheltered-- }

// LullSheltered reports whether this goroutine is in such a stretch.
func LullSheltered() bool { return getg().lull.Sheltered != 0 }

// LullReadMessage notes that this goroutine has gone on to a stream's next message.
func LullReadMessage() { getg().lull.Record.Messages++ }
