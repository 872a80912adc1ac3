package copier

// Go's locks do not record who holds them. A goroutine that has deferred an Unlock probably does, but may have let go for a while.

import (
	"encoding/binary"
	"slices"
	"strings"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/functab"
)

// Offsets in a runtime._defer, and from a waiter's g to its semaphore. In a runtime that has others, no holder's lock equals a waiter's, so none is named.
const deferClosure, deferNext, waiterSemaphore = 24, 32, 24

// semaphores has where a lock keeps the semaphore on which a goroutine waits in each state.
var semaphores = map[string]uint64{image.AwaitsMutex: 4, image.AwaitsReaders: 8, image.AwaitsWriter: 12}

// An unlock says what a deferred function does with the one value that it has captured.
type unlock uint8

const (
	noUnlock unlock = iota
	writeUnlock
	readUnlock
)

// An unlockCall is a function, and how many inlined calls lie around a call of it.
type unlockCall struct {
	callee  string
	inlined int
}

// unlockCalls has what the compiler makes of a bare call of Unlock or RUnlock.
var unlockCalls = map[unlockCall]unlock{
	{"sync.(*Mutex).Unlock", 0}:              writeUnlock,
	{"internal/sync.(*Mutex).Unlock", 1}:     writeUnlock,
	{"internal/sync.(*Mutex).unlockSlow", 2}: writeUnlock,
	{"sync.(*RWMutex).Unlock", 0}:            writeUnlock,
	{"sync.(*RWMutex).RUnlock", 0}:           readUnlock,
	{"sync.(*RWMutex).rUnlockSlow", 1}:       readUnlock,
}

// word gives zero where there is no memory.
func (s *Spotter) word(addr uint64) uint64 {
	var data []byte
	if !s.read(&data, addr, wordSize) {
		return 0
	}
	return wordOf(data, 0)
}

// addLocks takes the closures that are deferred in the goroutine's frames, and finds the rest in its list.
func (s *Spotter) addLocks(seen *image.Sighting, g uint64, deferred []uint64) {
	waiter := wordOf(s.g[0], s.c.g.Waiting)
	offset, waits := semaphores[seen.State]
	for _, field := range [...]uint64{waiter, waiter + wordSize} { // its g comes second from Go 1.28
		if waits && s.word(field) == g {
			seen.Wants = s.word(field+waiterSemaphore) - offset
		}
	}
	if seen.State == "sync.Cond.Wait" { // which has given up a lock, and does not say which
		return
	}
	for record := wordOf(s.g[0], s.c.g.Defer); record != 0 && len(deferred) < sightedFrames; record = s.word(record + deferNext) {
		deferred = append(deferred, s.word(record+deferClosure))
	}
	var closure []byte
	for _, addr := range deferred {
		if !s.read(&closure, addr, 2*wordSize) {
			continue
		}
		entry, lock := wordOf(closure, 0), wordOf(closure, wordSize)
		switch kind := s.unlockerAt(entry).deferred; {
		case kind == noUnlock, lock == seen.Wants && s.isLeavingCondWait(seen.Calls):
		case kind == writeUnlock:
			seen.Holds = append(seen.Holds, lock)
		default:
			seen.Shares = append(seen.Shares, lock)
		}
	}
}

// isLeavingCondWait reports whether a goroutine that waits for a lock is taking back one that sync.Cond.Wait has let go of.
func (s *Spotter) isLeavingCondWait(calls []uint64) bool {
	return slices.ContainsFunc(calls, func(call uint64) bool { return s.unlockerAt(call+s.c.bias).name == "sync.(*Cond).Wait" })
}

// An unlocker is a function, and the unlock that it makes if the compiler has wrapped it around a deferred call.
type unlocker struct {
	name     string
	deferred unlock
}

func (s *Spotter) unlockerAt(pc uint64) unlocker {
	return ofFunction(s, &s.learnt.unlocks, pc, s.findUnlock)
}

func (s *Spotter) findUnlock(inside uint64) (u unlocker) {
	const callOpcode, callSize, longest = 0xe8, 5, 256 << 10
	table := s.c.functionTable()
	f, found := table.Find(inside)
	if !found {
		return u
	}
	if u.name = f.Name(); !strings.Contains(u.name, ".deferwrap") {
		return u
	}
	code := make([]byte, min(f.End-f.Entry, longest))
	_, _ = pages(s.readUnwritable).ReadAt(code, int64(f.Entry-s.bias)) // the file has no traps, and what is not read has no calls
	for at := 0; at+callSize <= len(code); at++ {
		if code[at] != callOpcode {
			continue
		}
		pc := f.Entry + uint64(at)
		callee := nameAt(&table, pc+callSize+uint64(int32(binary.LittleEndian.Uint32(code[at+1:]))))
		for call, kind := range unlockCalls {
			if call.callee == callee && call.inlined == f.InlinedDepth(pc) {
				u.deferred = kind
			}
		}
	}
	return u
}

// nameAt returns that of the function which begins at an address, or "".
func nameAt(table *functab.Table, entry uint64) string {
	f, found := table.Find(entry)
	if !found || f.Entry != entry {
		return ""
	}
	return f.Name()
}
