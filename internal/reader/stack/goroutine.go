package stack

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/target"
)

// A Status is a value of runtime.g.atomicstatus.
type Status uint32

// Those that a reader tells apart.
const (
	Idle      Status = goruntime.StatusIdle
	Running   Status = goruntime.StatusRunning
	InSyscall Status = goruntime.StatusSyscall
	Waiting   Status = goruntime.StatusWaiting
	Dead      Status = goruntime.StatusDead
	Moving    Status = goruntime.StatusCopyStack // its stack is being copied
	Leaked    Status = goruntime.StatusLeaked
	DeadExtra Status = goruntime.StatusDeadExtra

	scanned Status = goruntime.StatusScanBit // a bit beside any of the others
)

// A Goroutine is a copy of the parts of a runtime.g that say where it is. While
// two copies are equal and it is not running, its stack stays as it is.
type Goroutine struct {
	Addr, StartPC uint64
	M             uint64 // the thread that runs it, or that it is locked to
	ID            int64  // zero for a thread's own stack
	Status        Status
	IsHeld        bool // by the runtime, which scans or moves its stack
	WaitReason    uint8
	WaitSince     uint64
	Stack         Span
	PC, SP, BP    uint64 // where it last left its own stack, as the process has them
}

// IsAlive is false for a g that has yet to be used, or is kept for reuse.
func (g Goroutine) IsAlive() bool {
	return g.Status != Idle && g.Status != Dead && g.Status != DeadExtra
}

// A NoGoroutineError is the id of a goroutine that a process does not have.
type NoGoroutineError int64

func (id NoGoroutineError) Error() string {
	return fmt.Sprintf("the process has no goroutine %d: list its goroutines to see their numbers", int64(id))
}

// Goroutine reads the g at an address.
func (r *Reader) Goroutine(addr uint64) (Goroutine, error) {
	return r.readInto(make([]byte, r.Layout.G.Size), addr)
}

func (r *Reader) readInto(data []byte, addr uint64) (Goroutine, error) {
	if _, err := r.Memory.ReadAt(data, int64(addr)); err != nil {
		return Goroutine{}, err
	}
	at := &r.Layout.G
	word := func(offset uint64) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }
	status := Status(binary.LittleEndian.Uint32(data[at.Status:]))
	g := Goroutine{
		Addr: addr, M: cmp.Or(word(at.M), word(at.LockedM)), StartPC: word(at.StartPC), ID: int64(word(at.ID)),
		Status: status &^ scanned, WaitReason: data[at.WaitReason], WaitSince: word(at.WaitSince),
		Stack: Span{word(at.StackLo), word(at.StackHi)}, PC: word(at.PC), SP: word(at.SP), BP: word(at.BP),
	}
	g.IsHeld = g.Status == Moving || g.Status != Running && status&scanned != 0
	if g.Status == InSyscall {
		g.PC, g.SP, g.BP = word(at.SyscallPC), word(at.SyscallSP), word(at.SyscallBP)
	}
	return g, nil
}

// goroutineIn reads the g that a field of an m points to. If there is none, its stack is empty.
func (r *Reader) goroutineIn(m, field uint64) Goroutine {
	if m == 0 {
		return Goroutine{}
	}
	addr, err := r.Memory.Word(m + field)
	if addr == 0 || err != nil {
		return Goroutine{}
	}
	g, _ := r.Goroutine(addr)
	return g
}

// SignalStack returns that of the thread whose runtime.m is at an address.
func (r *Reader) SignalStack(m uint64) Span { return r.goroutineIn(m, r.Layout.M.SignalG).Stack }

// OwnerOf returns the goroutine that a thread's own stack works for, if there is one, and otherwise g.
func (r *Reader) OwnerOf(g Goroutine) Goroutine {
	if g.ID == 0 {
		if current := r.goroutineIn(g.M, r.Layout.M.CurrentG); current.ID != 0 {
			return current
		}
	}
	return g
}

// MaxGoroutines is the most that a process can have, with those that are kept for reuse.
const MaxGoroutines = 1 << 24

// batchSize is how many goroutines are asked for at once.
const batchSize = 2048

// eachBatch visits the live goroutines until visit returns false. Its memory does not grow with their number.
// It counts those that a partial copy of the process lacks, which may be dead.
func (r *Reader) eachBatch(visit func([]Goroutine) (more bool, err error)) (lacking int, _ error) {
	var header [2 * wordSize]byte
	if _, err := r.Memory.ReadAt(header[:], int64(r.Layout.AllGs)); err != nil {
		return 0, err
	}
	table, count := binary.LittleEndian.Uint64(header[:]), binary.LittleEndian.Uint64(header[wordSize:])
	if count > MaxGoroutines {
		return 0, fmt.Errorf("the process seems to have %d goroutines, and the limit is %d", count, MaxGoroutines)
	}
	pointers, record := make([]byte, min(count, batchSize)*wordSize), make([]byte, r.Layout.G.Size)
	var batch []Goroutine
	for first := uint64(0); first < count; first += batchSize {
		r.Memory.Renew()
		pointers = pointers[:min(count-first, batchSize)*wordSize]
		if _, err := r.Memory.ReadAt(pointers, int64(table+first*wordSize)); errors.Is(err, target.ErrNotCaptured) {
			lacking += len(pointers) / wordSize
			continue
		} else if err != nil {
			return 0, err
		}
		records := make([]target.Range, 0, len(pointers)/wordSize)
		for pointer := range slices.Chunk(pointers, wordSize) {
			records = append(records, target.Range{Addr: binary.LittleEndian.Uint64(pointer), Size: r.Layout.G.Size})
		}
		r.Memory.Prefetch(slices.Clone(records))
		batch = batch[:0]
		for _, at := range records {
			switch g, err := r.readInto(record, at.Addr); {
			case errors.Is(err, target.ErrNotCaptured):
				lacking++
			case err != nil:
				return 0, err
			case g.IsAlive():
				batch = append(batch, g)
			}
		}
		if more, err := visit(batch); !more || err != nil {
			return lacking, err
		}
	}
	return lacking, nil
}

// Find searches for a live goroutine. It fails with a NoGoroutineError if there is none.
func (r *Reader) Find(id int64) (found Goroutine, err error) {
	lacking, err := r.eachBatch(func(batch []Goroutine) (bool, error) {
		if i := slices.IndexFunc(batch, func(g Goroutine) bool { return g.ID == id }); i >= 0 {
			found = batch[i]
		}
		return found.Addr == 0, nil
	})
	switch {
	case err != nil || found.Addr != 0:
		return found, err
	case lacking > 0:
		return found, fmt.Errorf("goroutine %d: %w", id, target.ErrNotCaptured)
	}
	return found, NoGoroutineError(id)
}

// State returns the words that a Go traceback has for a goroutine.
func (r *Reader) State(g Goroutine) string {
	names := goruntime.StateNames{Statuses: r.Layout.StatusNames, Reasons: r.Layout.WaitNames}
	return names.Read(r.Memory, uint64(g.Status), g.WaitReason)
}
