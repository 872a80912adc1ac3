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

// filter returns the condition that stands for b's Owner, Trace and G, or nil, and the value of a pass that is a hit.
// That may come in several forms, of which the later ones are smaller and prove less.
func (b Breakpoint) filter(exe io.ReaderAt) (filter *cond.Expr, verdicts []*cond.Expr, _ error) {
	var marks Marks
	if b.Whole {
		marks = Met
	}
	if b.G != 0 {
		filter = cond.Equal(cond.Reg(cond.G), cond.Const(b.G))
	}
	if b.Owner == 0 && b.Trace.IsZero() {
		return filter, []*cond.Expr{marked(marks)}, nil
	}
	program, woven, err := locateRecords(exe)
	if err != nil {
		return nil, nil, fmt.Errorf("cannot tell whose a request is: %w", err)
	}
	if b.Owner != 0 {
		tag := cond.Load(cond.Offset(cond.Reg(cond.G), int64(woven.TagOffset)), 4)
		filter = both(filter, cond.Equal(tag, cond.Const(uint64(b.Owner))))
	}
	if !b.Trace.IsZero() {
		filter = both(filter, hasTrace(servedBy(woven, cond.Reg(cond.G)), b.Trace))
	}
	searched := cond.If(mayBeDisputed(program, woven), marked(marks|Doubted), marked(marks|InHandler))
	for _, inHandler := range []*cond.Expr{searched, marked(marks | Doubted)} {
		verdicts = append(verdicts, cond.If(runsHandler(woven), inHandler, marked(marks)))
	}
	return filter, verdicts, nil
}

// compile returns the code of a test with the first verdict that fits.
func (p *Process) compile(test *cond.Expr, verdicts []*cond.Expr, bias uint64) (code []byte, err error) {
	for _, verdict := range verdicts {
		if code, err = cond.Compile(onlyIf(test, verdict), bias, p.pluginBiases()...); !errors.Is(err, cond.ErrTooComplex) {
			break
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
