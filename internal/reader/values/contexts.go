package values

import (
	"strconv"
	"strings"

	"lull.example/lull/internal/reader/expr"
)

const contextType = "context.Context"

// A contextChain is what a context and its parents say.
type contextChain struct {
	state, deadline string
	entries         [][2]expr.Value
	// unknown is the first parent that is not the standard library's, whose methods may say anything.
	unknown expr.Value
}

func readContext(r *reading, v expr.Value) (c contextChain) {
	const maxParents = 256
	detached := false
	for range maxParents {
		if r.err != nil || v.Type == nil {
			break
		}
		switch name := pointeeName(v.Type); name {
		case "context.backgroundCtx", "context.todoCtx":
			if c.state == "" {
				c.state = "active"
			}
			return c
		case "context.valueCtx":
			c.entries = append(c.entries, [2]expr.Value{r.member(v, "key"), r.member(v, "val")})
		case "context.withoutCancelCtx":
			if detached = true; c.state == "" {
				c.state = "active"
			}
			v = r.dynamic(v, "c")
			continue
		case "context.timerCtx", "context.afterFuncCtx", "context.cancelCtx":
			if name == "context.timerCtx" && c.deadline == "" && !detached {
				c.deadline = spellTime(r, r.member(v, "deadline"))
			}
			if name != "context.cancelCtx" {
				v = r.member(v, "cancelCtx")
			}
			if c.state == "" {
				c.state = stateOf(r, v)
			}
		default:
			if !strings.Contains(name, ".lull") { // the hooks' own only carry the request
				c.unknown = v
				return c
			}
		}
		v = r.dynamic(v, "Context")
	}
	r.keep(errDamaged)
	return c
}

func stateOf(r *reading, cancel expr.Value) string {
	err := r.dynamic(cancel, "err", "v")
	if err.Type == nil {
		return "active"
	}
	message, cause := messageOf(r, err, 0), reading{}
	text := "ended: " + strconv.Quote(message)
	if why := messageOf(&cause, cause.dynamic(cancel, "cause"), 0); cause.err != nil {
		text += ", with a cause"
	} else if why != message {
		text += ", cause: " + strconv.Quote(why)
	}
	return text
}

// context writes whether a context has ended, its deadline, and its values, newest first.
func (l *line) context(v expr.Value, nest int) bool {
	var r reading
	c := readContext(&r, v)
	if r.err != nil || c.unknown.Type != nil && c.unknown.Addr == v.Addr {
		return false
	}
	l.known++
	separator := "{"
	item := func(text string) {
		l.add(separator, text)
		separator = ", "
	}
	if c.state != "" {
		item(c.state)
	}
	if c.deadline != "" {
		item("deadline: " + c.deadline)
	}
	for _, entry := range c.entries {
		if l.isFull() {
			return true
		}
		item("")
		if key, err := entry[0].Dynamic(); err != nil || key.Type == nil {
			l.value(entry[0], 1, false)
		} else if l.add(l.short(key)); key.Size() > 0 {
			l.add("(")
			l.value(key, 1, false)
			l.add(")")
		}
		l.add(": ")
		l.value(entry[1], nest-1, false)
	}
	if c.unknown.Type != nil {
		item("parent: " + l.short(c.unknown))
	}
	l.add("}")
	return true
}
