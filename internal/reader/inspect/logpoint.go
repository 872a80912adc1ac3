package inspect

import (
	"errors"
	"fmt"
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/logformat"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/values"
)

// messageLimits are those of each value in a logpoint's message.
var messageLimits = values.Limits{Width: values.MessageWidth, Text: values.ShortText, Nest: 2}

// Log returns a logpoint's message at a parked hit. An expression that fails is
// shown as its error.
func (p *Process) Log(hit trap.Hit, message string) (logged logformat.Message, _ error) {
	parts, err := expr.ParseMessage(message)
	if err != nil {
		return logged, err
	}
	st, err := p.stillAtHit(hit)
	if err != nil {
		return logged, err
	}
	err = st.read(st.top, func() error {
		s := st.scope(st.top)
		for _, part := range parts {
			if logged.AddText(part.Text); part.Source == "" {
				continue
			}
			v, err := s.show(part.Source, messageLimits)
			if err != nil {
				p.noteLack(err)
				v.Value = values.Unavailable(err)
			}
			logged.AddValue(part.Source, v.Value, v.Inferred)
		}
		return nil
	})
	return logged, err
}

// compileMessage returns what lets the stub read a message, so that its text is as Log would have it. The scope has no process.
func (s *scope) compileMessage(parts []expr.Part) (_ *trap.Message, err error) {
	defer recoverInto(&err) // the slow path is still there
	id, err := s.typed().InStub("runtime.curg.goid", func(v expr.StubValue) *cond.Expr { return cond.NoteWord(v.Bits()) })
	if err != nil {
		return nil, err
	}
	var format logformat.Format
	steps := []*cond.Expr{id.Code}
	for _, part := range parts {
		compiled := logformat.Part{Text: part.Text, Source: part.Source}
		if part.Source != "" {
			code, err := s.compileValue(&compiled)
			if errors.Is(err, expr.ErrNotInStub) {
				err = errors.New("only a reader can work it out")
			}
			if err != nil {
				return nil, fmt.Errorf("{%s}: %w", part.Source, err)
			}
			steps = append(steps, code)
		}
		format.Parts = append(format.Parts, compiled)
	}
	code := cond.InOrder(steps...)
	if bytecode, err := cond.Compile(code, 0); err != nil || len(bytecode) > cond.MaxBytesWithNotes/2 || !code.IsEvaluable() {
		return nil, errors.New("it has too many values")
	}
	return &trap.Message{Code: code, Format: format.Encode()}, nil
}

var (
	errMayBeFreed = errors.New("its function is done with it, so its memory may have been freed")
	errNotCopied  = errors.New("it needs a copy of its thread, and hits came too fast for that")
)

// compileValue returns the code for a part's expression, and fills in the rest of the part. The code's value is 1 if only a reader could tell the value.
func (s *scope) compileValue(part *logformat.Part) (*cond.Expr, error) {
	var errValue error
	source := strings.TrimSpace(part.Source)
	compiled, err := s.typed().InStub(source, func(v expr.StubValue) *cond.Expr {
		var noted values.Noted
		noted, errValue = values.Note(v, messageLimits.Nest)
		if basic, isBasic := v.Type.Underlying().(*types.Basic); !isBasic || basic.Info()&types.IsString == 0 {
			part.Width = messageLimits.Width
		}
		part.Value = noted.Pieces
		return cond.InOrder(cond.NoteByte(cond.Const(0)), noted.Code)
	})
	if err != nil {
		return nil, err
	}
	if errValue != nil {
		return nil, errValue
	}
	if compiled.Inferred && s.loopParent != "" { // the frames around the loop's body may know better
		return nil, expr.ErrNotInStub
	}
	code, fail := compiled.Code, func(why error) *cond.Expr {
		part.Failures = append(part.Failures, values.Unavailable(why))
		return cond.NoteByte(cond.Const(uint64(len(part.Failures))))
	}
	leftOut := cond.InOrder(fail(errNotCopied), cond.Const(1))
	failure := leftOut
	for _, pointer := range slices.Backward(compiled.NilPointers) {
		failure = cond.If(pointer.IsNil, fail(pointer.Err), failure)
	}
	code, part.Inferred = cond.TryNoting(code, failure), compiled.Inferred
	if mayBeFreed := s.mayBeFreedCode(source); mayBeFreed == alwaysMayBeFreed {
		return nil, errMayBeFreed
	} else if mayBeFreed != nil {
		code = cond.If(mayBeFreed, leftOut, code)
	}
	return code, nil
}
