package inspect

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

// Symbols lists the build's names of one kind. It reads nothing from the process.
func (p *Process) Symbols(request api.SymbolsRequest) (list api.SymbolList, err error) {
	filter, err := regexp.Compile(request.Filter)
	if err != nil {
		return list, err
	}
	s, err := p.symbols()
	if err != nil {
		return list, err
	}
	var names []string
	err = s.use(zeros{}, func() (err error) {
		switch request.Kind {
		case api.Functions:
			for i := range s.info.Functions {
				names = append(names, displayName(&s.info.Functions[i]))
			}
		case api.Globals:
			names = slices.Collect(maps.Keys(globalsByName(s.info)))
			names = slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, "..") }) // the compiler's own
		case api.Types:
			names, err = s.info.Types()
		default:
			err = fmt.Errorf("a build has funcs, vars and types, and no %.40q", request.Kind)
		}
		return err
	})
	names = slices.DeleteFunc(names, func(name string) bool { return !filter.MatchString(name) })
	slices.Sort(names)
	names = slices.Compact(names)
	shown := min(len(names), api.MaxSymbols)
	return api.SymbolList{Names: append([]string{}, names[:shown]...), More: len(names) - shown}, err
}
