package trap

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strconv"
	"time"

	"lull.example/lull/internal/base/futex"
	"lull.example/lull/internal/base/proc"
)

// releases lists the hits of one park that have been released.
type releases struct {
	park uint32
	seqs []uint64
}

// parkOf returns the slot in which a hit's thread waits, or nil if it has left.
func (p *Process) parkOf(hit Hit) *park {
	if slot := &p.parks[hit.Park%parkSlots]; hit.Park != 0 && slot.state.Load() == hit.Park {
		return slot
	}
	return nil
}

// Seat says where a hit's thread waited, from 1, or is 0. A thread takes the first that is free,
// so one that has an earlier thread's seat came after that had gone.
func (h Hit) Seat() int {
	if h.Park == 0 {
		return 0
	}
	return 1 + int(h.Park%parkSlots)
}

// IsParked reports whether a hit's thread is still at the breakpoint. If so, it
// has been there since the hit, and whatever was read of its stack is valid.
func (p *Process) IsParked(hit Hit) bool {
	if !p.use() {
		return false
	}
	defer p.done()
	return p.parkOf(hit) != nil && p.alive()
}

// Extend makes a thread that waits with no hold wait for one more park limit, as
// the agent has begun to read it. It reports whether the thread was still parked.
func (p *Process) Extend(hit Hit) bool { return p.ExtendBy(hit, 0) }

// ExtendBy is Extend for a time, if that is longer.
func (p *Process) ExtendBy(hit Hit, wait time.Duration) bool {
	if !p.use() {
		return false
	}
	defer p.done()
	slot := p.parkOf(hit)
	if slot != nil {
		slot.extra.Store(max(int64(wait), p.header.parkLimit.Load()))
	}
	return slot != nil
}

// Waits says how a process's threads have fared at breakpoints.
type Waits struct {
	FirstSeat uint32        // how many have had it
	Extension time.Duration // what was last added to the wait there
	OwnCopies uint32        // how many have run out of time, and copied themselves
}

// ReadWaits looks into a process's file, for tests that a busy machine must not sway.
func ReadWaits(path string) (Waits, error) {
	m, err := openFile(path)
	if err != nil {
		return Waits{}, err
	}
	waits := Waits{m.parks[0].uses, time.Duration(m.parks[0].extra.Load()), m.header.copiesMade.Load()}
	return waits, m.close()
}

// Release gives up a hit's claim on its thread, which goes on once every hit
// with the same Park has been released. It reports whether the thread was still
// parked. Releasing a hit twice does no harm.
func (p *Process) Release(hit Hit) bool {
	if !p.use() {
		return false
	}
	defer p.done()
	p.releasing.Lock()
	defer p.releasing.Unlock()
	slot := p.parkOf(hit)
	if slot == nil {
		p.freeCopy(hit)
		return false
	}
	r := p.released[hit.Park%parkSlots]
	if r.park != hit.Park {
		r = releases{park: hit.Park}
	}
	if !slices.Contains(r.seqs, hit.Seq) {
		r.seqs = append(r.seqs, hit.Seq)
	}
	p.released[hit.Park%parkSlots] = r
	if len(r.seqs) < int(slot.sharers.Load()) {
		return slot.state.Load() == hit.Park
	}
	defer p.freeCopy(hit)
	return slot.end(hit.Park)
}

// Parked returns a Hit for each thread that is parked now. Only its Park is set,
// which is enough for Thread, SetRegisters, IsParked and Resume.
func (p *Process) Parked() []Hit {
	if !p.use() {
		return nil
	}
	defer p.done()
	var hits []Hit
	for i := range p.parks {
		if name := p.parks[i].state.Load(); name != 0 {
			hits = append(hits, Hit{Park: name})
		}
	}
	return hits
}

// Resume lets a hit's thread go on, whatever other hits share it, and reports
// whether it was still parked.
func (p *Process) Resume(hit Hit) bool {
	if !p.use() {
		return false
	}
	defer p.done()
	slot := p.parkOf(hit)
	return slot != nil && slot.end(hit.Park)
}

// ReleaseAll lets every parked thread go on.
func (p *Process) ReleaseAll() {
	for _, hit := range p.Parked() {
		p.Resume(hit)
	}
}

// end ends a wait, and reports whether it was still going on.
func (s *park) end(name uint32) bool {
	if !s.state.CompareAndSwap(name, 0) {
		return false
	}
	futex.Wake(&s.state, 1)
	return true
}

// A context is the start of the kernel's ucontext, in a thread's signal frame.
type context struct {
	addr  uint64
	bytes [contextFloat + 8]byte
}

func (c *context) word(offset int) []byte { return c.bytes[offset : offset+8] }

func (c *context) get(offset int) uint64 { return binary.LittleEndian.Uint64(c.word(offset)) }

func registerOffset(dwarf int) int {
	return contextRegisters + 8*int(uint64(registerIndexes)>>(4*dwarf)&15)
}

func (c *context) decode(r *Registers) {
	for i := range r.General {
		r.General[i] = c.get(registerOffset(i))
	}
	r.PC, r.Flags = c.get(contextPC), c.get(contextFlags)
}

// Thread returns the thread of a hit as it was there, if it is still parked or
// has been copied. Otherwise it fails with ErrNotParked.
func (p *Process) Thread(hit Hit) (Thread, error) {
	if !p.use() {
		return Thread{}, ErrExited
	}
	defer p.done()
	t, err := p.parkedThread(hit)
	if errors.Is(err, ErrNotParked) {
		t, err = p.copiedThread(hit)
	}
	if err != nil {
		return t, err
	}
	t.ID, _ = p.hostThread(t.ID) // a copy outlasts its thread
	return t, nil
}

func (p *Process) parkedThread(hit Hit) (Thread, error) {
	slot := p.parkOf(hit)
	if slot == nil {
		return Thread{}, ErrNotParked
	}
	t := Thread{ID: int(slot.tid.Load()), Registers: Registers{Goroutine: slot.g.Load()}}
	c := context{addr: slot.context.Load()}
	err := p.read(c.bytes[:], c.addr)
	if err == nil {
		err = p.read(t.Float[:], c.get(contextFloat))
	}
	if p.parkOf(hit) == nil {
		return Thread{}, ErrNotParked
	}
	c.decode(&t.Registers)
	return t, err
}

// SetRegisters sets the general and X registers with which a hit's thread will
// go on. The process must be frozen, so that the park cannot end meanwhile.
func (p *Process) SetRegisters(hit Hit, r Registers) error {
	if !p.use() {
		return ErrExited
	}
	defer p.done()
	slot := p.parkOf(hit)
	if slot == nil {
		return ErrNotParked
	}
	c := context{addr: slot.context.Load()}
	if err := p.read(c.bytes[:], c.addr); err != nil {
		return err
	}
	if r.PC != c.get(contextPC) {
		return errors.New("the program counter cannot be changed")
	}
	for i, value := range r.General {
		binary.LittleEndian.PutUint64(c.word(registerOffset(i)), value)
	}
	if err := p.write(c.bytes[:], c.addr); err != nil {
		return err
	}
	const firstX, endX = floatX0, floatX0 + 16*16
	return p.write(r.Float[firstX:endX], c.get(contextFloat)+firstX)
}

// hostThread turns a thread's ID in its own PID namespace into its ID in ours.
func (p *Process) hostThread(tid int) (int, error) {
	tasks := proc.Path(p.pid, "task/")
	if !p.nestedNamespace() {
		return tid, nil
	}
	entries, err := os.ReadDir(tasks)
	for _, e := range entries {
		if ids := namespaceIDs(tasks + e.Name()); len(ids) > 0 && string(ids[len(ids)-1]) == strconv.Itoa(tid) {
			return strconv.Atoi(e.Name())
		}
	}
	return 0, errors.Join(ErrExited, err)
}

// namespaceIDs returns a task's IDs, from our PID namespace inward.
func namespaceIDs(dir string) [][]byte {
	status, _ := os.ReadFile(dir + "/status") // a task that has gone has no IDs
	_, rest, _ := bytes.Cut(status, []byte("\nNSpid:"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	return bytes.Fields(line)
}
