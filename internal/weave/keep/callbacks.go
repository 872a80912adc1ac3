package keep

// A wrapper may give each message's data to a function value, or to the body of a range over a function. Each such call is a turn too.

import (
	"go/ast"
	"go/types"
	"maps"
	"slices"

	"golang.org/x/tools/go/types/typeutil"
)

// A callback is code that may be called through a value.
type callback struct {
	code       ast.Node
	parameters []cell
	holders    map[cell]bool
}

// callbacks has what tells which code a call of a value may run.
type callbacks struct {
	all       map[cell]*callback
	order     []cell            // of all, so that each build makes the same edits
	held      graph             // where function values go
	arguments map[cell][][]cell // the sources of each argument with which a cell's value is called
	iterated  graph             // from a function value to the loops over it
}

// functionsIn returns the cells from which an expression may have a function.
func (r flowReader) functionsIn(value ast.Expr) (cells []cell) {
	if !holdsFunction(firstType(r.TypeOf(value))) {
		return nil
	}
	var operands []ast.Expr
	switch value := ast.Unparen(value).(type) {
	case *ast.FuncLit:
		return []cell{value.Pos()}
	case *ast.CallExpr:
		cells, operands = []cell{resultsOf(cellOf(r.Info, value.Fun))}, value.Args
	case *ast.CompositeLit:
		operands = value.Elts
	default:
		return []cell{cellOf(r.Info, value)}
	}
	for _, operand := range operands {
		if entry, ok := operand.(*ast.KeyValueExpr); ok {
			operand = entry.Value
		}
		cells = append(cells, r.functionsIn(operand)...)
	}
	return cells
}

// resultsOf tells the functions that one returns from that function itself.
func resultsOf(function cell) cell { return -function }

func holdsFunction(typ types.Type) bool {
	const deepest = 3 // as in a map of lists
	for i := 0; i < deepest && isKnown(typ); i++ {
		container, ok := typ.Underlying().(interface{ Elem() types.Type })
		if !ok {
			return is[*types.Signature](typ.Underlying())
		}
		typ = container.Elem()
	}
	return false
}

func (r flowReader) noteFunction(c cell, code ast.Node, typ types.Type) {
	if signature, ok := typ.(*types.Signature); ok && signature.Params().Len() > 0 {
		r.all[c] = &callback{code: code}
		for parameter := range signature.Params().Variables() {
			r.all[c].parameters = append(r.all[c].parameters, parameter.Pos())
		}
	}
}

func (r flowReader) noteIteration(loop *ast.RangeStmt) {
	if typ := r.TypeOf(loop.X); isKnown(typ) && is[*types.Signature](typ.Underlying()) {
		r.all[loop.Pos()] = &callback{code: loop, parameters: []cell{cellOf(r.Info, loop.Key), cellOf(r.Info, loop.Value)}}
		r.iterated.add(r.functionsIn(loop.X), loop.Pos())
	}
}

func (r flowReader) noteCallOfValue(call *ast.CallExpr) {
	if is[*types.Func](typeutil.Callee(r.Info, call)) || !r.Types[call.Fun].IsValue() {
		return
	}
	for _, c := range r.functionsIn(call.Fun) {
		for i, argument := range call.Args {
			if i == len(r.arguments[c]) {
				r.arguments[c] = append(r.arguments[c], nil)
			}
			r.arguments[c][i] = append(r.arguments[c][i], r.sources(argument)...)
		}
	}
}

// passToCallbacks adds the flows from the arguments of calls of values.
func (f *flows) passToCallbacks() {
	f.order = slices.Sorted(maps.Keys(f.all))
	for _, c := range f.order {
		for holder := range spread(map[cell]bool{c: true}, f.held) {
			f.held.add(f.iterated[holder], f.all[c].parameters[0])
		}
	}
	for c, called := range f.all {
		called.holders = spread(map[cell]bool{c: true}, f.held)
		for holder := range called.holders {
			for i, from := range f.arguments[holder] {
				f.passed.add(from, called.parameters[min(i, len(called.parameters)-1)])
			}
		}
	}
}

// takeCallbackTurn removes and returns a callback that is given messages' data and outlasts a turn, or nil.
func (f *flows) takeCallbackTurn(data map[cell]bool) ast.Node {
	for _, c := range f.order {
		called, lasts, getsData := f.all[c], false, false
		if called == nil {
			continue
		}
		for holder := range called.holders {
			lasts = lasts || f.outer[holder] || f.outerFields[holder]
			getsData = getsData || hasAny(data, slices.Concat(f.arguments[holder]...))
		}
		if lasts || !getsData {
			delete(f.all, c)
		}
		if lasts && getsData {
			return called.code
		}
	}
	return nil
}
