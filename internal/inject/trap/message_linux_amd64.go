package trap

import (
	"io"
	"unsafe"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
	"lull.example/lull/internal/token/abi"
)

// A noter adds to the test of a pass the code that notes a logpoint's message.
type noter struct {
	woven   token.Binary
	isWoven bool
	selects bool // the breakpoint is only for some requests
	format  uint32
	place   Place
}

// noterFor returns nil if every hit of a place must park.
func (p *Process) noterFor(b Breakpoint, place Place, woven func() (token.Binary, error)) *noter {
	if place.Message == nil || b.Mode != Capture || !b.Whole || p.notesWord().Load() == 0 || p.makeNoteRing() != nil {
		return nil
	}
	format, err := p.keepFormat(place.Message.Format)
	if err != nil {
		return nil
	}
	records, err := woven()
	return &noter{woven: records, isWoven: err == nil, selects: b.Owner != 0 || !b.Trace.IsZero() || b.Pick != 0, format: format, place: place}
}

func wovenIn(exe io.ReaderAt) (token.Binary, error) {
	_, woven, err := locateRecords(exe)
	return woven, err
}

// around returns a test that also makes the note of a pass that is a hit. A nil noter makes none.
func (n *noter) around(test *cond.Expr) *cond.Expr {
	if n == nil {
		return test
	}
	return cond.Let(test, func(verdict *cond.Expr) *cond.Expr {
		mayNote := verdict
		if has := func(marks Marks) *cond.Expr { return cond.BitAnd(verdict, cond.Const(uint64(marks)<<marksAt)) }; n.selects {
			mayNote = has(InHandler | InContext) // for any other pass, only a copy can show whose it is
		}
		return cond.If(mayNote, cond.BitOr(verdict, cond.Try(n.note(), cond.Const(0))), verdict)
	})
}

// note has the value verdictNoted or verdictSpareNote.
func (n *noter) note() *cond.Expr {
	const unknown = 1
	untraced := cond.NoteWord(cond.Const(uint64(n.format)))
	verdict := func(lacks *cond.Expr) *cond.Expr {
		return cond.If(lacks, cond.Const(verdictSpareNote), cond.Const(verdictNoted))
	}
	if !n.isWoven {
		return verdict(cond.InOrder(untraced, n.place.Message.Code))
	}
	var in abi.LullTracedInbound
	hasTraces := wordAt(cond.Global(n.woven.Core), int64(unsafe.Offsetof(abi.LullCore{}.Traces)))
	return cond.Let(cond.If(hasTraces, cond.Try(n.request(), cond.Const(unknown)), cond.Const(0)), func(request *cond.Expr) *cond.Expr {
		word := func(offset uintptr) *cond.Expr { return wordAt(request, int64(offset)) }
		isTraced := cond.And(cond.Less(cond.Const(unknown), request, false), cond.BitAnd(word(unsafe.Offsetof(in.Request.ID)), cond.Const(abi.LullTraced)))
		traced := cond.InOrder(cond.NoteWord(cond.Const(uint64(n.format)|hasTraceBit)),
			cond.NoteWord(word(unsafe.Offsetof(in.Trace))), cond.NoteWord(word(unsafe.Offsetof(in.Trace)+wordBytes)))
		return verdict(cond.InOrder(cond.If(isTraced, traced, untraced), n.place.Message.Code, cond.Equal(request, cond.Const(unknown))))
	})
}

// request is the *abi.LullInbound that a pass is proven to work for. It fails if only a copy of the thread could tell.
func (n *noter) request() *cond.Expr {
	unknown := cond.Fail(cond.NoOwner)
	inHandler, inWorker := servedBy(n.woven, cond.Reg(cond.G)), unknown
	for _, context := range []*cond.Expr{n.place.Context, n.place.JobContext} {
		if context != nil {
			inHandler = cond.If(cond.Try(isAnothers(n.woven, context), cond.Const(0)), unknown, inHandler)
		}
	}
	if n.place.Context != nil {
		inWorker = cond.Let(requestIn(n.place.Context), func(request *cond.Expr) *cond.Expr { return cond.If(request, request, unknown) })
	}
	return cond.If(runsHandler(n.woven), inHandler, inWorker)
}
