package keep

// A consumer may keep the data of one message, and work on it in the turn of another. This file finds the stores of a package: the
// variables and fields that outlast a turn and are given such data. Code that reads one is not proven to work on its current message.

import (
	"go/ast"
	"go/token"
	"go/types"
	"maps"
	"slices"
	"strings"

	"golang.org/x/tools/go/types/typeutil"
)

// A cell is a variable, a field or the results of a function, by where it is declared. That is the same in every shard.
type cell = token.Pos

// anyMessage is the cell that stands for all messages.
const anyMessage cell = -1

// A graph has the cells to which each one's value may go.
type graph map[cell][]cell

func (g graph) add(from []cell, to cell) {
	for _, c := range from {
		if c != token.NoPos && to != token.NoPos {
			g[c] = append(g[c], to)
		}
	}
}

// spread adds to a set all that it reaches.
func spread(set map[cell]bool, graphs ...graph) map[cell]bool {
	var visit func(cell)
	visit = func(from cell) {
		for _, g := range graphs {
			for _, to := range g[from] {
				if !set[to] {
					set[to] = true
					visit(to)
				}
			}
		}
	}
	for c := range set {
		visit(c)
	}
	return set
}

func hasAny(set map[cell]bool, cells []cell) bool {
	return slices.ContainsFunc(cells, func(c cell) bool { return set[c] })
}

// A write puts values in a place, which is a store if its root outlasts a turn.
type write struct {
	from        []cell
	place, root cell
	list        cell // the place is a field of one of its elements
	isWhole     bool // the place is the root itself
}

// flows is where the values of a package may go, in any order of its statements.
type flows struct {
	path                       string
	assigned, passed, returned graph
	aliases, aliased           graph         // between a variable and those that refer into it, each way
	outer, given               map[cell]bool // variables that a turn uses from outside, and the other arguments of a message's function
	writes                     []write
	methods                    map[string][]*types.Func // the package's own, by name
	outerFields                map[cell]bool            // those that a turn reaches from an outer or a given variable
	elements                   graph                    // from a pointer to the lists whose element it points to
	filled                     graph                    // from a parameter to the variables whose addresses it is given
	callbacks
	counters
	writers
}

// stores is what the edits need of a package's flows.
type stores struct {
	places   map[cell]bool           // with the functions that return what those have
	current  map[cell]bool           // variables that may have the current message's data, and never a store's
	lasting  map[cell]bool           // variables that outlast a turn, or refer into one that does
	lists    map[cell]bool           // those whose elements have a field that is a store
	fetchers map[*ast.BlockStmt]bool // see findFetchers
}

func findStores(path string, shards []*shard) stores {
	hasMessages := slices.ContainsFunc(shards, func(s *shard) bool {
		for _, v := range s.Defs {
			if v != nil && isMessage(v.Type()) {
				return true
			}
		}
		return false
	})
	if !hasMessages {
		return stores{}
	}
	f := &flows{
		path: path, assigned: graph{}, passed: graph{}, returned: graph{}, aliases: graph{}, aliased: graph{}, elements: graph{}, filled: graph{},
		outer: map[cell]bool{}, given: map[cell]bool{}, outerFields: map[cell]bool{}, methods: methodsOf(shards),
		callbacks: callbacks{map[cell]*callback{}, nil, graph{}, map[cell][][]cell{}, graph{}},
		counters:  counters{map[string][]write{}, map[string]bool{}, map[cell]bool{}},
		writers:   writers{wraps: graph{}, buffers: map[cell]cell{}},
	}
	for _, s := range shards {
		for _, file := range s.files {
			ast.PreorderStack(file, nil, flowReader{f, s.Info}.visit)
		}
	}
	f.writeListedCounts()
	f.passToCallbacks()
	f.writeToBuffers()
	// Results come first, so that a helper which is given a message's data does not seem to return that to its other callers.
	data := spread(spread(map[cell]bool{anyMessage: true}, f.assigned, f.returned), f.assigned, f.passed)
	for code := f.takeCallbackTurn(data); code != nil; code = f.takeCallbackTurn(data) {
		in := slices.IndexFunc(shards, func(s *shard) bool { return s.has(code.Pos()) })
		flowReader{f, shards[in].Info}.turn(code, false)
	}
	fetchers, lists := f.findFetchers(shards, data), map[cell]bool{}
	maps.Copy(f.given, f.outer)
	lasting, places := spread(f.given, f.aliases), map[cell]bool{}
	carriers := f.withFilled(data, lasting)
	for _, w := range f.writes {
		if (f.outer[w.root] || lasting[w.root] && !w.isWhole) && hasAny(carriers, w.from) {
			for name := range spread(map[cell]bool{w.root: true}, f.aliased) {
				for _, list := range append(slices.Clip(f.elements[name]), w.list) {
					lists[list] = list != token.NoPos
				}
			}
			places[w.place] = true
			if !f.outer[w.place] { // it may be another name for the store
				maps.Copy(places, spread(map[cell]bool{w.place: true}, f.aliased))
			}
		}
	}
	for c := range spread(maps.Clone(places), f.assigned, f.returned) {
		delete(data, c)
		for _, result := range slices.Concat(f.returned[c], f.filled[c]) {
			places[result] = true
		}
	}
	return stores{places, data, lasting, lists, fetchers}
}

// withFilled returns the cells with messages' data, and the values of a turn that are given some part by part, as in x.id = id.
func (f *flows) withFilled(data, lasting map[cell]bool) map[cell]bool {
	all := maps.Clone(data)
	for size := 0; size < len(all); {
		size = len(all)
		filled := map[cell]bool{}
		for _, w := range f.writes {
			if w.root != token.NoPos && !lasting[w.root] && hasAny(all, w.from) {
				filled[w.root] = true
			}
		}
		maps.Copy(all, spread(spread(filled, f.aliased), f.assigned, f.passed))
	}
	return all
}

func methodsOf(shards []*shard) map[string][]*types.Func {
	methods := map[string][]*types.Func{}
	for _, s := range shards {
		for _, v := range s.Defs {
			if method, ok := v.(*types.Func); ok && method.Signature().Recv() != nil && !types.IsInterface(method.Signature().Recv().Type()) {
				methods[method.Name()] = append(methods[method.Name()], method)
			}
		}
	}
	return methods
}

// A flowReader reads the flows of one shard.
type flowReader struct {
	*flows
	*types.Info
}

func (r flowReader) visit(node ast.Node, around []ast.Node) bool {
	if e, ok := node.(ast.Expr); ok {
		r.noteListing(e, around[len(around)-1])
	}
	switch node := node.(type) {
	case *ast.Ident:
		r.name(node, around)
	case *ast.AssignStmt:
		for i, place := range node.Lhs {
			value := node.Rhs[min(i, len(node.Rhs)-1)]
			isSum := isNumber(r.TypeOf(place)) && (node.Tok != token.ASSIGN || is[*ast.BinaryExpr](value))
			if r.assign(place, value); isSum { // a total is no one message's work, but its key may be
				r.count(place)
			} else if node.Tok != token.DEFINE {
				r.write(place, value)
			}
		}
	case *ast.IncDecStmt:
		r.count(node.X)
	case *ast.ValueSpec:
		for i := 0; i < len(node.Names) && node.Values != nil; i++ {
			r.assign(node.Names[i], node.Values[min(i, len(node.Values)-1)])
		}
	case *ast.RangeStmt:
		r.noteIteration(node)
		r.assign(node.Key, node.X)
		r.assign(node.Value, node.X)
	case *ast.SendStmt:
		r.writeInto(node.Chan, r.sources(node.Value))
	case *ast.ReturnStmt:
		for _, value := range resultsAt(node, around) {
			r.returned.add(r.sources(value), functionAround(around))
			r.held.add(r.functionsIn(value), resultsOf(functionAround(around)))
		}
	case *ast.CallExpr:
		r.call(node)
		r.noteCallOfValue(node)
		r.pour(node)
		r.listWithin(node)
	case *ast.CompositeLit:
		r.structure(node)
	case *ast.FuncDecl:
		r.noteFunction(node.Name.Pos(), node, r.TypeOf(node.Name))
	case *ast.FuncLit:
		r.noteFunction(node.Pos(), node, r.TypeOf(node))
	}
	return true
}

// structure notes the functions and the writers that a literal puts in fields.
func (r flowReader) structure(literal *ast.CompositeLit) {
	typ := r.TypeOf(literal)
	if pointer, ok := typ.(*types.Pointer); ok { // its & is left out
		typ = pointer.Elem()
	}
	if !isKnown(typ) {
		return
	}
	fields, ok := typ.Underlying().(*types.Struct)
	for i := 0; ok && i < min(len(literal.Elts), fields.NumFields()); i++ {
		field, value := fields.Field(i).Pos(), literal.Elts[i]
		if keyed, ok := value.(*ast.KeyValueExpr); ok {
			field, value = cellOf(r.Info, keyed.Key), keyed.Value
		}
		r.held.add(r.functionsIn(value), field)
		r.wrap(field, value)
	}
}

// name notes a global, and the turn that a message's declaration begins.
func (r flowReader) name(name *ast.Ident, around []ast.Node) {
	v, ok := r.Defs[name].(*types.Var)
	if ok && v.Kind() == types.PackageVar {
		r.outer[v.Pos()] = true
	}
	if !ok || v.IsField() || !isMessage(v.Type()) {
		return
	}
	for _, turn := range slices.Backward(around) {
		switch turn := turn.(type) {
		case *ast.ForStmt:
			r.turn(turn.Body, true)
		case *ast.RangeStmt, *ast.FuncLit, *ast.FuncDecl:
			r.turn(turn, true)
		default:
			continue
		}
		return
	}
}

// turn notes what outlasts a turn. If that has no message, its arguments stand for one.
func (r flowReader) turn(turn ast.Node, hasMessage bool) {
	for node := range ast.Preorder(turn) {
		name, _ := node.(*ast.Ident)
		switch v, ok := r.Uses[name].(*types.Var); {
		case !ok || v.IsField() || isMessage(v.Type()):
		case v.Pos() < turn.Pos() || v.Pos() > turn.End():
			r.outer[v.Pos()] = true
		case v.Kind() == types.ParamVar && hasMessage || v.Kind() == types.RecvVar:
			r.given[v.Pos()] = true
		}
	}
	for node := range ast.Preorder(turn) {
		if field, ok := node.(*ast.SelectorExpr); ok && is[*types.Var](r.Uses[field.Sel]) {
			if root := cellOf(r.Info, rootOf(field)); r.outer[root] || r.given[root] {
				r.outerFields[cellOf(r.Info, field)] = true
			}
		}
	}
}

// functionAround returns the cell of the innermost function. That of a literal is the variable that is declared with it, if any.
func functionAround(around []ast.Node) cell {
	for i, node := range slices.Backward(around) {
		if function, ok := node.(*ast.FuncDecl); ok {
			return function.Name.Pos()
		}
		if is[*ast.FuncLit](node) {
			return around[i-1].Pos()
		}
	}
	return token.NoPos
}

// resultsAt returns the values of a return statement. Those of a bare one are its function's named results.
func resultsAt(stmt *ast.ReturnStmt, around []ast.Node) []ast.Expr {
	if stmt.Results != nil {
		return stmt.Results
	}
	for _, node := range slices.Backward(around) {
		switch function := node.(type) {
		case *ast.FuncDecl:
			return namesIn(function.Type.Results)
		case *ast.FuncLit:
			return namesIn(function.Type.Results)
		}
	}
	return nil
}

func namesIn(fields *ast.FieldList) (names []ast.Expr) {
	for i := 0; fields != nil && i < len(fields.List); i++ {
		for _, name := range fields.List[i].Names {
			names = append(names, name)
		}
	}
	return names
}

func (r flowReader) assign(place, value ast.Expr) {
	if place == nil {
		return
	}
	r.held.add(r.functionsIn(value), cellOf(r.Info, place))
	r.wrap(cellOf(r.Info, place), value)
	if carriesData(r.TypeOf(place)) {
		r.assigned.add(r.sources(value), cellOf(r.Info, place))
	}
	if name, ok := place.(*ast.Ident); ok && r.ObjectOf(name) != nil {
		r.alias(r.ObjectOf(name), value)
	}
}

// alias notes a variable through which a part of another can be changed.
func (r flowReader) alias(v types.Object, value ast.Expr) {
	if element, ok := withoutAddress(value).(*ast.IndexExpr); ok && element != value {
		r.elements.add([]cell{v.Pos()}, cellOf(r.Info, element))
	}
	value = withoutAddress(value)
	switch v.Type().Underlying().(type) {
	case *types.Pointer, *types.Map, *types.Slice, *types.Chan:
		r.aliases.add([]cell{cellOf(r.Info, rootOf(value))}, v.Pos())
		r.aliased.add([]cell{v.Pos()}, cellOf(r.Info, value))
	}
}

func (r flowReader) write(place, value ast.Expr) {
	var from []cell
	if carriesData(r.TypeOf(place)) && !isMessage(r.TypeOf(place)) { // a whole message says by itself whose it is
		from = r.sources(value)
	}
	if entry, ok := place.(*ast.IndexExpr); ok {
		from = append(from, r.sources(entry.Index)...)
	}
	r.writeInto(place, from)
	r.writes[len(r.writes)-1].isWhole = is[*ast.Ident](place)
}

func (r flowReader) writeInto(place ast.Expr, from []cell) {
	r.writes = append(r.writes, write{from: from, place: cellOf(r.Info, place), root: cellOf(r.Info, rootOf(place))})
	for field, ok := place.(*ast.SelectorExpr); ok; field, ok = field.X.(*ast.SelectorExpr) {
		if is[*ast.IndexExpr](field.X) {
			r.writes[len(r.writes)-1].list = cellOf(r.Info, field.X)
		}
	}
}

func (r flowReader) call(call *ast.CallExpr) {
	signature, ok := r.TypeOf(call.Fun).(*types.Signature) // that of a variable which is declared with a literal has the literal's parameters
	if !ok {
		return
	}
	method, _ := call.Fun.(*ast.SelectorExpr)
	if callee := typeutil.StaticCallee(r.Info, call); callee != nil && method != nil && callee.Signature().Recv() != nil {
		r.alias(callee.Signature().Recv(), method.X)
		r.passed.add(r.sources(method.X), callee.Signature().Recv().Pos())
	}
	fills := fillsOf(r.Info, call, r.path)
	if method != nil {
		r.callThroughInterface(method, call.Args)
		if maker, ok := method.X.(*ast.CallExpr); ok { // as in NewEncoder(&buffer).Encode(value)
			fills = append(fills, fillsOf(r.Info, maker, r.path)...)
		}
	}
	for _, f := range fills {
		if !isMessage(r.TypeOf(f.argument)) {
			r.writeInto(f.place, r.operands(call))
			r.writes[len(r.writes)-1].isWhole = is[*ast.Ident](f.place)
		}
	}
	for i := 0; i < len(call.Args) && signature.Params().Len() > 0; i++ {
		argument, parameter := call.Args[i], signature.Params().At(min(i, signature.Params().Len()-1))
		if parameter.Pkg() != nil && parameter.Pkg().Path() == r.path {
			r.alias(parameter, argument)
			r.held.add(r.functionsIn(argument), parameter.Pos())
			r.passed.add(r.sources(argument), parameter.Pos())
			if name, ok := withoutAddress(argument).(*ast.Ident); ok && name != argument { // it may be a result
				r.filled.add([]cell{parameter.Pos()}, cellOf(r.Info, name))
			}
		}
		if address, ok := argument.(*ast.UnaryExpr); ok && address.Op == token.AND { // the call may fill it, as a decoder does
			r.assigned.add(r.operands(call), cellOf(r.Info, address.X))
		} else if is[*types.Pointer](r.TypeOf(argument)) && types.IsInterface(parameter.Type()) {
			r.assigned.add(r.operands(call), cellOf(r.Info, argument))
		}
		if method != nil && isContainer(r.TypeOf(method.X), r.path) {
			r.writeInto(method.X, r.sources(argument))
		}
	}
}

// callThroughInterface takes a call of an interface's method for one of each method of the package that looks like it.
func (r flowReader) callThroughInterface(method *ast.SelectorExpr, arguments []ast.Expr) {
	abstract, ok := r.Uses[method.Sel].(*types.Func)
	if !ok || abstract.Signature().Recv() == nil || !types.IsInterface(abstract.Signature().Recv().Type()) {
		return
	}
	for _, own := range r.methods[abstract.Name()] {
		parameters := own.Signature().Params()
		if parameters.Len() != abstract.Signature().Params().Len() || own.Signature().Results().Len() != abstract.Signature().Results().Len() {
			continue
		}
		r.alias(own.Signature().Recv(), method.X)
		r.returned.add([]cell{own.Pos()}, abstract.Pos())
		r.held.add([]cell{own.Pos()}, abstract.Pos())
		for i := 0; i < len(arguments) && parameters.Len() > 0; i++ {
			parameter := parameters.At(min(i, parameters.Len()-1))
			r.alias(parameter, arguments[i])
			r.held.add(r.functionsIn(arguments[i]), parameter.Pos())
			r.passed.add(r.sources(arguments[i]), parameter.Pos())
		}
	}
}

// isContainer reports whether a type of another package is known only to hold what it is given.
func isContainer(typ types.Type, ownPath string) bool {
	if pointer, ok := typ.(*types.Pointer); ok {
		typ = pointer.Elem()
	}
	named, ok := types.Unalias(typ).(*types.Named)
	if !ok || named.Obj().Pkg() == nil {
		return false
	}
	path := named.Obj().Pkg().Path()
	isStandard := slices.Contains([]string{"bytes.Buffer", "strings.Builder", "sync.Map", "sync/atomic.Value"}, path+"."+named.Obj().Name())
	return isStandard || strings.HasPrefix(path, "container/") || path != ownPath && named.TypeArgs().Len() > 0 && !takesContext(named)
}

// takesContext tells a generic client from a generic container.
func takesContext(named *types.Named) bool {
	for method := range named.Origin().Methods() {
		if parameters := method.Signature().Params(); parameters.Len() > 0 && isNamed(parameters.At(0).Type(), "context", "Context") {
			return true
		}
	}
	return types.IsInterface(named)
}

// sources returns the cells from which a value may have data.
func (r flowReader) sources(value ast.Expr) []cell {
	if entry, ok := value.(*ast.KeyValueExpr); ok {
		if !r.Types[entry.Key].IsValue() { // it names a field
			return r.sources(entry.Value)
		}
		return r.operands(entry)
	}
	typ := r.TypeOf(value)
	switch {
	case !carriesData(typ) || isMeasure(value):
		return nil
	case isMessage(firstType(typ)):
		return []cell{anyMessage}
	}
	if literal, ok := value.(*ast.FuncLit); ok {
		return append(r.operands(value), r.captures(literal)...)
	}
	return append(r.operands(value), cellOf(r.Info, value))
}

// captures returns the sources of the local variables that a literal uses from the functions around it.
func (r flowReader) captures(literal *ast.FuncLit) (cells []cell) {
	for node := range ast.Preorder(literal.Body) {
		name, _ := node.(*ast.Ident)
		if v, ok := r.Uses[name].(*types.Var); ok && !v.IsField() && v.Kind() != types.PackageVar && v.Pos() < literal.Pos() {
			cells = append(cells, r.sources(name)...)
		}
	}
	return cells
}

// operands returns the sources of the expressions within a node.
func (r flowReader) operands(whole ast.Node) (cells []cell) {
	ast.Inspect(whole, func(node ast.Node) bool {
		part, isExpr := node.(ast.Expr)
		if isExpr && node != whole {
			cells = append(cells, r.sources(part)...)
		}
		return !isExpr || node == whole
	})
	return cells
}

// cellOf returns the variable, field or function that an expression names, or that it is an element of.
func cellOf(info *types.Info, e ast.Expr) cell {
	switch e := e.(type) {
	case *ast.Ident:
		if v := info.ObjectOf(e); is[*types.Var](v) || is[*types.Func](v) {
			return v.Pos()
		}
	case *ast.SelectorExpr:
		return cellOf(info, e.Sel)
	case *ast.IndexExpr:
		return cellOf(info, e.X)
	case *ast.StarExpr:
		return cellOf(info, e.X)
	case *ast.ParenExpr:
		return cellOf(info, e.X)
	}
	return token.NoPos
}

// carriesData is false for the types that cannot say what to work on.
func carriesData(typ types.Type) bool {
	if results, ok := typ.(*types.Tuple); ok {
		return slices.ContainsFunc(slices.Collect(results.Variables()), func(v *types.Var) bool { return carriesData(v.Type()) })
	}
	if !isKnown(typ) || isNamed(typ, "context", "Context") || isNamed(typ, "time", "Time") || types.Identical(typ, types.Universe.Lookup("error").Type()) {
		return false
	}
	basic, isBasic := typ.Underlying().(*types.Basic)
	return len(parts(typ)) > 0 && (!isBasic || basic.Info()&types.IsBoolean == 0)
}

func isNamed(typ types.Type, path, name string) bool {
	named, ok := types.Unalias(typ).(*types.Named)
	return ok && named.Obj().Name() == name && named.Obj().Pkg() != nil && named.Obj().Pkg().Path() == path
}

func isNumber(typ types.Type) bool {
	if !isKnown(typ) {
		return false
	}
	basic, ok := typ.Underlying().(*types.Basic)
	return ok && basic.Info()&types.IsNumeric != 0
}

// isMeasure reports whether an expression uses a value without its contents, as len(x) and x[:0] do.
func isMeasure(e ast.Expr) bool {
	if slice, ok := e.(*ast.SliceExpr); ok {
		return slice.High != nil && types.ExprString(slice.High) == "0"
	}
	call, ok := e.(*ast.CallExpr)
	if !ok {
		return false
	}
	name, ok := call.Fun.(*ast.Ident)
	return ok && slices.Contains([]string{"len", "cap", "delete", "clear", "close"}, name.Name)
}
