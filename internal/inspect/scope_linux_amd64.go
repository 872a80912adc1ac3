package inspect

import (
	"errors"
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"reflect"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/op"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/suggest"
)

// A scope is the variables of one frame, or the globals. It is good only while
// its symbols are held.
type scope struct {
	*proc.EvalScope
	mem   *memory
	still *still // nil, like heap, if there is no goroutine
	heap  *heap
	// closure, if not nil, is a range-over-func body seen as an ordinary closure.
	// Delve looks for what a body captures only in the frame around the loop, where
	// the optimiser often leaves no trace of it.
	closure *scope
}

var (
	// localLoad is how much of each of a frame's variables is read.
	localLoad = proc.LoadConfig{FollowPointers: true, MaxVariableRecurse: 1, MaxStringLen: 256, MaxArrayValues: 16, MaxStructFields: 64}
	// shallowLoad reads a value but nothing that it points to.
	shallowLoad = proc.LoadConfig{MaxVariableRecurse: -1}
)

// maxGrandchildren is how many are listed in one frame.
const maxGrandchildren = 256

// locals returns the frame's arguments, then its other variables.
func (s *scope) locals(children int) []api.Variable {
	arguments, err := s.FunctionArguments(localLoad)
	others, otherErr := s.LocalVariables(localLoad)
	if err = errors.Join(err, otherErr); err != nil {
		return []api.Variable{{Name: "(variables)", Value: unavailable(firstLine(err).Error()), Unavailable: true}}
	}
	vars := append(arguments, others...)
	for _, v := range vars {
		s.holesOf(v).mask(v)
	}
	if s.closure != nil {
		vars = s.closure.addCaptured(vars)
	}
	r := renderer{mem: s.mem, budget: maxGrandchildren}
	list := []api.Variable{}
	for _, v := range vars {
		if !token.IsIdentifier(v.Name) || v.Name == "_" {
			continue // the compiler's own
		}
		expr := v.Name
		if v.Flags&proc.VariableShadowed != 0 {
			v.Name, expr = "("+v.Name+")", ""
		}
		list = append(list, r.variable(v, expr, children, 0))
	}
	return list
}

// addCaptured fills in, from a closure's own view, the variables that vars lacks.
func (s *scope) addCaptured(vars []*proc.Variable) []*proc.Variable {
	own, _ := s.LocalVariables(localLoad)
	for _, v := range own {
		s.holesOf(v).mask(v)
		switch i := slices.IndexFunc(vars, func(other *proc.Variable) bool {
			return other.Name == v.Name && other.Flags&proc.VariableShadowed == 0
		}); {
		case v.Flags&proc.VariableShadowed != 0:
		case i < 0:
			vars = append(vars, v)
		case vars[i].Unreadable != nil:
			vars[i] = v
		}
	}
	return vars
}

// local returns the variable that a name means in the frame, not yet loaded, or nil.
func (s *scope) local(name string) *proc.Variable {
	v, _ := s.lookUp(name)
	return v
}

// lookUp also reports whether the variable is known only as one that the frame captured.
func (s *scope) lookUp(name string) (v *proc.Variable, captured bool) {
	vars, _ := s.Locals(visibleLocals, name)
	if i := slices.IndexFunc(vars, func(v *proc.Variable) bool { return v.Flags&proc.VariableShadowed == 0 }); i >= 0 {
		v = vars[i]
	}
	if s.closure != nil && (v == nil || v.Unreadable != nil) {
		if other := s.closure.local(name); other != nil && (v == nil || other.Unreadable == nil) {
			return other, true
		}
	}
	return v, false
}

// contexts returns the data words of the frame's context.Context variables,
// innermost first.
func (s *scope) contexts() (words []uint64) {
	vars, _ := s.Locals(visibleLocals, "")
	for _, v := range slices.Backward(vars) {
		if v.Unreadable != nil || v.TypeString() != "context.Context" || s.holesOf(v).overlap(v.Addr+wordSize, wordSize) {
			continue
		}
		pieces := []piece{{span{0, 2 * wordSize}, op.Piece{Kind: op.AddrPiece, Val: v.Addr}}}
		if v.Flags&proc.VariableFakeAddress != 0 {
			pieces = piecesOf(s.EvalScope, v)
		}
		if word, ok := s.wordOf(pieces, wordSize); ok {
			words = append(words, s.mem.toProcess(word))
		}
	}
	return words
}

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
			if s.closure == nil {
				break
			}
			if v, captured := s.lookUp(part.Name); captured && v.Unreadable == nil {
				return exprAt(v.TypeString(), v.Addr)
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
	v, err := s.EvalExpression(s.source(e), load)
	if err != nil {
		return nil, s.reword(err)
	}
	missing.mask(v)
	return v, nil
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
		if root := rootName(node); root != nil {
			if v, captured := s.lookUp(root.Name); captured && v.Unreadable != nil {
				err = missingValue(root.Name, explain(v.Unreadable))
			} else if v != nil {
				missing, err = s.checkHoles(e, node, v)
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
func (s *scope) checkHoles(e *expression, path ast.Expr, v *proc.Variable) (holes, error) {
	h := s.holesOf(v)
	addr, typ := v.Addr, v.RealType
	fields := fieldNames(path)
	for len(fields) > 0 && h.touch(addr, typ) {
		field := fieldOf(typ, fields[0])
		if field == nil {
			break
		}
		addr, typ, fields = addr+uint64(field.ByteOffset), field.Type, fields[1:]
	}
	switch {
	case !h.touch(addr, typ):
		return nil, nil
	case len(fields) == 0 && path == ast.Unparen(e.root):
		return h, nil
	case len(fields) == 0 && h.onlyCap(&proc.Variable{Addr: addr, Kind: typ.Common().ReflectKind}) && !strings.Contains(e.text(e.root), "cap("):
		return nil, nil
	}
	return nil, missingValue(e.text(path), h.why(addr, uint64(typ.Size())))
}

// reword makes one of Delve's errors say what to do.
func (s *scope) reword(err error) error {
	err = firstLine(err)
	text := err.Error()
	switch {
	case errors.Is(explain(err), errOptimised):
		return missingValue("a value", errOptimised)
	case strings.Contains(text, "not allowed without using 'call'"):
		return errCall
	case strings.HasPrefix(text, "could not find symbol"):
		return unknownName(s.EvalScope, text[strings.LastIndex(text, " ")+1:])
	}
	return err
}

func missingValue(name string, why error) error {
	if errors.Is(why, errOptimised) {
		return fmt.Errorf("%s is %w here: %s", name, why, unoptimiseHint)
	}
	return fmt.Errorf("%s is %w", name, why)
}

var errCall = errors.New("lull calls no functions and allocates nothing in a service, as that would change it: use fields and existing values")

// firstLine drops the trace that Delve adds to the message of a panic.
func firstLine(err error) error {
	if first, _, cut := strings.Cut(err.Error(), "\n"); cut {
		return errors.New(first)
	}
	return err
}

func isNil(v *proc.Variable) (bool, error) {
	switch v.Kind {
	case reflect.Pointer, reflect.UnsafePointer:
		return v.Children[0].Addr == 0, nil
	case reflect.Interface:
		return v.Children[0].Addr == 0 && v.Children[0].Kind == reflect.Invalid, nil
	case reflect.Slice, reflect.Map, reflect.Func, reflect.Chan:
		return v.Base == 0, nil
	}
	return false, fmt.Errorf("a value of type %s cannot be nil", v.TypeString())
}

// unknownName reports a name that is not in scope, and offers a local that is.
func unknownName(scope *proc.EvalScope, name string) error {
	vars, _ := scope.Locals(visibleLocals, "")
	var names []string
	for _, v := range vars {
		if token.IsIdentifier(v.Name) {
			names = append(names, v.Name)
		}
	}
	root, _, _ := strings.Cut(name, ".")
	return fmt.Errorf("there is no variable %s here%s", name, suggest.Hint(root, names))
}
