package keep

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"

	"golang.org/x/tools/go/types/typeutil"
)

// The compiler inlines a function whose nodes and calls come within a budget. An edit would take a
// small one past it, so those are left alone. A wrong estimate costs speed or reach, and never truth.
const (
	inlineBudget = 80
	callCost     = 57 // of a call that is not inlined
)

// costs estimates what the compiler will inline. It serves one shard.
type costs struct {
	*types.Info
	declared map[token.Pos]declaration // by the position of its name; all shards share it
	known    map[*ast.FuncDecl]int
	leading  map[*ast.FuncDecl]bool // see leadsOn
}

// A declaration is that of one of the package's functions.
type declaration struct {
	*ast.FuncDecl
	info *types.Info // of the shard that has its body
	// isCalled says that the package calls it by name.
	isCalled bool
}

func indexFunctions(shards []*shard) map[token.Pos]declaration {
	declared := map[token.Pos]declaration{}
	for _, s := range shards {
		for _, file := range s.files {
			for _, decl := range file.Decls {
				if fn, ok := decl.(*ast.FuncDecl); ok {
					declared[fn.Name.Pos()] = declaration{fn, s.Info, slices.ContainsFunc(shards, func(caller *shard) bool { return caller.called[fn.Name.Pos()] })}
				}
			}
		}
	}
	return declared
}

// within returns the costs that can look into a function's body.
func (c *costs) within(fn declaration) *costs { return &costs{fn.info, c.declared, c.known, c.leading} }

// mayBeInlined reports false for a function that is too large, or is only used as a value or through an interface.
func (c *costs) mayBeInlined(fn *ast.FuncDecl, inMain bool) bool {
	return c.ofFunction(fn) <= inlineBudget && (c.declared[fn.Name.Pos()].isCalled || fn.Name.IsExported() && !inMain)
}

func hasComment(fn *ast.FuncDecl, wanted func(text string) bool) bool {
	return fn.Doc != nil && slices.ContainsFunc(fn.Doc.List, func(c *ast.Comment) bool { return wanted(c.Text) })
}

const noInline = "//go:noinline"

func isNeverInlined(fn *ast.FuncDecl) bool {
	return hasComment(fn, func(text string) bool { return text == noInline })
}

// hasPragma reports whether a function may have limits on its frame.
func hasPragma(fn *ast.FuncDecl) bool {
	return hasComment(fn, func(text string) bool {
		name, isPragma := strings.CutPrefix(strings.Fields(text)[0], "//go:")
		return isPragma && !slices.Contains([]string{"noinline", "generate", "fix", "linkname"}, name)
	})
}

// ofFunction errs on the low side.
func (c *costs) ofFunction(fn *ast.FuncDecl) int {
	cost, known := c.known[fn]
	if known {
		return cost
	}
	if c.known[fn] = inlineBudget + 1; fn.Body == nil || isNeverInlined(fn) { // which also serves a recursion
		return c.known[fn]
	}
	ast.Inspect(fn.Body, func(node ast.Node) bool {
		switch node := node.(type) {
		case nil, *ast.BlockStmt, *ast.ExprStmt, *ast.ParenExpr, *ast.Field, *ast.FieldList, *ast.GenDecl:
			return true
		case *ast.GoStmt, *ast.DeferStmt:
			cost += inlineBudget
		case *ast.FuncLit:
			cost += 15
			return false
		case *ast.CallExpr:
			cost += c.ofCall(node)
		case *ast.SelectorExpr: // its name and its operand make two
			return true
		case ast.Expr:
			if known := c.Types[node]; known.IsType() || known.IsBuiltin() {
				return false
			} else if known.Value != nil {
				cost++
				return false
			}
		}
		cost++
		return cost <= 2*inlineBudget // no more need be known
	})
	c.known[fn] = cost
	return cost
}

// smallPackages have functions that are nearly all inlined.
var smallPackages = []string{"cmp", "encoding/binary", "math", "math/bits", "sync/atomic", "unicode", "unicode/utf8", "unicode/utf16"}

// ofCall leaves out its operands.
func (c *costs) ofCall(call *ast.CallExpr) int {
	if known := c.Types[call.Fun]; known.IsType() || known.IsBuiltin() {
		return 0
	}
	callee := typeutil.StaticCallee(c.Info, call)
	if callee == nil {
		return callCost
	}
	if fn, ok := c.declared[callee.Pos()]; ok {
		if cost := c.within(fn).ofFunction(fn.FuncDecl); cost <= inlineBudget {
			return cost
		}
		return callCost
	}
	// Export data says what another package's function costs, but go/types does not pass that on.
	switch signature := callee.Signature(); {
	case callee.Pkg() != nil && slices.Contains(smallPackages, callee.Pkg().Path()), signature.Params().Len() == 0 && signature.Results().Len() == 1 && !returnsError(signature):
		return 8
	case signature.Variadic(), returnsError(signature), servesRequest(signature):
		return callCost
	}
	return realCall
}

// mayInline errs toward true for a function of another package.
func (c *costs) mayInline(call *ast.CallExpr) bool {
	if !isKnown(c.TypeOf(call.Fun)) { // as when the export data is of a newer Go
		return true
	}
	callee := typeutil.StaticCallee(c.Info, call)
	if callee == nil { // the compiler follows a literal to its call if one variable holds it
		return is[*ast.Ident](call.Fun) && !c.Types[call.Fun].IsBuiltin()
	}
	fn, isOwn := c.declared[callee.Pos()]
	return !isOwn || c.within(fn).ofFunction(fn.FuncDecl) <= inlineBudget
}

// realCall is the least cost of a call that probably leads to a frame.
const realCall = 35

func returnsError(signature *types.Signature) bool {
	results := signature.Results()
	return results.Len() > 0 && results.At(results.Len()-1).Type() == errorType
}

var errorType = types.Universe.Lookup("error").Type()

func servesRequest(signature *types.Signature) bool {
	return slices.ContainsFunc(slices.Collect(signature.Params().Variables()), func(parameter *types.Var) bool {
		name := typeName(parameter.Type())
		return name == "Context" || strings.HasSuffix(name, "Request")
	})
}

// typeName is T for T and *T, and empty for a type with no name.
func typeName(typ types.Type) string {
	if pointer, ok := typ.(*types.Pointer); ok {
		typ = pointer.Elem()
	}
	if named, ok := typ.(interface{ Obj() *types.TypeName }); ok {
		return named.Obj().Name()
	}
	return ""
}

// callsIn reports whether some code probably calls, or waits. It leaves out the literals in it.
func (c *costs) callsIn(code ast.Node) (found bool) {
	if code == nil {
		return false
	}
	ast.Inspect(code, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncLit:
			return false
		case *ast.GoStmt, *ast.SelectStmt, *ast.SendStmt:
			found = true
		case *ast.UnaryExpr:
			found = found || node.Op == token.ARROW
		case *ast.RangeStmt:
			typ := c.TypeOf(node.X)
			found = found || !isKnown(typ) || is[*types.Chan](typ.Underlying()) || is[*types.Signature](typ.Underlying())
		case *ast.CallExpr:
			found = found || c.ofCall(node) >= realCall
		}
		return !found
	})
	return found
}

// leadsOn reports whether some code may wait, or call what is not known to only compute. Then its frame
// can be on a request's stack for long, and under any breakpoint.
func (c *costs) leadsOn(code ast.Node) (found bool) {
	ast.Inspect(code, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt, *ast.SelectStmt, *ast.SendStmt, *ast.FuncLit:
			found = true
		case *ast.UnaryExpr:
			found = found || node.Op == token.ARROW
		case *ast.CallExpr:
			found = found || c.callLeadsOn(node)
		}
		return !found
	})
	return found
}

// computingPackages are among the standard ones whose functions neither wait nor call back.
var computingPackages = []string{"bytes", "errors", "fmt", "math", "reflect", "slices", "strconv", "strings"}

func (c *costs) callLeadsOn(call *ast.CallExpr) bool {
	if c.ofCall(call) == 0 {
		return false
	}
	callee := typeutil.StaticCallee(c.Info, call)
	if callee == nil {
		return !isOnNumbers(c.TypeOf(call.Fun))
	}
	fn, ok := c.declared[callee.Pos()]
	if !ok || fn.Body == nil {
		return c.ofCall(call) >= realCall && !isOnNumbers(callee.Type()) && (callee.Pkg() == nil || !slices.Contains(computingPackages, callee.Pkg().Path()))
	}
	if _, known := c.leading[fn.FuncDecl]; !known {
		c.leading[fn.FuncDecl] = false // for a recursion
		c.leading[fn.FuncDecl] = c.within(fn).leadsOn(fn.Body)
	}
	return c.leading[fn.FuncDecl]
}

// isOnNumbers reports whether a function takes and gives only plain numbers and errors, as those that run for each byte do.
func isOnNumbers(typ types.Type) (hasNumber bool) {
	signature, ok := typ.(*types.Signature)
	if !ok {
		return false
	}
	for _, v := range slices.Concat(slices.Collect(signature.Params().Variables()), slices.Collect(signature.Results().Variables())) {
		basic, _ := v.Type().(*types.Basic)
		if basic != nil && basic.Info()&types.IsNumeric != 0 {
			hasNumber = true
		} else if v.Type() != errorType {
			return false
		}
	}
	return hasNumber
}

// alwaysCalls reports whether a block has a call that is under no condition.
func (c *costs) alwaysCalls(block *ast.BlockStmt) bool {
	return slices.ContainsFunc(block.List, func(stmt ast.Stmt) bool {
		switch stmt := stmt.(type) {
		case *ast.IfStmt:
			return c.callsIn(stmt.Init) || c.callsIn(stmt.Cond)
		case *ast.SwitchStmt:
			return c.callsIn(stmt.Init) || c.callsIn(stmt.Tag)
		case *ast.TypeSwitchStmt:
			return c.callsIn(stmt.Init) || c.callsIn(stmt.Assign)
		case *ast.ForStmt, *ast.RangeStmt, *ast.LabeledStmt:
			return false
		}
		return c.callsIn(stmt)
	})
}
