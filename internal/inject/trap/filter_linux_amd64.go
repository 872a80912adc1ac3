package trap

import (
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"slices"
	"unsafe"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
	"lull.example/lull/internal/token/abi"
)

// A filter stands for a breakpoint's Owner, Trace, Pick and G.
type filter struct {
	isG   *cond.Expr // may be nil
	isOwn *cond.Expr // tests the request that started the goroutine; nil if the breakpoint is for every request
	// marks, runsHandler and isWanted go with isOwn. IsWanted tests a *abi.LullInbound, which may be nil.
	marks       Marks
	runsHandler *cond.Expr
	isWanted    func(request *cond.Expr) *cond.Expr
	// isAnothers tests the data word of a context. A pass in such a job has marks, and is Doubted.
	isAnothers func(context *cond.Expr) *cond.Expr
	// requestsAt returns forms of the request that a place's Context is of. The later ones are smaller, and find fewer.
	requestsAt func(Place) []*cond.Expr
	// verdicts are forms of the value of a pass that is a hit. The later ones are smaller, and prove less.
	verdicts []*cond.Expr
}

func (b Breakpoint) filter(exe io.ReaderAt) (f filter, _ error) {
	var marks Marks
	if b.Whole {
		marks = Met
	}
	if b.G != 0 {
		f.isG = cond.Equal(cond.Reg(cond.G), cond.Const(b.G))
	}
	if b.Owner == 0 && b.Trace.IsZero() && b.Pick == 0 {
		f.marks, f.verdicts = marks|InOthersJob, []*cond.Expr{marked(marks)}
		if b.Mode == Record || !slices.ContainsFunc(b.Places, func(place Place) bool { return place.JobContext != nil }) {
			return f, nil
		}
		if _, woven, err := locateRecords(exe); err == nil { // a plain build has no requests
			f.isAnothers = func(context *cond.Expr) *cond.Expr { return cond.And(runsHandler(woven), isAnothers(woven, context)) }
			f.verdicts = append(f.verdicts, marked(marks)) // for a condition that leaves no room to test the job
		}
		return f, nil
	}
	program, woven, err := locateRecords(exe)
	if err != nil {
		return f, fmt.Errorf("cannot tell whose a request is: %w", err)
	}
	if b.Owner != 0 {
		tag := cond.Load(cond.Offset(cond.Reg(cond.G), int64(woven.TagOffset)), 4)
		f.isOwn = cond.Equal(tag, cond.Const(uint64(b.Owner)))
	}
	if !b.Trace.IsZero() {
		f.isOwn = both(f.isOwn, hasTrace(servedBy(woven, cond.Reg(cond.G)), b.Trace))
	}
	if b.Pick != 0 {
		f.isOwn = both(f.isOwn, hasPick(servedBy(woven, cond.Reg(cond.G)), b.Pick))
	}
	f.marks, f.runsHandler = marks, runsHandler(woven)
	f.isWanted = func(request *cond.Expr) (test *cond.Expr) {
		if b.Owner != 0 {
			test = hasTag(request, b.Owner)
		}
		if !b.Trace.IsZero() {
			test = both(test, hasTrace(request, b.Trace))
		}
		if b.Pick != 0 {
			test = both(test, hasPick(request, b.Pick))
		}
		return test
	}
	f.isAnothers = func(context *cond.Expr) *cond.Expr { return isAnothers(woven, context) }
	f.requestsAt = func(place Place) []*cond.Expr { return requestsAt(program, place) }
	searched := cond.If(mayBeDisputed(program, woven), marked(marks|Doubted), marked(marks|InHandler))
	for _, inHandler := range []*cond.Expr{searched, marked(marks | Doubted)} {
		f.verdicts = append(f.verdicts, cond.If(runsHandler(woven), inHandler, marked(marks)))
	}
	return f, nil
}

// compile returns the code for a place, with the first form of the filter that fits.
func (p *Process) compile(f filter, place Place, notes *noter, bias uint64) (code []byte, err error) {
	requests := []*cond.Expr{nil}
	if f.isOwn != nil && place.Context != nil {
		requests = append(f.requestsAt(place), nil)
	}
	for i, verdict := range f.verdicts {
		if i == 0 && f.isAnothers != nil && place.JobContext != nil {
			verdict = cond.If(cond.Try(f.isAnothers(place.JobContext), cond.Const(0)), marked(f.marks|Doubted), verdict)
		}
		for _, request := range requests {
			code, err = cond.Compile(notes.around(f.around(place, request, verdict)), bias, p.pluginBiases()...)
			if errors.Is(err, cond.ErrTooComplex) && notes != nil {
				code, err = cond.Compile(f.around(place, request, verdict), bias, p.pluginBiases()...)
			}
			if errors.Is(err, cond.ErrTooComplex) && place.MayBeFreed != nil { // to doubt every pass takes no room
				place.MayBeFreed = cond.Const(1)
				code, err = cond.Compile(f.around(place, request, verdict), bias, p.pluginBiases()...)
			}
			if !errors.Is(err, cond.ErrTooComplex) {
				return code, err
			}
		}
	}
	return code, err
}

// around returns the whole test of a pass. The request is that of the line's context, and may be nil.
//
// A goroutine that runs no handler may be a pool's worker, with any request's job. The line's context says whose that is.
// If it does not, a pass that meets the condition fails with cond.NoOwner, so that it is counted and not missed in silence.
func (f filter) around(place Place, request, verdict *cond.Expr) *cond.Expr {
	condition, label := place.Condition, func(verdict *cond.Expr) *cond.Expr { return verdict }
	if place.MayBeFreed != nil {
		if condition != nil {
			condition = cond.Or(condition, cond.And(place.MayBeFreed, cond.Fail(cond.MayBeFreed)))
		}
		label = func(verdict *cond.Expr) *cond.Expr {
			return cond.BitOr(verdict, cond.If(place.MayBeFreed, marked(Unsure), cond.Const(0)))
		}
	}
	if f.isOwn == nil {
		return onlyIf(both(f.isG, condition), label(verdict))
	}
	if request == nil {
		mayBeWanted := cond.Or(f.isOwn, cond.Not(f.runsHandler))
		return onlyIf(both(f.isG, both(mayBeWanted, condition)), label(cond.If(f.isOwn, verdict, cond.Fail(cond.NoOwner))))
	}
	const anothers, own, inContext, unknown = 0, 1, 2, 3 // whose the pass is
	inWorker := cond.Let(request, func(request *cond.Expr) *cond.Expr {
		return cond.If(request, cond.If(f.isWanted(request), cond.Const(inContext), cond.Const(anothers)), cond.Const(unknown))
	})
	whose := cond.If(f.isOwn, cond.Const(own), cond.If(f.runsHandler, cond.Const(anothers), cond.Try(inWorker, cond.Const(unknown))))
	return onlyIf(f.isG, cond.Let(whose, func(whose *cond.Expr) *cond.Expr {
		byContext := cond.Require(cond.Equal(whose, cond.Const(inContext)), cond.NoOwner, marked(f.marks|InContext))
		return onlyIf(both(whose, condition), label(cond.If(cond.Equal(whose, cond.Const(own)), verdict, byContext)))
	}))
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

// hasPick tests a *abi.LullInbound, which may be nil. It fails if the request had too many picks to tell.
func hasPick(request *cond.Expr, pick token.Pick) *cond.Expr {
	return cond.Let(request, func(request *cond.Expr) *cond.Expr {
		var in abi.LullTracedInbound
		const at, size = int64(unsafe.Offsetof(in.Picks)), int(unsafe.Sizeof(pick))
		isPicked := cond.And(request, cond.BitAnd(wordAt(request, int64(unsafe.Offsetof(in.Request.ID))), cond.Const(abi.LullPicked)))
		isListed := cond.Find(cond.Const(abi.LullMaxPicks), func(i *cond.Expr) *cond.Expr {
			number := cond.Load(cond.Offset(cond.Add(request, cond.Mul(i, cond.Const(uint64(size)))), at), size)
			return cond.Equal(number, cond.Const(uint64(pick)))
		})
		hasMore := cond.Load(cond.Offset(request, at+int64(unsafe.Offsetof(in.Picks.More))), 1)
		return cond.And(isPicked, cond.Or(isListed, cond.And(hasMore, cond.Fail(cond.NoOwner))))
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
