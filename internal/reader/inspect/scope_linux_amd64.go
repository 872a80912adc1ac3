package inspect

import (
	"errors"
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/reader/expr"
)

// A scope is the variables of one frame, and the globals. Delve evaluates in it with
// each local's name replaced by its address. It is good only while its symbols are held.
type scope struct {
	process *Process
	symbols *symbols
	globals *proc.EvalScope
	// frames has the frame itself, then those around it if it is a range-over-func body.
	frames []*frame
	mem    *memory // nil if there is no process
	still  *still  // nil, like heap, if there is no goroutine
	heap   *heap

	// loopParent names the function around a range-over-func body, in a scope with no process.
	loopParent string

	named   map[string]*located
	checked *expr.Scope // see typed
}

// shallowLoad reads a value but nothing that it points to.
var shallowLoad = proc.LoadConfig{MaxVariableRecurse: -1}

// bindings returns the variables of one name, or all, outermost first.
func (s *scope) bindings(name string) (list []*binding) {
	for _, f := range slices.Backward(s.frames) {
		for _, b := range f.bindings(func(b *binding) bool { return name == "" || b.name == name }) {
			i := slices.IndexFunc(list, func(other *binding) bool { return other.name == b.name && !other.shadowed })
			switch {
			case i < 0:
			case b.captured && list[i].frame != f: // the same variable, as the loop's body sees it
				if !list[i].found() {
					list[i] = b
				}
				continue
			default:
				list[i].shadowed = true
			}
			list = append(list, b)
		}
	}
	return list
}

// local returns the variable that a name means in the frame, or nil.
func (s *scope) local(name string) *located {
	v, known := s.named[name]
	if !known && len(s.frames) > 0 {
		if list := s.bindings(name); len(list) > 0 {
			v = new(s.locate(list[len(list)-1]))
		}
		s.named[name] = v
	}
	return v
}

// contexts returns the data words of the frame's context.Context variables,
// innermost first.
func (s *scope) contexts() (words []uint64) {
	for _, b := range slices.Backward(s.frames[0].bindings(isContext)) {
		if word, ok := s.word(s.locate(b), wordSize); ok {
			words = append(words, s.mem.toProcess(word))
		}
	}
	return words
}

func isContext(b *binding) bool { return typeName(b.typ) == "context.Context" }

// source is the text to hand to Delve for an expression.
func (s *scope) source(e *expression) string {
	bounds := map[ast.Expr]bool{}
	return e.rewrite(e.root, func(part ast.Expr) string {
		switch part := part.(type) {
		case *ast.SliceExpr:
			bounds[part.High] = true
		case *ast.BasicLit:
			if bounds[part] { // Delve would load all of s[:1000000000] if the bound were a bare number
				return "(" + part.Value + ")"
			}
		case *ast.Ident:
			if v := s.local(part.Name); v != nil {
				return v.expr()
			}
		}
		return ""
	})
}

// evaluate returns the value of an expression, which never rests on a part of a
// variable that is missing.
func (s *scope) evaluate(e *expression, load proc.LoadConfig) (*proc.Variable, error) {
	missing, err := s.check(e)
	if err != nil {
		return nil, err
	}
	v, err := s.globals.EvalExpression(s.source(e), load)
	if err != nil {
		return nil, s.reword(err)
	}
	missing.mask(v)
	return v, nil
}

// isUnsure reports whether an expression rests on a variable that is.
func (s *scope) isUnsure(e *expression) (unsure bool) {
	e.walk(e.root, func(node ast.Expr) bool {
		root := rootName(node)
		if root != nil && s.local(root.Name) != nil {
			unsure = unsure || s.local(root.Name).unsure
		}
		return root == nil
	})
	return unsure
}

// maxShift keeps a constant such as 1 << n from filling the agent's memory.
const maxShift = 1 << 10

// check refuses an expression that would run away or give a wrong value. If the
// expression only names a variable, or a field of one, it returns its holes.
func (s *scope) check(e *expression) (missing holes, err error) {
	e.walk(e.root, func(node ast.Expr) bool {
		if err != nil {
			return false
		}
		if shift, ok := node.(*ast.BinaryExpr); ok && shift.Op == token.SHL {
			err = s.checkShift(e.part(shift.Y))
		}
		if call, ok := node.(*ast.CallExpr); ok && rootName(call.Fun) != nil && s.local(rootName(call.Fun).Name) != nil {
			err = errCall
		}
		if root := rootName(node); root != nil {
			if v := s.local(root.Name); v != nil {
				missing, err = checkHoles(e, node, v)
			}
			return false
		}
		return true
	})
	return missing, err
}

func (s *scope) checkShift(count *expression) error {
	v, err := s.evaluate(count, shallowLoad)
	if err == nil && v.Value != nil && v.Value.Kind() == constant.Int && constant.Compare(v.Value, token.GTR, constant.MakeInt64(maxShift)) {
		return fmt.Errorf("a shift may be by at most %d bits", maxShift)
	}
	return err
}

// checkHoles follows a path such as v.a.b for as long as it stays inside v.
func checkHoles(e *expression, path ast.Expr, v *located) (holes, error) {
	h, addr, typ := v.holes, v.addr, v.typ
	fields := fieldNames(path)
	for len(fields) > 0 && h.touch(addr, typ) {
		field := fieldOf(typ, fields[0])
		if field == nil {
			break
		}
		addr, typ, fields = addr+uint64(field.ByteOffset), field.Type, fields[1:]
	}
	whole := e.text(e.root)
	switch {
	case !h.touch(addr, typ):
		return nil, nil
	case len(fields) == 0 && path == ast.Unparen(e.root):
		return h, nil
	case len(fields) == 0 && h.onlyCap(addr, typ) && !strings.Contains(whole, "cap(") && !strings.Contains(whole, ":"):
		return nil, nil
	}
	return nil, missingValue(e.text(path), h.why(addr, uint64(typ.Size())))
}

// reword makes one of Delve's errors say what to do, in the user's own names.
func (s *scope) reword(err error) error {
	text, _, _ := strings.Cut(err.Error(), "\n") // Delve adds a trace to the message of a panic
	switch {
	case strings.Contains(text, "not allowed without using 'call'"):
		return errCall
	case strings.HasPrefix(text, "could not find symbol"):
		return s.unknownName(text[strings.LastIndex(text, " ")+1:])
	}
	for name, v := range s.named {
		if v != nil {
			text = strings.NewReplacer(v.expr(), name, strings.ReplaceAll(v.expr(), `"`, `\"`), name).Replace(text)
		}
	}
	return errors.New(text)
}

var errCall = errors.New("lull calls no functions and allocates nothing in a service, as that would change it: use fields and existing values")

// unknownName reports a name that is not in scope, and offers a local that is.
func (s *scope) unknownName(name string) error {
	var names []string
	for _, b := range s.bindings("") {
		names = append(names, b.name)
	}
	root, _, _ := strings.Cut(name, ".")
	return fmt.Errorf("there is no variable %s here%s", name, suggest.Hint(root, names))
}
