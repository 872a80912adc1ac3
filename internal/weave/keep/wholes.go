package keep

// Another package that is given a whole struct, as an encoder is, may read all its fields.

import (
	"go/ast"
	"go/types"
	"regexp"
	"slices"

	"golang.org/x/tools/go/types/typeutil"
)

// passiveCall matches the functions that only log a value or hold it.
var passiveCall = regexp.MustCompile(`^(\(\*?)?(context\.|log\.|log/slog\.|fmt\.(Print|Errorf))`)

// wholesGiven returns the arguments that a function of another package takes as values of any type.
func wholesGiven(info *types.Info, call *ast.CallExpr, ownPath string) (wholes []ast.Expr) {
	callee, ok := typeutil.Callee(info, call).(*types.Func)
	if !ok || callee.Pkg() == nil || callee.Pkg().Path() == ownPath || passiveCall.MatchString(callee.FullName()) {
		return nil
	}
	for i, argument := range call.Args {
		if typ := parameterOf(callee.Signature(), i); typ != nil {
			if methods, ok := typ.Underlying().(*types.Interface); ok && methods.Empty() {
				wholes = append(wholes, argument)
			}
		}
	}
	return wholes
}

// parameterOf returns the type that an argument is given as, or nil.
func parameterOf(signature *types.Signature, argument int) types.Type {
	last := signature.Params().Len() - 1
	if signature.Variadic() && argument >= last {
		if list, ok := signature.Params().At(last).Type().(*types.Slice); ok {
			return list.Elem()
		}
	}
	if argument > last {
		return nil
	}
	return signature.Params().At(argument).Type()
}

// eachField visits the fields within a value, or within what it points to, each with the path to its struct. It enters those for which visit is true.
func eachField(typ types.Type, path string, visit func(field *types.Var, owner string) bool) {
	if pointer, ok := typ.(*types.Pointer); ok {
		typ = pointer.Elem()
	}
	if !isKnown(typ) {
		return
	}
	fields, ok := typ.Underlying().(*types.Struct)
	for i := 0; ok && i < fields.NumFields(); i++ {
		if field := fields.Field(i); visit(field, path) && !is[*types.Pointer](field.Type()) {
			eachField(field.Type(), path+"."+field.Name(), visit)
		}
	}
}

// hasStoreWithin reports whether a value that outlasts a turn has a field with an earlier message's data.
func (m *messageEditor) hasStoreWithin(value ast.Expr, fresh []spot) (has bool) {
	if value = withoutAddress(value); !m.stores.lasting[cellOf(m.Info, rootOf(value))] || m.isFresh(value, fresh) {
		return false
	}
	eachField(m.TypeOf(value), types.ExprString(value), func(field *types.Var, owner string) bool {
		isStale := !slices.Contains(fresh, spot{field.Pos(), owner})
		has = has || isStale && m.stores.places[field.Pos()]
		return isStale
	})
	return has
}
