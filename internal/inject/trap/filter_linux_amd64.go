package trap

import (
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"unsafe"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
	"lull.example/lull/internal/token/abi"
)

// A filter stands for a breakpoint's Owner, Trace and G.
type filter struct {
	test *cond.Expr // may be nil
	// inWorker, if not nil, makes a test that also lets by a goroutine that runs no handler, if a context is of the Owner's request.
	inWorker func(context *cond.Expr) *cond.Expr
	// verdicts are forms of the value of a pass that is a hit. The later ones are smaller, and prove less.
	verdicts []*cond.Expr
}

func (b Breakpoint) filter(exe io.ReaderAt) (f filter, _ error) {
	var marks Marks
	if b.Whole {
		marks = Met
	}
	var isG, isOwn *cond.Expr
	if b.G != 0 {
		isG = cond.Equal(cond.Reg(cond.G), cond.Const(b.G))
	}
	if b.Owner == 0 && b.Trace.IsZero() {
		return filter{test: isG, verdicts: []*cond.Expr{marked(marks)}}, nil
	}
	program, woven, err := locateRecords(exe)
	if err != nil {
		return f, fmt.Errorf("cannot tell whose a request is: %w", err)
	}
	if b.Owner != 0 {
		tag := cond.Load(cond.Offset(cond.Reg(cond.G), int64(woven.TagOffset)), 4)
		isOwn = cond.Equal(tag, cond.Const(uint64(b.Owner)))
	}
	if !b.Trace.IsZero() {
		isOwn = both(isOwn, hasTrace(servedBy(woven, cond.Reg(cond.G)), b.Trace))
	}
	f.test = both(isG, isOwn)
	if b.Owner != 0 && b.Trace.IsZero() {
		f.inWorker = func(context *cond.Expr) *cond.Expr {
			tagged := cond.Let(requestIn(context), func(request *cond.Expr) *cond.Expr { return hasTag(request, b.Owner) })
			hasOwn := cond.Try(tagged, cond.Const(0)) // what cannot be read is no request's context
			return both(isG, cond.Or(isOwn, cond.And(cond.Not(runsHandler(woven)), hasOwn)))
		}
	}
	searched := cond.If(mayBeDisputed(program, woven), marked(marks|Doubted), marked(marks|InHandler))
	for _, inHandler := range []*cond.Expr{searched, marked(marks | Doubted)} {
		f.verdicts = append(f.verdicts, cond.If(runsHandler(woven), inHandler, marked(marks)))
	}
	return f, nil
}

// compile returns the code for a place, with the first form of the filter that fits.
func (p *Process) compile(f filter, place Place, bias uint64) (code []byte, err error) {
	tests := []*cond.Expr{f.test}
	if f.inWorker != nil && place.Context != nil {
		tests = []*cond.Expr{f.inWorker(place.Context), f.test}
	}
	for _, verdict := range f.verdicts {
		for _, test := range tests {
			if code, err = cond.Compile(onlyIf(both(test, place.Condition), verdict), bias, p.pluginBiases()...); !errors.Is(err, cond.ErrTooComplex) {
				return code, err
			}
		}
	}
	return code, err
}

func marked(marks Marks) *cond.Expr { return cond.Const(uint64(marks)<<marksAt | 1) }

// onlyIf is a verdict if a test, which may be nil, is true.
func onlyIf(test, verdict *cond.Expr) *cond.Expr {
	if test == nil {
		return verdict
	}
	return cond.If(test, verdict, cond.Const(0))
}

// runsHandler tests whether the goroutine runs the handler of the request that it serves.
func runsHandler(woven token.Binary) *cond.Expr {
	g := cond.Reg(cond.G)
	return cond.Or(isHandler(woven, g), stateOf(woven, g, unsafe.Offsetof(abi.LullG{}.Acting), 1))
}

// stateOf loads a field of a goroutine's abi.LullG.
func stateOf(woven token.Binary, g *cond.Expr, offset uintptr, size int) *cond.Expr {
	return cond.Load(cond.Offset(g, int64(woven.TagOffset)-int64(unsafe.Offsetof(abi.LullG{}.Tag))+int64(offset)), size)
}

func servedBy(woven token.Binary, g *cond.Expr) *cond.Expr {
	return stateOf(woven, g, unsafe.Offsetof(abi.LullG{}.Serving), 8)
}

// isHandler tests whether a server has called a handler on a goroutine.
func isHandler(woven token.Binary, g *cond.Expr) *cond.Expr {
	record := stateOf(woven, g, unsafe.Offsetof(abi.LullG{}.Record), 8)
	return cond.And(record, cond.Load(cond.Offset(record, int64(unsafe.Offsetof(abi.LullRecord{}.Handler))), 1))
}

// hasTag tests a *abi.LullInbound, which may be nil.
func hasTag(request *cond.Expr, tag token.Tag) *cond.Expr {
	const at = unsafe.Offsetof(abi.LullInbound{}.Token) + unsafe.Offsetof(abi.LullToken{}.Tag)
	return cond.And(request, cond.Equal(cond.Load(cond.Offset(request, int64(at)), 4), cond.Const(uint64(tag))))
}

// hasTrace tests a *abi.LullInbound, which may be nil.
func hasTrace(request *cond.Expr, id token.TraceID) *cond.Expr {
	return cond.Let(request, func(request *cond.Expr) *cond.Expr {
		var in abi.LullTracedInbound
		word := func(offset uintptr) *cond.Expr { return cond.Load(cond.Offset(request, int64(offset)), 8) }
		traced := cond.And(request, cond.BitAnd(word(unsafe.Offsetof(in.Request.ID)), cond.Const(abi.LullTraced)))
		at := unsafe.Offsetof(in.Trace)
		return cond.And(traced, cond.And(cond.Equal(word(at), cond.Const(id[0])), cond.Equal(word(at+8), cond.Const(id[1]))))
	})
}

func locateRecords(exe io.ReaderAt) (*elf.File, token.Binary, error) {
	f, err := elf.NewFile(exe)
	if err != nil {
		return nil, token.Binary{}, fmt.Errorf("read the program: %w", err)
	}
	woven, err := token.Locate(f)
	return f, woven, err
}

// locateHolds tells the stub how to hold a reply, and reports whether it can.
func (p *Process) locateHolds(exe io.ReaderAt) bool {
	if p.header.gHold != 0 {
		return true
	}
	_, woven, err := locateRecords(exe)
	if err != nil {
		return false
	}
	var state abi.LullG
	start := woven.TagOffset - uint64(unsafe.Offsetof(state.Tag))
	p.header.gServing = start + uint64(unsafe.Offsetof(state.Serving))
	p.header.gHold = start + uint64(unsafe.Offsetof(state.Hold))
	return true
}

// both is x && y, where nil is true.
func both(x, y *cond.Expr) *cond.Expr {
	switch {
	case x == nil:
		return y
	case y == nil:
		return x
	}
	return cond.And(x, y)
}
