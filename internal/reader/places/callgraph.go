package places

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// A CallGraph has a file's uses of functions by name. A use is its line, and that on which its function begins, if it is in one.
type CallGraph struct {
	// Calls are by the name that is called.
	Calls map[string][][2]int `json:"calls,omitempty"`
	// Values may name a function, and are where the compiler can follow one to a call and inline that.
	// They are by that name, and then by the package or the type that is written before it.
	Values map[string]map[string][][2]int `json:"values,omitempty"`
	// Bound has the like uses, and the calls, of each variable that is declared with a literal. They are by the literal's first line.
	Bound map[int][][2]int `json:"bound,omitempty"`
	// Callers has each declaration with a use in it, by its first line, as F or Type.Method. That of a variable is empty.
	Callers map[int]string `json:"callers,omitempty"`
}

func newCallGraph() CallGraph {
	return CallGraph{map[string][][2]int{}, map[string]map[string][][2]int{}, map[int][][2]int{}, map[int]string{}}
}

// count counts the calls that are at a use, and those of them that are of some name.
func (g CallGraph) count(use [2]int, callee string) (n callCount) {
	for name, list := range g.Calls {
		for _, other := range list {
			if other == use {
				n.add(name == callee)
			}
		}
	}
	return n
}

// declarationAround takes the line of a use. It fails for a build that an earlier release annotated.
func (g CallGraph) declarationAround(line int) (name string, first int, ok bool) {
	for begins, declared := range g.Callers {
		if first < begins && begins <= line {
			name, first = declared, begins
		}
	}
	return name, first, first != 0
}

func (f *placingFinder) noteCall(call *ast.CallExpr, around []ast.Node) {
	callee := withoutTypeArguments(call.Fun)
	name, _ := callee.(*ast.Ident)
	if selector, ok := callee.(*ast.SelectorExpr); ok {
		name = selector.Sel
	} else if name == nil || isPredeclared(name) {
		return
	}
	if parent := around[len(around)-1]; isNode[*ast.GoStmt](parent) || isNode[*ast.DeferStmt](parent) {
		return // the call is made by a wrapper
	}
	f.Calls[name.Name] = append(f.Calls[name.Name], [2]int{f.lineOf(call.Lparen), f.noteCaller(around)})
}

func (f *placingFinder) noteValues(values []ast.Expr, around []ast.Node) {
	for _, value := range values {
		owner, name := functionNamed(value)
		if name == "" {
			continue
		}
		if begins := f.noteCaller(around); begins != 0 {
			if f.Values[name] == nil {
				f.Values[name] = map[string][][2]int{}
			}
			f.Values[name][owner] = append(f.Values[name][owner], [2]int{f.lineOf(value.Pos()), begins})
		}
	}
}

// noteBound takes any name.
func (f *placingFinder) noteBound(name *ast.Ident, around []ast.Node) {
	literal, at := literalIn(name.Obj), name.Pos()
	if literal == nil || at == name.Obj.Pos() {
		return
	}
	switch parent := around[len(around)-1].(type) {
	case *ast.CallExpr:
		statement := around[len(around)-2]
		if at = parent.Lparen; len(parent.Args) == 0 && (isNode[*ast.GoStmt](statement) || isNode[*ast.DeferStmt](statement)) {
			return // the runtime calls it
		}
	case *ast.AssignStmt:
		if parent.Tok != token.DEFINE {
			return
		}
	case *ast.ValueSpec, *ast.RangeStmt, *ast.ParenExpr:
	default:
		return
	}
	first := f.lineOf(literal.Pos())
	f.Bound[first] = append(f.Bound[first], [2]int{f.lineOf(at), f.noteCaller(around)})
}

// literalIn returns the one with which a variable is declared, or nil.
func literalIn(variable *ast.Object) (literal *ast.FuncLit) { //nolint:staticcheck // one file is all that is to be had
	if variable == nil {
		return nil
	}
	switch declaration := variable.Decl.(type) {
	case *ast.AssignStmt:
		if i := slices.IndexFunc(declaration.Lhs, func(name ast.Expr) bool { return name.Pos() == variable.Pos() }); i >= 0 && i < len(declaration.Rhs) {
			literal, _ = ast.Unparen(declaration.Rhs[i]).(*ast.FuncLit)
		}
	case *ast.ValueSpec:
		if i := slices.IndexFunc(declaration.Names, func(name *ast.Ident) bool { return name.Obj == variable }); i >= 0 && i < len(declaration.Values) {
			literal, _ = ast.Unparen(declaration.Values[i]).(*ast.FuncLit)
		}
	}
	return literal
}

// noteCaller returns the line on which the function around a use begins, or zero.
func (f *placingFinder) noteCaller(around []ast.Node) (begins int) {
	for _, outer := range around {
		if isNode[*ast.FuncLit](outer) || isNode[*ast.FuncDecl](outer) {
			begins = f.lineOf(outer.Pos())
		}
	}
	if declared, ok := around[1].(*ast.FuncDecl); ok {
		f.Callers[f.lineOf(declared.Pos())] = declaredName(declared)
	} else if begins != 0 {
		f.Callers[f.lineOf(around[1].Pos())] = ""
	}
	return begins
}

func declaredName(fn *ast.FuncDecl) string {
	if fn.Recv.NumFields() == 0 {
		return fn.Name.Name
	}
	return types.ExprString(withoutStar(fn.Recv.List[0].Type)) + "." + fn.Name.Name
}

// functionNamed returns the keys of Values for an expression, unless the file shows that it names no function.
func functionNamed(value ast.Expr) (owner, name string) {
	switch value := withoutTypeArguments(value).(type) {
	case *ast.Ident:
		if mayDeclare(value, ast.Fun) {
			return "", value.Name
		}
	case *ast.SelectorExpr:
		switch owner := withoutStar(value.X).(type) {
		case *ast.Ident:
			if mayDeclare(owner, ast.Typ) {
				return owner.Name, value.Sel.Name
			}
		case *ast.SelectorExpr:
			if imported, ok := owner.X.(*ast.Ident); ok && imported.Obj == nil {
				return owner.Sel.Name, value.Sel.Name
			}
		}
	}
	return "", ""
}

// mayDeclare reports whether a name is of some kind, or is declared in another file.
func mayDeclare(name *ast.Ident, kind ast.ObjKind) bool {
	return name.Obj == nil && !isPredeclared(name) || name.Obj != nil && name.Obj.Kind == kind
}

func isPredeclared(name *ast.Ident) bool {
	return name.Obj == nil && types.Universe.Lookup(name.Name) != nil
}

// withoutStar returns the name in a receiver's type.
func withoutStar(e ast.Expr) ast.Expr {
	if pointer, ok := ast.Unparen(e).(*ast.StarExpr); ok {
		e = pointer.X
	}
	return withoutTypeArguments(e)
}

func withoutTypeArguments(e ast.Expr) ast.Expr {
	switch e := ast.Unparen(e).(type) {
	case *ast.IndexExpr:
		return e.X
	case *ast.IndexListExpr:
		return e.X
	default:
		return e
	}
}
