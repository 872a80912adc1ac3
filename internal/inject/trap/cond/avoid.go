package cond

import "slices"

// A Span is some memory. Its Addr must not fail, nor use a name from outside it.
type Span struct {
	Addr *Expr
	Size uint64
	// FitsOne allows a Load of exactly these bytes.
	FitsOne bool
}

// Avoid is e, but fails rather than read from some spans. It may also do so between two that have the same base.
// It returns e itself if no read can be from them. It does not see what the hasher of a Hash reads.
// What is private can be reached from no base but its own.
func Avoid(e *Expr, spans, private []Span) *Expr {
	a := avoider{areas: areasOf(spans), private: areasOf(private), done: map[*Expr]*Expr{}, free: e.names + 1}
	checked := a.guarded(e)
	const short = MaxBytes / 8
	if checked == e || e.notes || sizeOf(checked) <= short {
		return checked
	}
	if looped := a.inRounds(e); sizeOf(looped) < sizeOf(checked) {
		return looped
	}
	return checked
}

// sizeOf is past MaxBytes if e cannot be compiled.
func sizeOf(e *Expr) int {
	code, err := Compile(e, 0)
	if err != nil {
		return MaxBytes + 1
	}
	return len(code)
}

func areasOf(spans []Span) (areas []area) {
	for _, s := range spans {
		base, start := split(s.Addr)
		areas = append(areas, area{base, start, start + int64(s.Size), s.FitsOne})
	}
	return areas
}

// An area is a Span, as offsets from a base.
type area struct {
	base       *Expr
	start, end int64
	fitsOne    bool
}

// isInFrame reports false for a span that only begins at the frame, and takes in all the memory on one side of it.
func (a area) isInFrame() bool {
	const maxFrame = 1 << 30
	return isSame(a.base, Reg(SP)) && a.end-a.start < maxFrame
}

type avoider struct {
	areas, private []area
	done           map[*Expr]*Expr
	free           uint64 // the first name that hides none
	round          *round // if not nil, reads are checked against it alone
}

// split takes the constants off a sum. The globals of one module have the same base.
func split(addr *Expr) (base *Expr, offset int64) {
	for ; addr.op == OpAdd && addr.in[1].op == OpConst; addr = addr.in[0] {
		offset += int64(addr.in[1].arg)
	}
	if addr.op == OpGlobal {
		inModule := addr.arg % PluginStride
		return Global(addr.arg - inModule), offset + int64(inModule)
	}
	return addr, offset
}

func isSame(x, y *Expr) bool {
	return x == y || x.op == y.op && x.arg == y.arg && (x.op == OpReg || x.op == OpGlobal)
}

func (a *avoider) guarded(e *Expr) *Expr {
	if len(e.in) == 0 {
		return e
	}
	if a.done[e] != nil {
		return a.done[e]
	}
	if e.op == OpTry && a.round != nil { // it would hide one round's failure from the next
		return a.guarded(e.in[0])
	}
	in := make([]*Expr, len(e.in))
	for i := range in {
		in[i] = a.guarded(e.in[i])
	}
	result := e
	if !slices.Equal(in, e.in) {
		result = node(e.op, e.arg, in...)
	}
	switch e.op {
	case OpLoad:
		if !e.isInternal {
			result = a.load(result)
		}
	case OpCompare, OpContains, OpNoteBytes:
		result = a.named(in, func(in []*Expr) *Expr {
			read := node(e.op, e.arg, in...)
			for text := range slices.Chunk(in, 2) {
				if text[0].op != OpText {
					read = a.checked(read, a.areas, text[0], text[1])
				}
			}
			return read
		})
	}
	a.done[e] = result
	return result
}

// load tests at a pass only what cannot be told beforehand.
func (a *avoider) load(e *Expr) *Expr {
	addr, size := e.in[0], int64(e.arg)
	base, at := split(addr)
	var unknown []area
	for _, area := range a.areas {
		if base.op == OpGlobal && area.isInFrame() {
			continue
		}
		if !isSame(area.base, base) {
			unknown = append(unknown, area)
		} else if area.start < at+size && at < area.end && (!area.fitsOne || at != area.start || at+size != area.end) {
			return Fail(BadAddress)
		}
	}
	if unknown == nil || slices.ContainsFunc(a.private, func(p area) bool { return isSame(p.base, base) && p.start <= at && at+size <= p.end }) {
		return e
	}
	return a.named([]*Expr{addr}, func(in []*Expr) *Expr {
		return a.checked(Load(in[0], int(size)), unknown, in[0], Const(uint64(size)))
	})
}

// checked is a read, which fails if its bytes are in some areas.
func (a *avoider) checked(read *Expr, areas []area, addr, size *Expr) *Expr {
	mayFit := func(a area) bool { return read.op == OpLoad && a.fitsOne && uint64(a.end-a.start) == read.arg }
	if r := a.round; r != nil {
		meets := Less(Sub(r.last, addr), Add(r.reach, size), false)
		if slices.ContainsFunc(a.areas, mayFit) {
			meets = And(meets, Or(Sub(r.fit, size), Sub(Sub(r.last, addr), r.reach)))
		}
		return If(meets, Fail(BadAddress), read)
	}
	for _, area := range hulls(areas) {
		meets := area.meets(addr, size)
		if mayFit(area) {
			meets = And(meets, Not(Equal(addr, Offset(area.base, area.start))))
		}
		read = If(meets, Fail(BadAddress), read)
	}
	return read
}

// named is Let for several values, which may use any name of the whole expression.
func (a *avoider) named(values []*Expr, body func(names []*Expr) *Expr) *Expr {
	names := slices.Clone(values)
	for i, x := range values {
		if len(x.in) > 0 {
			names[i] = node(OpName, a.free+uint64(i))
		}
	}
	e := body(names)
	for i, x := range slices.Backward(values) {
		if names[i] != x {
			e = node(OpLet, names[i].arg, x, e)
		}
	}
	return e
}

// hulls joins areas that touch, or all of each base if that leaves too many for the code to be short.
func hulls(areas []area) []area {
	const maxApart = 8
	if joined := join(areas, func(a, b area) bool { return a.start <= b.end && b.start <= a.end }); len(joined) <= maxApart {
		return joined
	}
	return join(areas, func(area, area) bool { return true })
}

func join(areas []area, isNear func(a, b area) bool) (joined []area) {
	for _, next := range areas {
		i := slices.IndexFunc(joined, func(a area) bool { return isSame(a.base, next.base) && !a.fitsOne && !next.fitsOne && isNear(a, next) })
		if i < 0 {
			joined = append(joined, next)
		} else {
			joined[i].start, joined[i].end = min(joined[i].start, next.start), max(joined[i].end, next.end)
		}
	}
	return joined
}

// meets says whether the area has any of size bytes at an address: whether it ends after their start, and not too long after.
func (a area) meets(addr, size *Expr) *Expr {
	reach := Offset(size, a.end-a.start-1)
	if size.op == OpConst {
		reach = Const(size.arg + uint64(a.end-a.start-1))
	}
	return Less(Sub(Offset(a.base, a.end-1), addr), reach, false)
}
