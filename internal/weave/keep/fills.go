package keep

// A call may put data in a variable whose address it takes as an interface. The flows do not follow that, so its name must say what it does.

import (
	"go/ast"
	"go/token"
	"go/types"
	"regexp"

	"golang.org/x/tools/go/types/typeutil"
)

var (
	replacingCall = regexp.MustCompile(`^(?i:unmarshal|decode|parse|[sf]?scan)`)
	addingCall    = regexp.MustCompile(`^(fmt\.Fprint\w*|container/heap\.Push|io\.(WriteString|Copy)|encoding/binary\.Write)$`)
)

// A fill is an argument that a call may write to. If the call neither replaces nor adds, it may also read what was there.
type fill struct {
	argument, place ast.Expr
	replaces, adds  bool
}

func fillsOf(info *types.Info, call *ast.CallExpr, ownPath string) (fills []fill) {
	callee, isFunction := typeutil.Callee(info, call).(*types.Func)
	if !isFunction || callee.Pkg() == nil || callee.Pkg().Path() == ownPath || callee.Signature().Params().Len() == 0 {
		return nil
	}
	if method, ok := call.Fun.(*ast.SelectorExpr); ok && callee.Name() == "Add" && mapOf(info.TypeOf(method.X)) != nil { // as of url.Values
		return []fill{{method.X, method.X, false, true}}
	}
	if name := callee.FullName(); (name == "maps.Copy" || name == "maps.Insert") && len(call.Args) > 0 {
		return []fill{{call.Args[0], call.Args[0], false, true}}
	}
	parameters := callee.Signature().Params()
	for i, argument := range call.Args {
		f := fill{argument, argument, replacingCall.MatchString(callee.Name()), i == 0 && addingCall.MatchString(callee.FullName())}
		parameter := parameters.At(min(i, parameters.Len()-1)).Type()
		if list, ok := parameter.(*types.Slice); ok && f.replaces {
			parameter = list.Elem()
		}
		if !is[*types.Pointer](info.TypeOf(argument)) || !types.IsInterface(parameter) {
			continue
		}
		holds := isContainer(info.TypeOf(argument), ownPath)
		f.replaces = f.replaces && !holds // a buffer is what a decoder reads
		if address, ok := argument.(*ast.UnaryExpr); ok && address.Op == token.AND {
			f.place = address.X
		} else if !f.replaces && !holds && callee.Pkg().Path() != "container/heap" {
			continue // it may be a file or a client
		}
		f.replaces = f.replaces && is[*ast.Ident](f.place) // an element or a field leaves the rest as it was
		fills = append(fills, f)
	}
	return fills
}
