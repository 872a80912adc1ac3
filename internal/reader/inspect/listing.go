package inspect

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/symbols"
)

// Symbols lists the build's names of one kind. It reads nothing from the process.
func (p *Process) Symbols(request api.SymbolsRequest) (list api.SymbolList, err error) {
	defer recoverInto(&err)
	filter, err := regexp.Compile(request.Filter)
	if err != nil {
		return list, err
	}
	s, err := p.tables()
	if err != nil {
		return list, err
	}
	var names []string
	isOwn := func(name string) bool {
		return s.locations.Libraries.OwnsPackage(expr.Unescape(symbols.PackageOf(name))) && !strings.Contains(name, "._cgo_") // which cgo has generated
	}
	switch request.Kind {
	case api.Functions:
		for _, fn := range s.table.Funcs() {
			names = append(names, symbols.DisplayName(fn.Name))
		}
	case api.Globals:
		for global := range s.table.Globals() {
			names = append(names, global.Name)
		}
		names = slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, "..") }) // the compiler's own
	case api.Types:
		names = s.table.TypeNames()
	case api.Files:
		names, isOwn = slices.DeleteFunc(slices.Clone(s.table.Files()), isNotGoSource), s.locations.Libraries.IsOwn
	default:
		err = fmt.Errorf("a build has funcs, vars, types and sources, and no %.40q", request.Kind)
	}
	if request.Own {
		names = slices.DeleteFunc(names, func(name string) bool { return !isOwn(name) })
	}
	if request.Kind != api.Files {
		for i := range names {
			names[i] = expr.Unescape(names[i])
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !filter.MatchString(name) })
	slices.Sort(names)
	names = slices.Compact(names)
	shown := min(len(names), api.MaxSymbols)
	return api.SymbolList{Names: append([]string{}, names[:shown]...), More: len(names) - shown}, err
}

// isNotGoSource also holds for the files that cgo and lull build generate, whose names begin with an underscore.
func isNotGoSource(file string) bool {
	return path.Ext(file) != ".go" || strings.HasPrefix(path.Base(file), "_")
}
