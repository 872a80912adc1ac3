package values

import (
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/reader/expr"
)

const contextType = "context.Context"

// A contextChain is what a context's parents hold. No method lists that.
type contextChain struct {
	entries []contextEntry
	// cause is that of the nearest that can be cancelled. It has no type if there is none.
	cause expr.Value
	// unknown is a parent that is not the standard library's, and does not embed its own parent.
	unknown expr.Value
}

type contextEntry struct {
	key, value expr.Value
	// doubtful says that a context which is not the standard library's comes before it, and may hide it.
	doubtful bool
}

func readContext(r *reading, v expr.Value) (c contextChain) {
	const maxParents = 256
	doubtful, detached := false, false
	for range maxParents {
		if r.err != nil || v.Type == nil {
			break
		}
		parent := "Context"
		switch name := pointeeName(v.Type); name {
		case "context.backgroundCtx", "context.todoCtx":
			return c
		case "context.valueCtx":
			c.entries = append(c.entries, contextEntry{r.member(v, "key"), r.member(v, "val"), doubtful})
		case "context.withoutCancelCtx":
			detached, parent = true, "c"
		case "context.timerCtx", "context.afterFuncCtx", "context.cancelCtx":
			if name != "context.cancelCtx" {
				v = r.member(v, "cancelCtx")
			}
			if c.cause.Type == nil && !detached && !doubtful {
				c.cause = r.member(v, "cause")
			}
		default:
			if embedded, err := v.Member(parent); err != nil || definedName(embedded.Type) != contextType {
				c.unknown = v
				return c
			}
			doubtful = doubtful || !strings.Contains(name, ".lull") // the hooks' own only carry the request
		}
		v = r.dynamic(v, parent)
	}
	r.keep(errDamaged)
	return c
}

// contextState says whether a context has ended and why, and gives any deadline, as its own methods do.
func (l *line) contextState(ctx, cause expr.Value) (items []string, _ error) {
	var why string
	err := l.ask(ctx, "Err", func(result expr.Value) error {
		active, err := result.IsNil()
		if !active && err == nil {
			why, err = l.message(result, ShortText)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if items = []string{"ended: " + why}; why == "" {
		items[0] = "active"
	} else if cause.Type != nil {
		if text, err := l.message(cause, ShortText); err != nil {
			items = append(items, "cause: "+Unavailable(err))
		} else if text != why {
			items = append(items, "cause: "+text)
		}
	}
	err = l.ask(ctx, "Deadline", func(results expr.Value) error {
		var r reading
		if r.number(results, "~r1") != 0 {
			items = append(items, "deadline: "+l.spellTime(&r, r.member(results, "~r0")))
		}
		return r.err
	})
	if err != nil && !expr.IsNoCode(err) { // which no code of the program can then depend on
		items = append(items, "deadline: "+Unavailable(err))
	}
	return items, nil
}

// isVisible reports whether a context's Value method gives an entry of one of its parents.
func (l *line) isVisible(ctx expr.Value, entry contextEntry) (same bool) {
	err := l.ask(ctx, "Value", func(found expr.Value) error {
		var r reading
		words := func(v expr.Value) []uint64 {
			return []uint64{r.word(v.Image, v.Addr), r.word(v.Image, v.Addr+wordSize)}
		}
		same = types.IsInterface(found.Type) && slices.Equal(words(found), words(entry.value))
		return r.err
	}, entry.key)
	return same && err == nil
}

// context writes whether a context has ended, its deadline, and its values, newest first.
func (l *line) context(ctx, inner expr.Value, nest int) bool {
	var r reading
	c := readContext(&r, inner)
	if r.err != nil {
		return false
	}
	items, err := l.contextState(ctx, c.cause)
	isCustom := c.unknown.Type != nil && c.unknown.Addr == inner.Addr
	if err != nil && isCustom {
		return false
	} else if err != nil {
		items = []string{"state: " + Unavailable(err)}
	}
	l.known++
	defer l.open()()
	l.add("{", strings.Join(items, ", "))
	for _, entry := range c.entries {
		if l.isFull() {
			return true
		}
		if entry.doubtful && !l.isVisible(ctx, entry) {
			continue
		}
		l.add(", ")
		if key, err := entry.key.Dynamic(); err != nil || key.Type == nil {
			l.value(entry.key, 1, false)
		} else if l.add(l.short(key)); key.Size() > 0 {
			l.add("(")
			l.value(key, 1, false)
			l.add(")")
		}
		l.add(": ")
		l.contextValue(entry.value, nest)
	}
	if c.unknown.Type != nil && !isCustom {
		l.add(", parent: ", l.short(c.unknown))
	}
	l.add("}")
	return true
}

// contextValue opens data, such as a request's metadata, further than it does a server or a connection.
func (l *line) contextValue(v expr.Value, nest int) {
	const dataLevels = 3
	if inner, err := v.Dynamic(); err == nil && inner.Type != nil && l.facts(inner).machinery {
		nest = 1
	} else if nest > 1 && (l.unfolding == nil || l.unfolding.sparing) {
		nest = dataLevels + 1
	}
	l.value(v, nest-1, false)
}
