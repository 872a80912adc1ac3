//go:build ignore

package runtime

// Who sent each job on a channel. Once a request has sent on a channel while a breakpoint could use that, the channel
// numbers its values from a random start. A table has the sender of each recent number, so no channel needs more memory.

import (
	"internal/runtime/atomic"
	"unsafe"
)

// lullSenders is a hash table that forgets. Two channels may write an entry at once, which its check shows.
var lullSenders [1 << lullSenderBits]lullSender

type lullSender struct{ check, g, turn uint64 }

const lullSenderBits = 14

func lullCheck(number, g, turn uint64) uint64 {
	return (number^g*lullOdd)*lullOdd + turn
}

func lullSenderOf(number uint64) *lullSender {
	return &lullSenders[number*lullOdd>>(64-lullSenderBits)]
}

// The channel is locked in all of these. A goroutine other than the running one is parked on it.

// lullWantsJobs is false for a breakpoint that picks requests, since no tag follows a job.
func lullWantsJobs() bool { return lullCore.Wanted&LullWantsAll != 0 }

// lullPut comes before a value is added to a channel.
func lullPut(c *hchan, sender *g) {
	if c.lullLast|lullCore.Wanted&LullWantsAll != 0 {
		lullNumber(c, sender)
	}
}

//go:noinline
func lullNumber(c *hchan, sender *g) {
	s := &sender.lull
	isKnown := s.Sheltered == 0 && (s.Jobs&LullHasJob != 0 || s.Serving != nil)
	switch {
	case !lullWantsJobs(), c.lullLast == 0 && !isKnown:
		c.lullLast = 0
		return
	case c.lullLast == 0:
		c.lullLast = uint64(cheaprand())<<30 | 1<<62
	}
	if c.lullLast++; isKnown {
		entry, g, turn := lullSenderOf(c.lullLast), uint64(uintptr(unsafe.Pointer(sender))), uint64(s.Record.Turn)
		entry.g, entry.turn = g, turn
		atomic.Store64(&entry.check, lullCheck(c.lullLast, g, turn))
	}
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
	if r := &receiver.lull; c.lullLast != 0 && r.Sheltered == 0 && r.Record != nil {
		r.Jobs |= LullGotJob
		r.Record.Got, r.Record.GotFrom = c.lullLast-uint64(later), uintptr(unsafe.Pointer(c))
	} else {
		r.Jobs &^= LullGotJob
	}
}

// lullPass is for a value that goes in as another comes out, or that goes straight across.
func lullPass(c *hchan, sender, receiver *g) {
	if c.lullLast|lullCore.Wanted&LullWantsAll != 0 {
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
		for i := sends; i < sends+receives; i++ {
			lullAwaitJob((*scase)(add(unsafe.Pointer(first), uintptr(i)*unsafe.Sizeof(*first))).c)
		}
	}
}

// These are for the program's own code. See package keep.

// lullBeginJob says that this turn of a loop is for the value just received. A loop inside a job leaves that job as it is.
//
//go:linkname lullBeginJob
//go:nosplit
func lullBeginJob() {
	if getg().lull.Jobs == LullGotJob {
		lullFindSender()
	}
}

//go:noinline
func lullFindSender() {
	gp := getg()
	r := gp.lull.Record
	gp.lull.Jobs = 0
	entry := lullSenderOf(r.Got)
	check, g, turn := atomic.Load64(&entry.check), entry.g, entry.turn
	if lullWantsJobs() && check == lullCheck(r.Got, g, turn) && !r.Handler && !gp.lull.Acting {
		gp.lull.Jobs, r.Job, r.JobFrom = LullHasJob, LullMoment{G: uintptr(g), Turn: uint32(turn)}, r.GotFrom
		r.Turn++
	}
}

//go:linkname lullEndJob
func lullEndJob() {
	if gp := getg(); gp.lull.Jobs&LullHasJob != 0 {
		gp.lull.Jobs = 0
		gp.lull.Record.Turn++
	}
}
