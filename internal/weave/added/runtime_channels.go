//go:build ignore

package runtime

// Who sent each job on a channel. Once a request has sent on a channel while a breakpoint could use that, the channel
// numbers its values. A table has the sender of each recent number, so no channel needs more memory.

import (
	"internal/runtime/atomic"
	"unsafe"
)

// lullSenders is a hash table that forgets. Two channels may write an entry at once, which its check shows.
var lullSenders [1 << lullSenderBits]lullSender

type lullSender struct{ check, g, turn uint64 }

const lullSenderBits = 14

// A channel's numbers begin at 1, and go round at lullRound. From then on its lullLast has that bit too.
const lullRound = 1 << 15

// lullKeyOf names one value in the table. An earlier one may have had the same key, in this channel or in one at its address.
func lullKeyOf(c *hchan, number uint16) uint64 {
	return uint64(uintptr(unsafe.Pointer(c)))*lullRound + uint64(number%lullRound)
}

func lullCheck(key, g, turn uint64) uint64 {
	return (key^g*lullOdd)*lullOdd + turn
}

func lullSenderOf(key uint64) *lullSender {
	return &lullSenders[key*lullOdd>>(64-lullSenderBits)]
}

// read reports whether the entry is that of a key.
func (s *lullSender) read(key uint64) (sender LullMoment, ok bool) {
	check, g, turn := atomic.Load64(&s.check), s.g, s.turn
	return LullMoment{G: uintptr(g), Turn: uint32(turn)}, check == lullCheck(key, g, turn)
}

// The channel is locked in all of these. A goroutine other than the running one is parked on it.

// lullWantsJobs is false for a breakpoint that picks requests, since no tag follows a job.
func lullWantsJobs() bool { return lullCore.Wanted&LullWantsAll != 0 }

// lullPut comes before a value is added to a channel.
func lullPut(c *hchan, sender *g) {
	if c.lullLast != 0 || lullWantsJobs() {
		lullNumber(c, sender)
	}
}

//go:noinline
func lullNumber(c *hchan, sender *g) {
	s := &sender.lull
	isKnown := s.Sheltered == 0 && (s.Jobs&LullHasJob != 0 || s.Serving != nil)
	if !lullWantsJobs() || c.lullLast == 0 && !isKnown {
		c.lullLast = 0
		return
	}
	c.lullLast = c.lullLast&lullRound | (c.lullLast + 1)
	key := lullKeyOf(c, c.lullLast)
	entry := lullSenderOf(key)
	if !isKnown {
		if _, isStale := entry.read(key); isStale {
			atomic.Store64(&entry.check, 0)
		}
		return
	}
	g, turn := uint64(uintptr(unsafe.Pointer(sender))), uint64(s.Record.Turn)
	entry.g, entry.turn = g, turn
	atomic.Store64(&entry.check, lullCheck(key, g, turn))
}

// lullGet comes before the first value is taken out.
func lullGet(c *hchan) {
	if lullWantsJobs() {
		lullGot(c, getg(), c.qcount-1)
	}
}

// lullGot takes the number of later values that stay in the channel.
//
//go:noinline
func lullGot(c *hchan, receiver *g, later uint) {
	r := &receiver.lull
	r.Jobs &^= LullGotJob
	hasNumber := later < uint(min(c.lullLast, lullRound)) // one that no later value has too
	if !hasNumber || r.Sheltered != 0 || r.Record == nil {
		return
	}
	key := lullKeyOf(c, c.lullLast-uint16(later))
	if sender, ok := lullSenderOf(key).read(key); ok {
		r.Jobs |= LullGotJob
		r.Record.Got, r.Record.GotFrom = sender, uintptr(unsafe.Pointer(c))
	}
}

// lullPass is for a value that goes in as another comes out, or that goes straight across.
func lullPass(c *hchan, sender, receiver *g) {
	if c.lullLast != 0 || lullWantsJobs() {
		lullPassNumbered(c, sender, receiver)
	}
}

//go:noinline
func lullPassNumbered(c *hchan, sender, receiver *g) {
	lullNumber(c, sender)
	lullGot(c, receiver, c.qcount)
}

// lullAwaitJob ends a worker's job as it turns to the same channel again.
func lullAwaitJob(c *hchan) {
	if getg().lull.Jobs&LullHasJob != 0 {
		lullEndJobFrom(c)
	}
}

//go:noinline
func lullEndJobFrom(c *hchan) {
	if getg().lull.Record.JobFrom == uintptr(unsafe.Pointer(c)) {
		lullEndJob()
	}
}

// lullAwaitJobs is the same for the cases of a select statement, whose sends come first.
func lullAwaitJobs(first *scase, sends, receives int) {
	if getg().lull.Jobs&LullHasJob != 0 {
		lullEndJobFromAny(first, sends, receives)
	}
}

//go:noinline
func lullEndJobFromAny(first *scase, sends, receives int) {
	for i := sends; i < sends+receives; i++ {
		lullAwaitJob((*scase)(add(unsafe.Pointer(first), uintptr(i)*unsafe.Sizeof(*first))).c)
	}
}

// These are for the program's own code. See package turns.

// lullBeginJob says that this turn of a loop is for the value just received. Another loop inside a job leaves that job as it is.
//
//go:linkname lullBeginJob
//go:nosplit
func lullBeginJob(loop uint32) {
	if getg().lull.Jobs&(LullGotJob|LullHasJob) != 0 {
		lullTakeJob(loop)
	}
}

// lullLeaveJob ends the job that a loop has begun, if any. It returns zero, so that a condition can call it.
//
//go:linkname lullLeaveJob
func lullLeaveJob(loop uint32) int {
	if gp := getg(); gp.lull.Jobs&LullHasJob != 0 && lullPrivateOf(gp).jobLoop == loop {
		gp.lull.Jobs &^= LullHasJob
		gp.lull.Record.Turn++
	}
	return 0
}

//go:noinline
func lullTakeJob(loop uint32) {
	gp := getg()
	r := lullPrivateOf(gp)
	if lullLeaveJob(loop); gp.lull.Jobs&(LullGotJob|LullHasJob) != LullGotJob {
		return
	}
	gp.lull.Jobs &^= LullGotJob
	if lullWantsJobs() && !r.Handler && !gp.lull.Acting {
		gp.lull.Jobs |= LullHasJob
		r.Job, r.JobFrom, r.jobLoop = r.Got, r.GotFrom, loop
		r.Turn++
	}
}

//go:linkname lullEndJob
func lullEndJob() {
	if gp := getg(); gp.lull.Jobs&LullHasJob != 0 {
		gp.lull.Jobs &^= LullGotJob | LullHasJob
		gp.lull.Record.Turn++
	}
}
