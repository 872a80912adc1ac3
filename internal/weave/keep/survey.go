package keep

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// A function is a declared one, a literal, or the body of a range-over-func loop, which is compiled as a literal.
type function struct {
	node   ast.Node
	around []ast.Node // the nodes outside it, outermost first
	body   *ast.BlockStmt
	outer  *function
	// variables are its own, and captures those of outer functions that it or a literal in it uses.
	variables, captures []*variable
	// stores are its assignments to what is in no variable of its own.
	stores []mention
	// calls are its statements that are only a call.
	calls              []mention
	arguments          []*types.Var // with those that have no name
	returns            []*ast.ReturnStmt
	hasDefer, hasLabel bool
	isGeneric          bool // only of a declared one
	// unresolved says that the checker skipped some of it, so that not all uses of its variables are known.
	unresolved bool
	// lastStamp is the end of the last statement of its own block that the editor has followed with a stamp.
	lastStamp token.Pos
	flow      *flow // see flowOf
}

// A variable is a local one, with all that the source does to it.
type variable struct {
	*types.Var
	owner *function
	// declared is the statement, the clause or the function that declares it.
	declared mention
	isResult bool
	uses     []mention
	// assignments are the statements that change it or a part of it, after its declaration.
	assignments []mention
	// addressed says that it can be changed through a pointer, or that this cannot be ruled out.
	addressed bool
	// reused says that one variable serves all the turns of its loop.
	reused bool
}

// A mention is a node, and where it is.
type mention struct {
	node   ast.Node
	around []ast.Node // outermost first
	in     *function
}

func (m mention) parent() ast.Node { return m.around[len(m.around)-1] }

type surveyor struct {
	*types.Info
	sharesLoopVariables bool
	functions           []*function
	byBody              map[ast.Node]*function
	variables           map[types.Object]*variable
}

// survey returns the functions in a declaration, outer ones first.
func survey(decl ast.Decl, info *types.Info, sharesLoopVariables bool) []*function {
	s := surveyor{Info: info, sharesLoopVariables: sharesLoopVariables, byBody: map[ast.Node]*function{}, variables: map[types.Object]*variable{}}
	ast.PreorderStack(decl, nil, func(node ast.Node, around []ast.Node) bool {
		m := mention{node: node, around: around}
		for i := len(around) - 1; i >= 0 && m.in == nil; i-- {
			m.in = s.byBody[around[i]]
		}
		s.note(m)
		return true
	})
	return s.functions
}

// kept returns the mention with a stack of its own, since the walk reuses the one that it has.
func (m mention) kept() mention {
	m.around = slices.Clone(m.around)
	return m
}

func (s *surveyor) note(m mention) {
	switch node := m.node.(type) {
	case *ast.FuncDecl:
		f := s.enter(m, node.Body)
		s.declareSignature(f, node.Recv, node.Type)
		if declared, ok := s.Defs[node.Name].(*types.Func); ok {
			f.isGeneric = declared.Signature().TypeParams().Len()+declared.Signature().RecvTypeParams().Len() > 0
			if f.arguments = slices.Collect(declared.Signature().Params().Variables()); declared.Signature().Recv() != nil {
				f.arguments = append(f.arguments, declared.Signature().Recv())
			}
		}
	case *ast.FuncLit:
		s.declareSignature(s.enter(m, node.Body), nil, node.Type)
	}
	if m.in == nil {
		return
	}
	switch node := m.node.(type) {
	case *ast.Ident:
		s.noteUse(node, m)
	case *ast.AssignStmt:
		s.noteTargets(m, node.Lhs...)
	case *ast.ExprStmt:
		if is[*ast.CallExpr](node.X) {
			m.in.calls = append(m.in.calls, m.kept())
		}
	case *ast.IncDecStmt:
		s.noteTargets(m, node.X)
	case *ast.DeclStmt:
		for _, spec := range node.Decl.(*ast.GenDecl).Specs {
			if spec, ok := spec.(*ast.ValueSpec); ok {
				for _, name := range spec.Names {
					s.declare(s.Defs[name], m)
				}
			}
		}
	case *ast.RangeStmt:
		if s.mayBeFunction(node.X) {
			m.in = s.enter(m, node.Body)
		}
		s.noteTargets(m, node.Key, node.Value)
	case *ast.CaseClause:
		s.declare(s.Implicits[node], m)
	case *ast.ReturnStmt:
		m.in.returns = append(m.in.returns, node)
	case *ast.DeferStmt:
		m.in.declaration().hasDefer = true
	case *ast.LabeledStmt:
		m.in.declaration().hasLabel = true
	case *ast.UnaryExpr:
		if node.Op == token.AND {
			s.noteAddress(node.X)
		}
	case *ast.SliceExpr:
		if s.mayBeArray(node.X) {
			s.noteAddress(node.X)
		}
	case *ast.SelectorExpr:
		if s.mayTakeAddress(node) {
			s.noteAddress(node.X)
		}
	}
}

// declaration returns the function to which a defer or a return in this one belongs.
func (f *function) declaration() *function {
	for f.isLoopBody() {
		f = f.outer
	}
	return f
}

func (f *function) isLoopBody() bool { return is[*ast.RangeStmt](f.node) }

func is[T any](v any) bool {
	_, ok := v.(T)
	return ok
}

func (s *surveyor) enter(m mention, body *ast.BlockStmt) *function {
	f := &function{node: m.node, around: m.kept().around, body: body, outer: m.in}
	s.functions, s.byBody[body] = append(s.functions, f), f
	return f
}

func (s *surveyor) declareSignature(f *function, receiver *ast.FieldList, signature *ast.FuncType) {
	for _, list := range []*ast.FieldList{receiver, signature.Params, signature.Results} {
		for i := 0; list != nil && i < len(list.List); i++ {
			for _, name := range list.List[i].Names {
				if v := s.declare(s.Defs[name], mention{f.node, f.around, f}); v != nil {
					v.isResult = list == signature.Results
				}
			}
		}
	}
}

// declare returns nil for what is no variable, or has no name.
func (s *surveyor) declare(object types.Object, m mention) *variable {
	declared, ok := object.(*types.Var)
	if !ok || declared.Name() == "_" {
		return nil
	}
	v := &variable{Var: declared, owner: m.in, declared: m.kept(), addressed: !isKnown(declared.Type())}
	v.reused = s.sharesLoopVariables && (is[*ast.RangeStmt](m.node) || v.isCounter())
	s.variables[object], m.in.variables = v, append(m.in.variables, v)
	return v
}

// isCounter reports whether the first clause of a for statement declares the variable.
func (v *variable) isCounter() bool {
	return len(v.declared.around) > 0 && is[*ast.ForStmt](v.declared.parent())
}

func (s *surveyor) noteUse(name *ast.Ident, m mention) {
	v := s.variables[s.Uses[name]]
	if v == nil {
		_, isDefined := s.Defs[name]
		if selector, ok := m.parent().(*ast.SelectorExpr); s.Uses[name] == nil && !isDefined && name.Name != "_" && (!ok || selector.Sel != name) {
			for f := m.in; f != nil; f = f.outer {
				f.unresolved = true
			}
		}
		return
	}
	v.uses = append(v.uses, m.kept())
	for f := m.in; f != v.owner && f != nil; f = f.outer {
		if !slices.Contains(f.captures, v) {
			f.captures = append(f.captures, v)
		}
	}
}

func (s *surveyor) noteTargets(m mention, targets ...ast.Expr) {
	for _, target := range targets {
		if name, ok := target.(*ast.Ident); ok && s.Defs[name] != nil {
			s.declare(s.Defs[name], m)
		} else if v := s.holder(target); v != nil {
			v.assignments = append(v.assignments, m.kept())
			if v.owner != m.in && !is[*ast.RangeStmt](m.node) {
				m.in.stores = append(m.in.stores, m.kept())
			}
		} else if target != nil && (!ok || name.Name != "_") && !is[*ast.RangeStmt](m.node) {
			m.in.stores = append(m.in.stores, m.kept())
		}
	}
}

func (s *surveyor) noteAddress(of ast.Expr) {
	if v := s.holder(of); v != nil {
		v.addressed = true
	}
}

// holder returns the variable in whose own bytes an expression may lie, or nil.
func (s *surveyor) holder(e ast.Expr) *variable {
	switch e := e.(type) {
	case *ast.Ident:
		return s.variables[s.Uses[e]]
	case *ast.ParenExpr:
		return s.holder(e.X)
	case *ast.SelectorExpr:
		if selection := s.Selections[e]; selection == nil || !selection.Indirect() {
			return s.holder(e.X)
		}
	case *ast.IndexExpr:
		if s.mayBeArray(e.X) {
			return s.holder(e.X)
		}
	}
	return nil
}

// mayTakeAddress reports whether a selector may be a method that is passed the address of its operand, or of a part.
func (s *surveyor) mayTakeAddress(e *ast.SelectorExpr) bool {
	selection := s.Selections[e]
	if selection == nil { // a package's member, or one that the checker did not find
		return true
	}
	method, ok := selection.Obj().(*types.Func)
	if !ok || method.Signature().Recv() == nil || !is[*types.Pointer](types.Unalias(method.Signature().Recv().Type())) {
		return false
	}
	operand, path := selection.Recv(), selection.Index()
	for _, embedded := range path[:len(path)-1] {
		if outer, ok := operand.Underlying().(*types.Struct); ok {
			operand = outer.Field(embedded).Type()
		} else {
			break
		}
	}
	return !is[*types.Pointer](operand.Underlying())
}

func (s *surveyor) mayBeArray(e ast.Expr) bool {
	typ := s.TypeOf(e)
	return !isKnown(typ) || is[*types.Array](typ.Underlying()) || is[*types.TypeParam](types.Unalias(typ))
}

func (s *surveyor) mayBeFunction(e ast.Expr) bool {
	typ := s.TypeOf(e)
	return !isKnown(typ) || is[*types.Signature](typ.Underlying()) || is[*types.TypeParam](types.Unalias(typ))
}

// isCaptured reports whether a function other than its own uses the variable.
func (v *variable) isCaptured() bool { return v.firstCapture() != nil }

func (v *variable) firstCapture() *mention {
	if i := slices.IndexFunc(v.uses, func(use mention) bool { return use.in != v.owner }); i >= 0 {
		return &v.uses[i]
	}
	return nil
}

// isShared reports whether a variable can change other than by an assignment in its own function,
// or after a literal has captured it. The compiler then keeps it in memory, and perhaps in the heap.
func (v *variable) isShared() bool {
	const largestByValue, largestInFrame = 128, 64 << 10
	size, capture := sizeOf(v.Type()), v.firstCapture()
	if v.addressed || v.owner.unresolved || size > largestInFrame {
		return true
	}
	if capture == nil {
		return false
	}
	if v.isResult || v.reused || size > largestByValue {
		return true
	}
	// The literal is made where it begins, and a loop or a goto can run an earlier assignment after that.
	literal := capture.in
	for literal.outer != v.owner {
		literal = literal.outer
	}
	mayRepeat := v.owner.declaration().hasLabel || slices.ContainsFunc(literal.around, func(node ast.Node) bool { return loopBody(node) != nil && node.Pos() > v.Pos() })
	return slices.ContainsFunc(v.assignments, func(a mention) bool { return a.in != v.owner || mayRepeat || a.node.End() > literal.node.Pos() })
}

func loopBody(node ast.Node) *ast.BlockStmt {
	switch node := node.(type) {
	case *ast.ForStmt:
		return node.Body
	case *ast.RangeStmt:
		return node.Body
	}
	return nil
}
