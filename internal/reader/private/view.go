package private

import (
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/target"
)

// Hit is the one at which the running goroutine of any copy is parked.
var Hit = trap.Hit{Seq: 1}

// A view is a copy as a target.Process, so that everything which reads a snapshot can read that too. It is also an inspect.Witness. It is for one goroutine.
type view struct {
	target.Process
	source interp.Memory
	copy   *interp.Copy
	thread target.Thread
	basis  api.Basis

	// These are of the value that is being read.
	strings          []target.Range
	isAway           bool
	untouched, fresh bool // some of it is as the snapshot has it; the copy has written some of it
}

func (r *runner) thread() target.Thread {
	thread := target.Thread{Hit: Hit, Registers: r.copy.Registers(), Depth: r.depth, Line: r.line}
	thread.Hit.PC = thread.Registers.PC
	return thread
}

func (r *runner) target() *view {
	basis, _ := r.shownBasis()
	return &view{Process: r.snapshot.Target(), source: r.parts.Memory, copy: r.copy, thread: r.thread(), basis: basis}
}

// view returns the process as it is at the position.
func (r *runner) view() *inspect.Process { return r.snapshot.Through(r.target()) }

func (v *view) ReadAt(buf []byte, at int64) (int, error) {
	addr, size := uint64(at), uint64(len(buf))
	if err := v.copy.ReadOver(v.source, buf, addr); err != nil {
		return 0, err
	}
	if v.basis == api.Happened && !v.isAway && !slices.ContainsFunc(v.strings, func(s target.Range) bool { return s.Addr <= addr && addr+size <= s.Addr+s.Size }) {
		all, written := v.copy.Touched(addr, size)
		v.untouched, v.fresh = v.untouched || !all, v.fresh || written
	}
	return len(buf), nil
}

func (v *view) Prefetch(ranges []target.Range) {
	v.Process.Prefetch(slices.DeleteFunc(ranges, func(r target.Range) bool { return interp.IsMadeUp(r.Addr) }))
}

func (v *view) Thread(trap.Hit) (target.Thread, error) { return v.thread, nil }

// Parked has the threads of other requests too, which are still where the snapshot found them.
func (v *view) Parked() []target.Thread {
	hasRun := func(t target.Thread) bool { return slices.Contains(v.copy.Goroutines(), t.Registers.G()) }
	return slices.Insert(slices.DeleteFunc(slices.Clone(v.Process.Parked()), hasRun), 0, v.thread)
}

func (v *view) Begin(g uint64) {
	// The registers of another goroutine are the snapshot's, and no read shows that they were used.
	v.strings, v.untouched, v.fresh = v.strings[:0], g != 0 && g != v.thread.Registers.G() && v.isAtBreakpoint(g), false
}

func (v *view) isAtBreakpoint(g uint64) bool {
	frozen, _ := v.Frozen() // with none, it has no registers
	return slices.ContainsFunc(v.Process.Parked(), func(t target.Thread) bool { return t.Registers.G() == g }) ||
		slices.ContainsFunc(frozen, func(t target.Frozen) bool { return t.Registers.G() == g })
}

func (v *view) Vouch(addr, size uint64) {
	const recent = 4 // each is read just after it is vouched for
	v.strings = append(v.strings[max(len(v.strings)-recent, 0):], target.Range{Addr: addr, Size: size})
}

func (v *view) LookAway() func() {
	before := v.isAway
	v.isAway = true
	return func() { v.isAway = before }
}

// Basis is that of the position, but where that happened. There it holds only for what the goroutine has used itself,
// since in a program with no data race nothing else can have changed that. A value that is of two moments is a prediction.
func (v *view) Basis(value api.Variable) api.Basis {
	switch {
	case value.Unavailable:
		return ""
	case v.basis != api.Happened:
		return v.basis
	case v.untouched && v.fresh, showsMadeUpAddress(value), asksForAddress().MatchString(value.Name):
		return api.Predicted
	case v.untouched:
		return api.Earlier
	}
	return api.Happened
}

// asksForAddress matches an expression that may work out a number from an address.
var asksForAddress = lazy.Regexp(`\b(uintptr|unsafe|reflect)\b`)

func showsMadeUpAddress(v api.Variable) bool {
	return hasMadeUpAddress(v.Value) || slices.ContainsFunc(v.Children, showsMadeUpAddress) || v.Raw != nil && rawShowsMadeUpAddress(*v.Raw)
}

// rawShowsMadeUpAddress counts a pointer that was not followed, for which clients print the address.
func rawShowsMadeUpAddress(v api.RawValue) bool {
	return hasMadeUpAddress(string(v.Text)) || v.Unread && interp.IsMadeUp(v.Addr) || slices.ContainsFunc(v.Parts, rawShowsMadeUpAddress)
}

func hasMadeUpAddress(text string) bool {
	return slices.ContainsFunc(interp.MadeUpPrefixes, func(prefix string) bool { return strings.Contains(text, prefix) })
}

// AsEarlier returns a process of a snapshot as it is seen from a position in another. All of its values are api.Earlier.
func AsEarlier(p *inspect.Process) *inspect.Process { return p.Through(earlier{p.Target()}) }

type earlier struct{ target.Process }

func (earlier) Begin(uint64)      {}
func (earlier) Vouch(_, _ uint64) {}
func (earlier) LookAway() func()  { return func() {} }

func (earlier) Basis(value api.Variable) api.Basis {
	if value.Unavailable {
		return ""
	}
	return api.Earlier
}
