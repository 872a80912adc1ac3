package inspect

import (
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
)

// CallSites names some addresses of the executable's file. Of the calls that are inlined at each, it gives the innermost
// in the program's own code, or else the innermost as a library's. A frame is empty if its address is in no function.
func (p *Process) CallSites(addrs []uint64) (_ []api.Frame, err error) {
	defer recoverInto(&err)
	s, err := p.tables()
	if err != nil {
		return nil, err
	}
	sites := make([]api.Frame, len(addrs))
	for i, addr := range addrs {
		calls := slices.DeleteFunc(stack.FramesAt(s.table, p.ToSymbols(addr)), isPlumbing)
		if len(calls) == 0 {
			continue
		}
		own := slices.IndexFunc(calls, func(f stack.Frame) bool { return s.libraries.IsOwn(f.File) })
		call := calls[max(own, 0)]
		sites[i] = api.Frame{Function: symbols.DisplayName(call.Func.Name), File: call.File, Line: call.Line, Library: own < 0}
	}
	return sites, nil
}
