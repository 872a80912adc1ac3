package inspect

import (
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
)

// CallSites gives the calls that are under way at each of some addresses of the executable's file, innermost first.
func (p *Process) CallSites(addrs []uint64) (_ [][]api.Frame, err error) {
	defer recoverInto(&err)
	s, err := p.tables()
	if err != nil {
		return nil, err
	}
	sites := make([][]api.Frame, len(addrs))
	for i, addr := range addrs {
		for _, call := range slices.DeleteFunc(stack.FramesAt(s.table, p.ToSymbols(addr)), isPlumbing) {
			sites[i] = append(sites[i], api.Frame{
				Function: symbols.DisplayName(call.Func.Name), Name: s.table.NameInSource(call.Func.Name), File: call.File, Line: call.Line,
				Library: s.libraries.Contains(call.File), Plumbing: s.libraries.IsStub(call.File),
			})
		}
	}
	return sites, nil
}
