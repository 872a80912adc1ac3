//go:build ignore

package runtime

// Who started each goroutine. That is a fact, but no proof of whom the goroutine
// works for: one request may start a worker that then takes others' jobs.

import (
	"internal/runtime/atomic"
	"unsafe"
)

// lullCore must stay statically initialised: lull reads it from the executable.
var lullCore = struct {
	LullCore
	Selectors LullSelectors
}{LullCore: LullCore{
	Magic:        [16]byte{'l', 'u', 'l', 'l', ' ', 'c', 'a', 'l', 'l', ' ', 'r', 'e', 'c', 'o', 'r', 'd'},
	Version:      LullVersion,
	StateOffset:  uint64(unsafe.Offsetof(g{}.lull)),
	GoidOffset:   uint64(unsafe.Offsetof(g{}.goid)),
	StatusOffset: uint64(unsafe.Offsetof(g{}.atomicstatus)),
	AllGs:        &allgptr,
	AllGCount:    &allglen,
	Awaited:      &lullAwaited,
	Marked:       &lullMarked,
	Steps:        &lullSteps,
}}

var (
	lullAwaited [LullMaxAwaited]LullLink
	lullMarked  [LullMaxMarked]LullMarkedCall
	lullSteps   LullSteps
)

// LullActive reports whether the process runs under lull.
func LullActive() bool { return lullCore.Incarnation != 0 }

// lullPrivate is a goroutine's record, and then the state that only its own process reads.
type lullPrivate struct {
	LullRecord
	// checkpoints must come next, since the agent reads and writes it.
	checkpoints LullCheckpoints
	// jobLoop names the loop that began the record's Job.
	jobLoop uint32
	// endedTurn is that of a request which an earlier goroutine handled on this g, and which this one has inherited.
	endedTurn uint32
	// isInsideCall says that it runs a handler for a request that the program has made itself, whose reply no client gets.
	isInsideCall bool
	// complainedWith is the only status that its answer's Complaint can go with, or zero while that is being written.
	complainedWith uint16
	// upload is the one whose body it is reading.
	upload *LullUpload
	// request is the server's own value for the request that it handles.
	request any
	// sendsFor is the request in the context of the function that is about to send a message.
	sendsFor *LullInbound
	// sender is an address in the code of that function.
	sender uintptr
	// complaint is from a goroutine that runs the handler in its place.
	complaint atomic.Pointer[lullComplaint]
}

func lullPrivateOf(gp *g) *lullPrivate { return (*lullPrivate)(unsafe.Pointer(gp.lull.Record)) }

// lullNewRecord pads a record so that it shares no line of the cache with another.
func lullNewRecord() *LullRecord {
	const line = 64
	return &new(struct {
		lullPrivate
		_ [line - unsafe.Sizeof(lullPrivate{})%line]byte
	}).LullRecord
}

func lullStart(child, parent *g) {
	p, c := &parent.lull, &child.lull
	// A goroutine that a library starts for itself belongs to a connection, and stays sheltered.
	if c.Sheltered = min(p.Sheltered, 1); p.Sheltered != 0 || p.Record == nil || !LullActive() {
		return
	}
	c.Serving, c.Tag, c.Jobs = p.Serving, p.Tag, p.Jobs&LullInTurn
	if in := c.Serving; in != nil && in.Handler == uintptr(unsafe.Pointer(child)) {
		lullPrivateOf(child).endedTurn = uint32(in.ID)
	}
	starter := &c.Record.Starter
	starter.G, starter.Turn, starter.Joins = uintptr(unsafe.Pointer(parent)), p.Record.Turn, p.Record.Joins
	c.Record.Started, c.Record.Named, p.Record.Spawned = true, 0, true
	if p.Record.Step&LullHeirs != 0 {
		c.Record.Step = p.Record.Step
	}
	if lullSeries.On != 0 {
		lullInheritCheckpoints(child, parent)
	}
}

// lullMoveOn ends a goroutine's tie to its request.
func lullMoveOn(gp *g) {
	r := gp.lull.Record
	gp.lull.Serving, gp.lull.Tag, gp.lull.Acting, gp.lull.Jobs = nil, 0, false, 0
	if r.Handler {
		r.Asked, lullPrivateOf(gp).request = LullAsked{}, nil
	}
	if lullHasAnswers && r.Answer != nil {
		*r.Answer = LullAnswer{} // or else it would keep the request alive
	}
	r.Handler, r.Started, r.Step = false, false, 0
	r.Turn++
}

func lullExit(gp *g) {
	// One that was sheltered all its life has left nothing in its record, which is out of cache.
	if gp.lull.Sheltered == 1 && gp.lull.Serving == nil && gp.lullCarried == nil {
		gp.lull.Jobs = 0
		return
	}
	lullMoveOn(gp)
	gp.lullCarried, gp.lull.Record.Call, lullPrivateOf(gp).upload = nil, LullCall{}, nil
}

// LullShelter starts a stretch in which new goroutines are a library's own.
func LullShelter() { getg().lull.Sheltered++ }

// LullUnshelter ends it.
func LullUnshelter() {
	getg().lull.Sheltered--
	LullPass()
}

// LullSheltered reports whether this goroutine is in such a stretch.
func LullSheltered() bool { return getg().lull.Sheltered != 0 }
