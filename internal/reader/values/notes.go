package values

import (
	"cmp"
	"fmt"
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/logformat"
	"lull.example/lull/internal/reader/expr"
)

// This file is line.go for a value that the trap stub reads. It decides beforehand all that the value's type decides, and leaves the
// rest to the stub's code and a logformat.Format. The code fails on what it was not made for, and the pass is then read from a copy.

// A Noted value has code that notes what its pieces take. The code's own value is zero.
type Noted struct {
	Code   *cond.Expr
	Pieces []logformat.Piece
}

// Note compiles the line of a value. It fails if the stub could not read a value of that type.
func Note(v expr.StubValue, nest int) (Noted, error) {
	var n noting
	noted := n.value(v, nest, true)
	return Noted{noted.code(), noted.Pieces}, n.err
}

type noting struct{ err error }

func (n *noting) refuse(v expr.StubValue) Noted {
	n.err = cmp.Or(n.err, fmt.Errorf("only a reader can show a %s", v.ShortName(v.Type)))
	return text("")
}

func text(s string) Noted { return Noted{Pieces: []logformat.Piece{{Text: s}}} }

func taking(piece logformat.Piece, words ...*cond.Expr) Noted {
	for i := range words {
		words[i] = cond.NoteWord(words[i])
	}
	return Noted{cond.InOrder(words...), []logformat.Piece{piece}}
}

// code takes a part with none, too.
func (n Noted) code() *cond.Expr { return cmp.Or(n.Code, cond.Const(0)) }

func join(parts ...Noted) (all Noted) {
	var steps []*cond.Expr
	for _, part := range parts {
		if part.Code != nil {
			steps = append(steps, part.Code)
		}
		for _, piece := range part.Pieces {
			if last := len(all.Pieces) - 1; last >= 0 && piece.Kind == logformat.Text && all.Pieces[last].Kind == logformat.Text {
				all.Pieces[last].Text += piece.Text
			} else {
				all.Pieces = append(all.Pieces, piece)
			}
		}
	}
	all.Code = cond.InOrder(steps...)
	return all
}

// An option is one case of a choice. A nil test is true.
type option struct {
	test *cond.Expr
	Noted
}

// choose writes the first option whose test is true. Its code fails if none is.
func choose(options ...option) Noted {
	choice, code := logformat.Piece{Kind: logformat.Choice, Cases: make([][]logformat.Piece, len(options))}, cond.Fail(cond.WrongType)
	for i, o := range slices.Backward(options) {
		choice.Cases[i] = o.Pieces
		if chosen := cond.InOrder(cond.NoteByte(cond.Const(uint64(i))), o.code()); o.test == nil {
			code = chosen
		} else {
			code = cond.If(o.test, chosen, code)
		}
	}
	return Noted{code, []logformat.Piece{choice}}
}

// let evaluates x once, for all of a body's code.
func let(x *cond.Expr, body func(x *cond.Expr) Noted) (noted Noted) {
	code := cond.Let(x, func(x *cond.Expr) *cond.Expr {
		noted = body(x)
		return noted.code()
	})
	noted.Code = code
	return noted
}

func label(v expr.StubValue, typed bool) Noted {
	if typed {
		return text(v.ShortName(v.Type) + " ")
	}
	return Noted{}
}

func (n *noting) value(v expr.StubValue, nest int, typed bool) Noted {
	name := definedName(v.Type)
	switch {
	case n.err != nil:
		return Noted{}
	case name == "time.Duration":
		return taking(logformat.Piece{Kind: logformat.Duration}, v.Bits())
	case name == "time.Time":
		return join(label(v, typed), noteTime(v))
	case name == "sync.Mutex":
		return join(label(v, typed), either(cond.BitAnd(v.Member("mu").Member("state").Bits(), cond.Const(1)), "locked", "unlocked"))
	case name == "sync/atomic.Bool":
		return join(label(v, typed), either(v.Member("v").Bits(), "true", "false"))
	case wrappers[name] != "" && name != "sync/atomic.Pointer" && nest >= 0:
		return join(label(v, typed), n.value(v.Member(wrappers[name]), nest, false))
	case spellings[name] != nil, wrappers[name] != "", containers[name] != nil, expr.IsShape(v.Type):
		return n.refuse(v)
	}
	switch typ := v.Type.Underlying().(type) {
	case *types.Basic:
		return n.basic(v, typ)
	case *types.Pointer:
		return n.pointer(v, typ, nest, typed)
	case *types.Interface:
		return n.dynamic(v, typ, nest, typed)
	case *types.Struct:
		return n.structure(v, typ, nest, typed)
	case *types.Array:
		return join(label(v, typed), n.array(v, typ, nest))
	case *types.Slice:
		return join(label(v, typed), n.slice(v, typ, nest, typed))
	}
	return n.refuse(v)
}

func either(test *cond.Expr, then, otherwise string) Noted {
	return choose(option{test, text(then)}, option{nil, text(otherwise)})
}

func (n *noting) basic(v expr.StubValue, typ *types.Basic) Noted {
	switch {
	case has(typ, types.IsString):
		return noteText(v, logformat.String, ShortText)
	case has(typ, types.IsBoolean):
		return either(v.Bits(), "true", "false")
	case typ.Kind() == types.Float32:
		return taking(logformat.Piece{Kind: logformat.Float32}, v.Bits())
	case has(typ, types.IsFloat):
		return taking(logformat.Piece{Kind: logformat.Float64}, v.Bits())
	case has(typ, types.IsUnsigned):
		return taking(logformat.Piece{Kind: logformat.Unsigned, Constants: v.Constants(v.Type)}, v.Bits())
	case has(typ, types.IsInteger):
		return taking(logformat.Piece{Kind: logformat.Signed, Constants: v.Constants(v.Type)}, v.Bits())
	}
	return n.refuse(v)
}

// withLength gives a body the length of a string or a slice. The code fails on one that makes no sense.
func withLength(v expr.StubValue, body func(length *cond.Expr) Noted) Noted {
	return let(v.Word(1), func(length *cond.Expr) Noted {
		noted := body(length)
		noted.Code = cond.Require(cond.Less(length, cond.Const(1<<48), false), cond.OutOfRange, noted.code())
		return noted
	})
}

// noteText fails if another thread assigns the text meanwhile, since one's length with the other's address would show unrelated bytes.
func noteText(v expr.StubValue, kind logformat.Kind, limit int) Noted {
	return withLength(v, func(length *cond.Expr) Noted {
		bytes := cond.Let(v.Word(0), func(data *cond.Expr) *cond.Expr {
			isSame := cond.And(cond.IsStill(v.Word(0), data), cond.IsStill(v.Word(1), length))
			return cond.InOrder(cond.NoteBytes(cond.String{Data: data, Len: cond.Min(length, uint64(limit))}), cond.Require(isSame, cond.BadAddress, cond.Const(0)))
		})
		return join(taking(logformat.Piece{Kind: kind, Limit: limit}, length), Noted{Code: bytes})
	})
}

// noteTime fails on a time that its zone's cache does not cover, since that takes a search.
func noteTime(v expr.StubValue) Noted {
	wall, ext, zone := v.Member("wall").Bits(), v.Member("ext").Bits(), v.Member("loc")
	since1885 := cond.Shr(cond.BitAnd(wall, cond.Const(logformat.HasMonotonic-1)), cond.Const(logformat.NanosecondBits))
	seconds := cond.If(cond.BitAnd(wall, cond.Const(logformat.HasMonotonic)), cond.Offset(since1885, -logformat.From1885), cond.Offset(ext, -logformat.From1))
	isCached := cond.Let(seconds, func(seconds *cond.Expr) *cond.Expr {
		return cond.And(cond.Not(cond.Less(seconds, zone.Member("cacheStart").Bits(), true)), cond.Less(seconds, zone.Member("cacheEnd").Bits(), true))
	})
	inZone := cond.Require(isCached, cond.OutOfRange, zone.Member("cacheZone").Member("offset").Bits())
	offset := cond.If(cond.And(zone.Word(0), zone.Member("zone").Word(0)), inZone, cond.Const(0))
	return taking(logformat.Piece{Kind: logformat.Time}, wall, ext, offset)
}

func (n *noting) pointer(v expr.StubValue, typ *types.Pointer, nest int, typed bool) Noted {
	if nest > 0 && (expr.IsCString(v.Type) || is[*types.Pointer](typ.Elem()) || types.IsInterface(typ.Elem())) {
		return n.refuse(v)
	}
	return let(v.Word(0), func(addr *cond.Expr) Noted {
		shown := join(text("("+v.ShortName(v.Type)+")("), taking(logformat.Piece{Kind: logformat.Address}, addr), text(")"))
		if nest > 0 {
			shown = join(text("*"), n.value(v.At(typ.Elem(), addr), nest, typed))
		}
		return choose(option{addr, shown}, option{nil, join(label(v, typed), text("nil"))})
	})
}

// plainErrors name the field that has all of an error's message, by the type that the error points to.
var plainErrors = [][2]string{{"errors.errorString", "s"}, {"fmt.wrapError", "msg"}, {"fmt.wrapErrors", "msg"}}

// dynamic knows the errors of errors.New, fmt.Errorf, contexts and gRPC, and the basic values that an any may hold.
func (n *noting) dynamic(v expr.StubValue, typ *types.Interface, nest int, typed bool) Noted {
	options := []option{{cond.Not(v.Word(0)), join(label(v, typed), text("nil"))}}
	add := func(held types.Type, show func(expr.StubValue) Noted) {
		if test, inner := v.IfHolds(held); test != nil && typed {
			options = append(options, option{test, join(text(v.ShortName(v.Type)+"("+v.ShortName(held)+") "), show(inner))})
		} else if test != nil {
			options = append(options, option{test, show(inner)})
		}
	}
	switch {
	case definedName(v.Type) == "error" && nest >= 0:
		for _, known := range plainErrors {
			add(v.Lookup("*"+known[0]), func(inner expr.StubValue) Noted {
				return noteText(inner.Member(known[1]), logformat.String, MessageWidth)
			})
		}
		add(v.Lookup("*google.golang.org/grpc/internal/status.Error"), noteStatus)
		add(v.Lookup("context.deadlineExceededError"), func(expr.StubValue) Noted { return text(`"context deadline exceeded"`) })
	case !expr.HasMethods(typ) && !expr.HasMethods(v.Type):
		for _, kind := range []types.BasicKind{types.String, types.Int, types.Int64, types.Uint64, types.Float64, types.Bool} {
			add(v.Lookup(types.Typ[kind].Name()), func(inner expr.StubValue) Noted { return n.value(inner, nest, !typed) })
		}
	default:
		return n.refuse(v)
	}
	return choose(options...)
}

// statusCodes are gRPC's, by their numbers.
var statusCodes = strings.Fields(`OK Canceled Unknown InvalidArgument DeadlineExceeded NotFound AlreadyExists PermissionDenied ResourceExhausted
	FailedPrecondition Aborted OutOfRange Unimplemented Internal Unavailable DataLoss Unauthenticated`)

// noteStatus takes a *status.Error of gRPC.
func noteStatus(v expr.StubValue) Noted {
	status, choice := v.Member("s").Member("s"), logformat.Piece{Kind: logformat.Choice}
	message := noteText(status.Member("Message"), logformat.String, MessageWidth)
	for _, name := range statusCodes {
		text := message.Pieces[0]
		text.Text = "rpc error: code = " + name + " desc = " // the line is cut before the limit of its text matters
		choice.Cases = append(choice.Cases, []logformat.Piece{text})
	}
	code := cond.NoteByte(cond.Index(status.Member("Code").Bits(), cond.Const(uint64(len(statusCodes)))))
	return Noted{cond.InOrder(code, message.Code), []logformat.Piece{choice}}
}

func (n *noting) structure(v expr.StubValue, typ *types.Struct, nest int, typed bool) Noted {
	fields := fieldsWorthShowing(typ)
	switch {
	case expr.IsResults(v.Type), hasLazyField(typ), len(fields) > maxFields:
		return n.refuse(v)
	case nest <= 0 && len(fields) > 0:
		return join(label(v, typed), text("{...}"))
	}
	parts := []Noted{label(v, typed), text("{")}
	for shown, i := range fields {
		if shown > 0 {
			parts = append(parts, text(", "))
		}
		parts = append(parts, text(typ.Field(i).Name()+": "), n.value(v.Field(i), nest-1, true))
	}
	return join(append(parts, text("}"))...)
}

func (n *noting) array(v expr.StubValue, typ *types.Array, nest int) Noted {
	parts, shown := []Noted{text("[")}, 0
	for ; nest > 0 && int64(shown) < min(typ.Len(), ShortPage); shown++ {
		if shown > 0 {
			parts = append(parts, text(","))
		}
		parts = append(parts, n.value(v.Element(uint64(shown)), nest-1, false))
	}
	return join(append(parts, text(logformat.Rest(shown, typ.Len())+"]"))...)
}

func (n *noting) slice(v expr.StubValue, typ *types.Slice, nest int, typed bool) Noted {
	number := logformat.Piece{Kind: logformat.Signed}
	var sizes, items Noted
	if capacity := v.WordIfKept(2); typed && capacity != nil {
		sizes = join(text("len: "), taking(number, v.Word(1)), text(", cap: "), taking(number, capacity), text(", "))
	} else if typed {
		sizes = join(text("len: "), taking(number, v.Word(1)), text(", cap: ?, "))
	}
	switch {
	case holdsBytes(v.Type) && nest > 0:
		items = noteText(v, logformat.Bytes, ShortText)
	case holdsBytes(v.Type):
		return n.refuse(v)
	case nest <= 0:
		items = withLength(v, func(length *cond.Expr) Noted { return taking(logformat.Piece{Kind: logformat.List}, length) })
	default:
		items = withLength(v, func(length *cond.Expr) Noted {
			var item Noted
			each := cond.Find(cond.Min(length, ShortPage), func(i *cond.Expr) *cond.Expr {
				item = let(cond.Add(v.Word(0), cond.Mul(i, cond.Const(v.Size(typ.Elem())))), func(addr *cond.Expr) Noted {
					return n.value(v.At(typ.Elem(), addr), nest-1, false)
				})
				return item.Code
			})
			return join(taking(logformat.Piece{Kind: logformat.List, Limit: ShortPage, Cases: [][]logformat.Piece{item.Pieces}}, length), Noted{Code: each})
		})
	}
	return join(sizes, choose(option{v.Word(0), items}, option{nil, text("nil")}))
}
