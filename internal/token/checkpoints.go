package token

import (
	"errors"
	"io"
	"unsafe"

	"lull.example/lull/internal/token/abi"
)

// SeriesSymbol is a process's abi.LullSeries. A build that lacks it can have no checkpoints.
const SeriesSymbol = "runtime.lullSeries"

// Followers are the goroutines of a process that have checkpoints.
type Followers struct {
	*Process
	at uint64
}

// Followers takes the address in the process of its SeriesSymbol.
func (p *Process) Followers(at uint64) Followers { return Followers{p, at} }

func (p Followers) epochAt(series Series) uint64 {
	return p.at + uint64(unsafe.Offsetof(abi.LullSeries{}.Epochs)) + uint64(series-FirstSeries)*uint64(unsafe.Sizeof(abi.LullCheckpoints{}.Epoch))
}

func (p Followers) epochOf(series Series) (uint32, error) {
	var epoch [1]uint32
	err := readValue(p.mem, p.epochAt(series), epoch[:])
	return epoch[0], err
}

// EndSeries takes a mark from all goroutines.
func (p Followers) EndSeries(mem io.WriterAt, series Series) error {
	epoch, err := p.epochOf(series)
	if err == nil {
		_, err = mem.WriteAt(bytesOf([]uint32{epoch + 1}), int64(p.epochAt(series)))
	}
	return err
}

// A Series is the mark of one request's checkpoints, which its calls carry in place of a step's. Zero is none.
type Series uint8

// FirstSeries is the lowest, and SeriesCount how many there are.
const (
	FirstSeries Series = abi.LullFirstSeries
	SeriesCount        = 256 - abi.LullFirstSeries
)

// IsValid is false for zero, and for the mark of a step.
func (s Series) IsValid() bool { return s >= FirstSeries }

// Progress is how far a goroutine that has checkpoints has come. See abi.LullCheckpoints.
type Progress struct {
	Goroutine Goroutine `json:"goroutine"`
	Name      uint64    `json:"name"`
	Passes    uint32    `json:"passes"`
	// LastCall is the last that its g has begun, perhaps for earlier work.
	LastCall Link `json:"last_call"`
}

// A Follower is such a goroutine, on the work that it had when it was read. Its methods write the process only if that still holds.
type Follower struct {
	Progress
	Series  Series
	IsEntry bool

	process    Followers
	addr, work uint64
}

// ErrNoCheckpoints says that a goroutine has none, or has gone on to other work.
var ErrNoCheckpoints = errors.New("the goroutine has no checkpoints")

// follower reads a goroutine's state, whether or not that is of its present work.
func (p Followers) follower(g uint64) (f Follower, isCurrent bool, _ error) {
	r, err := p.readRecord(g)
	if err != nil {
		return f, false, err
	}
	if !r.alive || r.addr == 0 {
		return f, false, ErrNoCheckpoints
	}
	f = Follower{process: p, addr: r.addr + uint64(unsafe.Sizeof(abi.LullRecord{})), work: abi.LullNoRequest | uint64(r.turn)}
	if r.serving != 0 {
		f.work, err = readWord(p.mem, r.serving+uint64(unsafe.Offsetof(abi.LullInbound{}.ID)))
	}
	var state [1]abi.LullCheckpoints
	var numbers [2]uint32 // the record's Index and Sequence
	err = errors.Join(err, readValue(p.mem, f.addr, state[:]), readValue(p.mem, r.addr+uint64(unsafe.Offsetof(abi.LullRecord{}.Index)), numbers[:]))
	s := state[0]
	f.Progress = Progress{Goroutine: r.Goroutine, Name: s.Name, Passes: s.Passes, LastCall: Link{p.core.incarnation, numbers[0], numbers[1]}}
	f.Series, f.IsEntry = Series(s.Series), s.IsEntry
	if isCurrent = s.For == f.work; isCurrent && f.Series.IsValid() && err == nil {
		epoch, err := p.epochOf(f.Series)
		return f, epoch == s.Epoch, err
	}
	return f, isCurrent, err
}

// Follower returns the goroutine whose g is at an address, or fails with ErrNoCheckpoints.
func (p Followers) Follower(g uint64) (Follower, error) {
	f, isCurrent, err := p.follower(g)
	if err == nil && !isCurrent {
		err = ErrNoCheckpoints
	}
	return f, err
}

// Follow has a goroutine count its passes, and take a checkpoint at the next one once it has a Series. One that does so already is left as it is.
// With isOnce, that checkpoint is its last.
func (p Followers) Follow(mem io.WriterAt, g Goroutine, isOnce bool) (Follower, error) {
	f, isCurrent, err := p.follower(g.Addr)
	switch {
	case err == nil && f.Goroutine != g:
		return f, ErrNoCheckpoints
	case err != nil || isCurrent:
		return f, err
	}
	f.Name, f.Passes, f.Series, f.IsEntry = g.ID, 0, 0, false
	state := bytesOf([]abi.LullCheckpoints{{Name: g.ID, IsLast: isOnce}})
	_, errOn := mem.WriteAt([]byte{1}, int64(p.at+uint64(unsafe.Offsetof(abi.LullSeries{}.On))))
	if _, err := mem.WriteAt(state, int64(f.addr)); errors.Join(errOn, err) != nil {
		return f, errors.Join(errOn, err)
	}
	return f, writeWord(mem, f.addr+uint64(unsafe.Offsetof(abi.LullCheckpoints{}.For)), f.work) // last, since the goroutine may be running
}

// IsCurrent reports whether the goroutine still has checkpoints for the same work.
func (f Follower) IsCurrent() bool {
	now, err := f.process.Follower(f.Goroutine.Addr)
	return err == nil && now.work == f.work && now.Goroutine == f.Goroutine
}

func (f Follower) write(mem io.WriterAt, offset uintptr, data []byte) error {
	if !f.IsCurrent() {
		return ErrNoCheckpoints
	}
	_, err := mem.WriteAt(data, int64(f.addr+uint64(offset)))
	return err
}

// SetSeries gives the goroutine its mark.
func (f Follower) SetSeries(mem io.WriterAt, series Series) error {
	epoch, err := f.process.epochOf(series)
	if err == nil {
		err = f.write(mem, unsafe.Offsetof(abi.LullCheckpoints{}.Epoch), bytesOf([]uint32{epoch}))
	}
	if err == nil {
		err = f.write(mem, unsafe.Offsetof(abi.LullCheckpoints{}.Series), []byte{byte(series)})
	}
	return err
}

// Answer lets the goroutine take further checkpoints, of which the next is due at a pass.
func (f Follower) Answer(mem io.WriterAt, due uint32) error {
	err := f.write(mem, unsafe.Offsetof(abi.LullCheckpoints{}.IsUnanswered), []byte{0, 0}) // and IsEntry, which follows it
	if err == nil {
		_, err = mem.WriteAt(bytesOf([]uint32{due}), int64(f.addr+uint64(unsafe.Offsetof(abi.LullCheckpoints{}.Due))))
	}
	return err
}

// End takes the goroutine's checkpoints away.
func (f Follower) End(mem io.WriterAt) error {
	return f.write(mem, unsafe.Offsetof(abi.LullCheckpoints{}.For), make([]byte, wordSize))
}
