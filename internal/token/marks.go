package token

// A step follows the calls that carry its mark. The agent puts that on a goroutine or on a
// request, and a marked call stops at StepFunction, where the agent can pass the mark on.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"unsafe"

	"lull.example/lull/internal/token/abi"
)

// A Mark stands for one step. A call has room for only its low byte, which is never zero.
type Mark uint64

// stepMarks counts the low bytes that are for steps. The others are for series of checkpoints.
const stepMarks = abi.LullFirstSeries - 1

// MarkOf returns the mark of the step with a number.
func MarkOf(step uint64) Mark { return Mark(step<<8|(step%stepMarks+1)) &^ abi.LullHeirs }

// WithHeirs is the mark of a goroutine that passes it on to those that it starts.
func (m Mark) WithHeirs() Mark { return m | abi.LullHeirs }

// IsIn reports whether a call carries the mark, and not that of a step shortly before.
func (m Mark) IsIn(t Token) bool {
	number := t.Caller.wire().Call % (1 << abi.LullNumberBits)
	namesStep := t.Via == ViaQueue && number&abi.LullStepped != 0
	return t.Step == uint8(m) && (!namesStep || number == abi.LullSteppedNumber(number, uint64(m)))
}

// NextStep returns the first number after the last whose mark a call can tell from those of some steps, if there is one.
func NextStep(last uint64, beside []uint64) uint64 {
	for step := last + 1; step <= last+stepMarks; step++ {
		if !slices.ContainsFunc(beside, func(other uint64) bool { return uint8(MarkOf(other)) == uint8(MarkOf(step)) }) {
			return step
		}
	}
	return last + 1
}

// SetMark says which marks count in the process. Await is for the first. Zero alone takes back all that steps have written.
func (p *Process) SetMark(mem io.WriterAt, first Mark, others ...Mark) error {
	if p.core.outdated {
		return ErrOtherVersion
	}
	var core abi.LullCore
	var marks abi.LullSteps
	for _, m := range append(others, first) {
		marks[uint8(m)] = uint64(m)
	}
	before, errBefore := readWord(p.mem, p.coreAddr+uint64(unsafe.Offsetof(core.Step)))
	table, errTable := readWord(p.mem, p.coreAddr+uint64(unsafe.Offsetof(core.Steps)))
	err := cmp.Or(errBefore, errTable)
	if err == nil && Mark(before) != first {
		err = writeWord(mem, p.coreAddr+uint64(unsafe.Offsetof(core.Awaiting)), 0)
	}
	if err != nil {
		return err
	}
	data, _ := binary.Append(nil, binary.LittleEndian, marks[:]) // its size is fixed
	_, err = mem.WriteAt(data, int64(table))
	return cmp.Or(err, writeWord(mem, p.coreAddr+uint64(unsafe.Offsetof(core.Step)), uint64(first)))
}

// MarkGoroutine marks the calls of a goroutine, unless it has ended. On a stream's handler, a mark
// with no heirs lasts only until the next message, and so then does the request's.
func (p *Process) MarkGoroutine(mem io.WriterAt, g Goroutine, m Mark) error {
	if g.Addr == 0 {
		return nil
	}
	r, err := p.readRecord(g.Addr)
	if err != nil || r.addr == 0 || !r.alive || r.ID != g.ID {
		return err
	}
	return writeWord(mem, r.addr+uint64(unsafe.Offsetof(abi.LullRecord{}.Step)), uint64(m))
}

const followedOffset = uint64(unsafe.Offsetof(abi.LullInbound{}.Token) + unsafe.Offsetof(abi.LullToken{}.Followed))

// MarkRequest marks the calls that are proven to be for the request at an address. The process must not run meanwhile.
func (p *Process) MarkRequest(mem io.WriterAt, request uint64, m Mark) error {
	_, err := mem.WriteAt(binary.LittleEndian.AppendUint16(nil, uint16(m)), int64(request+followedOffset))
	return err
}

// IsMarked reports whether MarkRequest was given this request and mark.
func (p *Process) IsMarked(request uint64, m Mark) bool {
	if request == 0 {
		return false
	}
	in, err := p.readInbound(request)
	return err == nil && in.sealed && in.followed == uint16(m)
}

// Await makes calls that are already on their way count as marked, if they come here. Those past abi.LullMaxAwaited are left out.
func (p *Process) Await(mem io.WriterAt, calls []Link) error {
	countAt := p.coreAddr + uint64(unsafe.Offsetof(abi.LullCore{}.Awaiting))
	count, err := readWord(p.mem, countAt)
	if err != nil || count >= abi.LullMaxAwaited {
		return err
	}
	calls = calls[:min(uint64(len(calls)), abi.LullMaxAwaited-count)]
	var entries []byte
	for _, call := range calls {
		entries, _ = binary.Append(entries, binary.LittleEndian, call.wire()) // its size is fixed
	}
	list, err := readWord(p.mem, p.coreAddr+uint64(unsafe.Offsetof(abi.LullCore{}.Awaited)))
	if err != nil {
		return err
	}
	at := list + count*uint64(unsafe.Sizeof(abi.LullLink{}))
	if _, err := mem.WriteAt(entries, int64(at)); err != nil {
		return err
	}
	return writeWord(mem, countAt, count+uint64(len(calls)))
}

// Handlers returns the chains of the goroutines that handle any of some calls.
func (p *Process) Handlers(calls []Link) (chains []Chain, _ error) {
	p = p.walk()
	all, err := p.records()
	for _, r := range all {
		if !r.alive || !r.handler {
			continue
		}
		if in, err := p.readInbound(r.serving); err == nil && slices.Contains(calls, in.token.Caller) {
			chain, err := p.chain([]record{r}, claim{request: r.serving, proven: true})
			if err != nil {
				return nil, err
			}
			chains = append(chains, chain)
		}
	}
	return chains, err
}

// CallsOf returns the calls in flight that are proven to be for a marked request.
func (p *Process) CallsOf(m Mark) (calls []Link, _ error) {
	p = p.walk()
	all, err := p.records()
	if err != nil {
		return nil, err
	}
	for _, r := range all {
		if r.alive && r.call.id != 0 && r.call.open == 0 && r.call.proven && p.IsMarked(r.call.serving, m) {
			calls = append(calls, p.link(r.call.id))
		}
		left, err := p.openCalls(r)
		if err != nil {
			return nil, err
		}
		for _, o := range left {
			if o.claim().proven && !o.shared && p.IsMarked(o.serving, m) {
				calls = append(calls, p.link(o.id))
			}
		}
	}
	return calls, nil
}

// Marked returns the goroutines that have a mark, or that work for or were started by a request which has it.
func (p *Process) Marked(m Mark) (marked []Goroutine, _ error) {
	p = p.walk()
	all, err := p.records()
	for _, r := range all {
		if r.alive && (r.has(m) || p.IsMarked(r.serving, m) || r.call.id != 0 && p.IsMarked(r.call.serving, m)) {
			marked = append(marked, r.Goroutine)
		}
	}
	return marked, err
}

// Offsets is what a condition needs to tell whose work a goroutine may be doing.
type Offsets struct {
	Serving, Sheltered uint64 // in a g: its request, and whether it is inside a library's call
	Acting             uint64 // in a g: a byte that says whether it runs that request's handler for a middleware
	Record             uint64 // in a g: its record
	Call, Step         uint64 // in a record: the ID of the call that it is in, and its mark
	Handler, Followed  uint64 // in a request: its handler's g, and the low two bytes of its mark
}

// ShelteredBytes is the size of what is at Offsets.Sheltered.
const ShelteredBytes = int(unsafe.Sizeof(abi.LullG{}.Sheltered))

// Offsets returns those of the process's build.
func (p *Process) Offsets() Offsets {
	var g abi.LullG
	var r abi.LullRecord
	return Offsets{
		Serving: p.core.stateOffset + uint64(unsafe.Offsetof(g.Serving)), Sheltered: p.core.stateOffset + uint64(unsafe.Offsetof(g.Sheltered)),
		Acting: p.core.stateOffset + uint64(unsafe.Offsetof(g.Acting)),
		Record: p.core.stateOffset + uint64(unsafe.Offsetof(g.Record)),
		Call:   uint64(unsafe.Offsetof(r.Call) + unsafe.Offsetof(r.Call.ID)), Step: uint64(unsafe.Offsetof(r.Step)),
		Handler: uint64(unsafe.Offsetof(abi.LullInbound{}.Handler)), Followed: followedOffset,
	}
}

// HasMark reports whether MarkGoroutine was last given this mark for a goroutine, or for one that it is an heir of.
func (p *Process) HasMark(g Goroutine, m Mark) bool {
	r, err := p.readRecord(g.Addr)
	return err == nil && r.has(m)
}

func (r record) has(m Mark) bool { return Mark(r.mark).WithHeirs() == m.WithHeirs() }

// A MarkedCall is one that carried a step's mark.
type MarkedCall struct {
	Link   Link
	Server string
	Ended  bool
}

// MarkedCalls returns the last few calls that carried a mark, oldest first. They outlast the step.
func (p *Process) MarkedCalls(m Mark) (calls []MarkedCall, _ error) {
	var c abi.LullCore
	var entry abi.LullMarkedCall
	if p.core.outdated {
		return nil, nil
	}
	core, err := readBlock(p.mem, p.coreAddr, unsafe.Sizeof(c))
	if err != nil {
		return nil, err
	}
	ring, err := readBlock(p.mem, core.u64(unsafe.Offsetof(c.Marked)), unsafe.Sizeof(*c.Marked))
	if err != nil {
		return nil, err
	}
	for i := range uint64(abi.LullMaxMarked) {
		b := ring[(core.u64(unsafe.Offsetof(c.Marks))+1+i)%abi.LullMaxMarked*uint64(unsafe.Sizeof(entry)):]
		if Mark(b.u64(unsafe.Offsetof(entry.Step))) != m {
			continue
		}
		link := p.link(b.u64(unsafe.Offsetof(entry.ID)))
		_, err := p.Resolve(link)
		calls = append(calls, MarkedCall{link, b.address(unsafe.Offsetof(entry.To)), errors.Is(err, ErrReturned)})
	}
	return calls, nil
}
