package copier

// Go's locks do not record who holds them. But a goroutine that has deferred an Unlock has said so itself.

import (
	"encoding/binary"
	"path"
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
	noUnlock    unlock = 0
	writeUnlock unlock = 1 << iota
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
		kind := s.unlockerAt(entry).deferred
		isDoubted := kind != noUnlock && s.mayHaveUnlocked(seen.Calls, entry, kind)
		switch {
		case kind == noUnlock, isDoubted && lock == seen.Wants: // it is taking the lock back
			continue
		case kind == writeUnlock:
			seen.Holds, isDoubted = append(seen.Holds, lock), isDoubted || lock == seen.Wants
		default:
			seen.Shares = append(seen.Shares, lock)
		}
		if isDoubted || s.othersMayHaveUnlocked(seen.Calls, kind) {
			seen.Doubted = append(seen.Doubted, lock)
		}
	}
}

// mayHaveUnlocked reports whether one of a goroutine's calls may have let go of a lock, though its unlock is deferred
// with a wrapper. It looks only at those of the wrapper's package.
func (s *Spotter) mayHaveUnlocked(calls []uint64, wrapper uint64, kind unlock) bool {
	owner := s.unlockerAt(wrapper).pkg
	return slices.ContainsFunc(calls, func(call uint64) bool {
		f := s.unlockerAt(call + s.c.bias)
		return f.name == "sync.(*Cond).Wait" || f.pkg == owner && f.anywhere&kind != 0
	})
}

// keepToOwnLocks has libraries, with the packages below them, in which requests wait and which are never given their callers' locks.
var keepToOwnLocks = []string{
	"crypto", "database/sql", "internal", "net", "sync", "golang.org/x/net", "google.golang.org/grpc", "github.com/valyala/fasthttp",
	"github.com/nats-io", "github.com/twmb/franz-go", "github.com/segmentio/kafka-go", "github.com/IBM/sarama",
}

// othersMayHaveUnlocked is mayHaveUnlocked for every other package, which may have been given the lock.
func (s *Spotter) othersMayHaveUnlocked(calls []uint64, kind unlock) bool {
	return slices.ContainsFunc(calls, func(call uint64) bool {
		f := s.unlockerAt(call + s.c.bias)
		return f.anywhere&kind != 0 && !slices.ContainsFunc(keepToOwnLocks, func(library string) bool { return strings.HasPrefix(f.pkg+"/", library+"/") })
	})
}

// An unlocker is a function, and the unlocks that it makes.
type unlocker struct {
	name, pkg string
	deferred  unlock // if the compiler has wrapped it around a deferred call
	anywhere  unlock // each kind that it, or a call inlined in it, makes directly
}

func (s *Spotter) unlockerAt(pc uint64) unlocker {
	return ofFunction(s, &s.learnt.unlocks, pc, s.findUnlocks)
}

func (s *Spotter) findUnlocks(inside uint64) (u unlocker) {
	const callOpcode, callSize, longest = 0xe8, 5, 256 << 10
	table := s.c.functionTable()
	f, found := table.Find(inside)
	if !found {
		return u
	}
	u.name = f.Name()
	plain, _, _ := strings.Cut(u.name, "[")
	folder, rest := path.Split(plain)
	base, _, _ := strings.Cut(rest, ".")
	u.pkg = folder + base
	code := make([]byte, min(f.End-f.Entry, longest))
	_, _ = pages(s.readUnwritable).ReadAt(code, int64(f.Entry-s.bias)) // the file has no traps, and what is not read has no calls
	for at := 0; at+callSize <= len(code); at++ {
		if code[at] != callOpcode {
			continue
		}
		pc := f.Entry + uint64(at)
		callee := nameAt(&table, pc+callSize+uint64(int32(binary.LittleEndian.Uint32(code[at+1:]))))
		for call, kind := range unlockCalls {
			if call.callee != callee {
				continue
			}
			if u.anywhere |= kind; strings.Contains(u.name, ".deferwrap") && call.inlined == f.InlinedDepth(pc) {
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
