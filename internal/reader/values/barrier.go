package values

import (
	"encoding/binary"
	"errors"
	"go/types"
	"slices"

	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/target"
)

// While the collector marks, compiled code puts the old and the new value of each pointer
// that it stores in its P's buffer. The collector empties every P's, with the world stopped,
// before it calls marking done. So any P's will serve, as long as no thread was frozen
// while using it. If that last check has passed, all that is in use is marked already.

const marking = 1 // runtime._GCmark

// IsEndingMarking reports whether the collector may have settled what it will free, though
// it has yet to say so.
func IsEndingMarking(im *expr.Image) (bool, error) {
	var r reading
	if r.number(r.global(im, "runtime.gcphase")) == 0 {
		return false, r.err
	}
	waiting := r.member(r.global(im, "runtime.sched"), "gcwaiting")
	if r.err != nil {
		return false, r.err
	}
	var low [1]byte // it is a bool, or from Go 1.28 a word that holds one
	r.keep(im.Read(low[:], waiting.Addr))
	ending := low[0] != 0
	return ending, r.err
}

func (r *reading) global(im *expr.Image, name string) expr.Value {
	v, err := im.Global(name)
	r.keep(err)
	return v
}

// ErrBarrierInUse says that every P's buffer is full, or was in use when the process froze.
var ErrBarrierInUse = errors.New("the collector was paused where it cannot be told of this pointer: step, or pause again, and retry")

// Barrier returns the writes that do what the write barrier would for some pointers. It
// asks inUse whether a thread is at work on the buffer of the P in a range of addresses.
func Barrier(im *expr.Image, pointers []uint64, inUse func(start, end uint64) bool) ([]target.Write, error) {
	var r reading
	phase := r.global(im, "runtime.gcphase")
	now := r.number(phase)
	writes := []target.Write{{Addr: phase.Addr, Was: binary.LittleEndian.AppendUint32(nil, uint32(now))}}
	if now != marking || r.err != nil {
		return writes, r.err
	}
	pointers = slices.Compact(slices.Sorted(slices.Values(pointers)))
	all, _ := collectionOf(r.global(im, "runtime.allp"))
	for _, reuse := range []bool{false, true} {
		if r.err == nil && len(pointers) > 0 {
			r.keep(all.each(0, func(_, pointer expr.Value) bool {
				if p, err := pointer.Deref(); err == nil { // there is none while their number changes
					b := readBuffer(&r, p)
					if reuse {
						pointers = b.reuse(pointers)
					} else if !inUse(p.Addr, p.Addr+p.Size()) {
						pointers = b.append(pointers)
					}
					writes = append(writes, b.writes...)
				}
				return len(pointers) > 0
			}))
		}
	}
	if len(pointers) > 0 {
		r.keep(ErrBarrierInUse)
	}
	return writes, r.err
}

// A buffer is a runtime.wbBuf.
type buffer struct {
	nextAt, start uint64 // addresses
	entries       []uint64
	used          int // negative while it is being emptied
	writes        []target.Write
}

// reserve is the most entries that one barrier takes. A thread may have been promised
// that many, or have yet to fill them in.
const reserve = 8

func readBuffer(r *reading, p expr.Value) *buffer {
	next, entries := r.member(p, "wbBuf", "next"), r.member(p, "wbBuf", "buf")
	b := &buffer{nextAt: next.Addr, start: entries.Addr, used: -1}
	at, end := r.number(next), r.number(p, "wbBuf", "end")
	if r.err != nil || at < b.start || at > end || end > b.start+entries.Size() {
		return b
	}
	b.used = int(at-b.start) / wordSize
	for i := range int64(end-b.start) / wordSize {
		b.entries = append(b.entries, r.number(entries.As(types.Typ[types.Uintptr]).Next(i)))
	}
	return b
}

func (b *buffer) write(addr, was, word uint64) {
	bytes := func(n uint64) []byte { return binary.LittleEndian.AppendUint64(nil, n) }
	b.writes = append(b.writes, target.Write{Addr: addr, Was: bytes(was), Bytes: target.Bytes{Data: bytes(word)}})
}

func (b *buffer) addr(i int) uint64 { return b.start + uint64(i)*wordSize }

// append returns the pointers that it has no room for.
func (b *buffer) append(pointers []uint64) []uint64 {
	count := min(len(pointers), len(b.entries)-reserve-b.used)
	if b.used < 0 || count <= 0 {
		return pointers
	}
	for i, pointer := range pointers[:count] {
		b.write(b.addr(b.used+i), b.entries[b.used+i], pointer)
	}
	b.write(b.nextAt, b.addr(b.used), b.addr(b.used+count))
	return pointers[count:]
}

// reuse overwrites entries that are nil or repeated. That is safe whatever a thread is doing.
func (b *buffer) reuse(pointers []uint64) []uint64 {
	seen := map[uint64]bool{0: true}
	for i := 0; i < b.used-reserve && len(pointers) > 0; i++ {
		if seen[b.entries[i]] {
			b.write(b.addr(i), b.entries[i], pointers[0])
			pointers = pointers[1:]
		}
		seen[b.entries[i]] = true
	}
	return pointers
}
