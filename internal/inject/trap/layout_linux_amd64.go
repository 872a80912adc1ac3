package trap

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/inject/trap/reloc"
	"lull.example/lull/internal/token/abi"
)

// This file lays out what the agent and the stub share. The stub reads these
// types and constants through go_asm.h.

const (
	fileMagic = 0x3370_6172_746c_6c6c // changes with the layout

	parkBits    = 9
	parkSlots   = 1 << parkBits
	ringEntries = 1 << 17
	copySlots   = 16
	copyPages   = 96
	heapBytes   = 64 << 20
	// codeBytes fits between the pages that launch keeps at 1 MiB and a program
	// that is linked at the usual 4 MiB.
	codeBytes = 3<<20 - 64<<10
	slotsAt   = 4096 // in the code mapping, after the stub
	slotBytes = reloc.SlotSize
	maxSites  = (codeBytes - slotsAt) / slotBytes
)

// The file is sparse: only the pages in use take memory. After it comes the
// index, a uint32 for each byte of the program's text: 0, or 1 + a site's number.
type sharedFile struct {
	header header
	_      [4096 - unsafe.Sizeof(header{})]byte
	parks  [parkSlots]park
	ring   [ringEntries]entry
	sites  [maxSites]site
	heap   [heapBytes]byte // triggers
	copies [copySlots]threadCopy
}

const indexAt = unsafe.Sizeof(sharedFile{})

// Addresses are the process's own.
type header struct {
	magic uint64
	nonce uint64 // tells this process from a later one with its pid
	base  uint64 // of this file

	text, textBytes uint64
	stub, stubBytes uint64
	slots           uint64
	goHandler       uint64 // goes on into runtime.sigtramp
	stepEntry       uint64
	gAt             int64 // where a thread keeps its g, from its FS base

	clockNow, clockHoldUntil, clockHold, clockRing uint64

	// Offsets in a g, of the request that it serves and of the hold on its reply.
	gServing, gHold uint64

	parkLimit atomic.Int64
	siteCount atomic.Uint32
	heapUsed  uint32

	_     [64]byte      // keeps what threads write off the lines that they only read
	head  atomic.Uint64 // the newest sequence number given out
	acked atomic.Uint64
	lost  atomic.Uint64
	// Parks without a hold run up a debt of real time, which is paid at debtEnd.
	debtEnd, lastParkEnd int64
	copiesMade           atomic.Uint32
	hushedUntil          atomic.Int64 // see Hush

	// openSignals, unless zero, is the set that the stub unblocks for Go's handler.
	openSignals atomic.Uint64
}

// A site is an address that has ever had a trap. It stays for good, since a
// trap may be in flight. Site n runs its instruction in slot n.
type site struct {
	pc       uint64
	triggers atomic.Uint32 // the offset in the file of the first, or 0
	readers  atomic.Uint32 // threads that are walking the triggers
	original [16]byte
}

// A trigger is one breakpoint at one site. Its condition's bytecode follows it.
type trigger struct {
	next       atomic.Uint32
	id         uint32
	size       uint32 // of its block of the heap
	mode       uint8
	tests      bool
	holdsReply bool
	interval   int64 // between parks
	burst      int64 // how far due may be ahead of real time
	due        int64
	faults     [cond.Faults]atomic.Uint64
}

// An entry is a hit in the ring. The stub writes seq last.
type entry struct {
	seq     atomic.Uint64
	real    int64
	id      uint32
	outcome uint32
	site    uint32
	park    uint32
}

// A park is where one thread waits.
type park struct {
	// state is a futex: the wait's name while it lasts, and 0 once either side has
	// ended it. The name is a count of uses above the slot's number, with bit 31.
	state   atomic.Uint32
	taken   uint32 // by a thread; only that thread clears it
	uses    uint32
	sharers atomic.Uint32 // hits that wait here
	tid     atomic.Uint64
	context atomic.Uint64 // the address of the thread's ucontext
	g       atomic.Uint64
}

// A threadCopy keeps what a thread was at a hit, if the agent did not come in time:
// its registers, and the pages that are fewest pointers away from them.
type threadCopy struct {
	park    atomic.Uint32 // the wait that it stands for; 0 while it is written
	taken   uint32
	count   uint64
	tid, g  uint64
	context [contextFloat + 8]byte
	float   [512]byte
	addrs   [copyPages]uint64
	pages   [copyPages][pageBytes]byte
}

// Limits on what the stub copies.
//
//nolint:unused // the stub uses them
const (
	copyStackBytes  = 32 << 10
	copyObjectBytes = 768 // are copied at each pointer, which covers a g
	scanObjectBytes = 128 // of those are searched for further pointers
	copyObjects     = 512
	arenaBits       = 40 // the Go heap lies within a terabyte of its stacks
)

// Offsets in the runtime's g, and in the record of an inbound call.
//
//nolint:unused // the stub uses them
const (
	gStackEnd      = 8
	inboundSeal    = unsafe.Offsetof(abi.LullInbound{}.Seal)
	inboundID      = unsafe.Offsetof(abi.LullInbound{}.ID)
	inboundHandler = unsafe.Offsetof(abi.LullInbound{}.Handler)
	sealMask       = abi.LullSeal
)

// A frame is the stub's local variables, on the signal stack.
//
//nolint:unused // the stub uses it
type frame struct {
	// While a hasher runs, these are the start of its g, and the stub's registers.
	mark, _, stackGuard uint64
	kept                [7]uint64

	g                 uint64
	catch             uint64 // where a fault leads: a word of the stack, and above it an offset in the file
	steps             int64  // that the condition has left
	saved             [6]uint64
	now               int64 // when the first breakpoint matched
	holdUntil         int64
	holdAt            int64 // when to hold the clock; 0 for never
	deadline          int64 // when the wait without a hold ends
	timeout           unix.Timespec
	signals           uint64
	site              uint32
	parkers           uint32
	parkName          uint32
	waits             bool // some hit wants the thread to wait with no hold
	holdsReply        bool
	copying           bool
	queued, scanned   uint64 // objects
	stackAt, stackEnd uint64 // the part that is copied
	values            [cond.MaxDepth + 1]uint64
	matches           [MaxSharers]uint64 // an id, and an outcome above it
	objects           [copyObjects]uint64
}

// Offsets in the kernel's ucontext, and the index there of each DWARF register,
// four bits each.
const (
	contextRegisters = 40
	contextPC        = contextRegisters + 16*8
	contextFlags     = contextRegisters + 17*8
	contextFloat     = contextRegisters + 23*8
	floatX0          = 160 // in the FXSAVE area
	registerIndexes  = 0x76543210_FA89BECD
)

// A park without a hold adds a multiple of its length to the debt, and none
// waits while the debt is over debtLimits park limits. The thread is then only
// copied, up to copyDebtLimits. So such hits take at most a quarter of a process's
// time, or a tenth if the agent answers none.
const (
	releasedCost   = 4
	expiredCost    = 10
	debtLimits     = 10
	copyDebtLimits = 30
)

// A mapping is the agent's view of the file.
type mapping struct {
	*sharedFile
	bytes []byte
}

func fileBytes(textBytes uint64) int { return int(indexAt) + 4*int(textBytes) }

func mapFile(f *os.File, size int) (mapping, error) {
	bytes, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return mapping{}, fmt.Errorf("map %s: %w", f.Name(), err)
	}
	_ = unix.Madvise(bytes, unix.MADV_RANDOM) // on a disk, reading ahead would fill the holes
	return mapping{(*sharedFile)(unsafe.Pointer(&bytes[0])), bytes}, nil
}

func (m mapping) index(pc uint64) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&m.bytes[uint64(indexAt)+4*(pc-m.header.text)]))
}

// reserve gives memory to size bytes at p. Without it, a write to a full file
// system would kill the writer.
func (m mapping) reserve(p unsafe.Pointer, size uintptr) error {
	start := uintptr(p) - uintptr(unsafe.Pointer(m.sharedFile))
	err := unix.Madvise(m.bytes[start&^4095:start+size], unix.MADV_POPULATE_WRITE)
	if err != nil && !errors.Is(err, unix.EINVAL) { // kernels before 5.14 lack this advice
		return fmt.Errorf("no room for breakpoints; free some space in the agent's runtime folder: %w", err)
	}
	return nil
}
