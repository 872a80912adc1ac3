package copier

import (
	"errors"
	"runtime/debug"

	"lull.example/lull/internal/image/functab"
)

var errNoTable = errors.New("the runtime's table of functions cannot be read")

// CallsAt returns the calls that are under way at an address of the executable's file, innermost first.
func (p *Process) CallsAt(addr uint64) (calls []functab.Call, _ error) {
	if known, ok := p.learnt.calls.Load(addr); ok {
		return known.([]functab.Call), nil
	}
	c, err := p.begin(p.readLive, Options{}, 1)
	if err != nil {
		return nil, err
	}
	defer c.end()
	table := c.functionTable()
	if f, found := table.Find(addr + p.bias); found {
		calls = f.CallsAt(addr + p.bias)
	}
	if c.tables.failed {
		return nil, errNoTable
	}
	const callBytes = 256
	if c.mayLearn(callBytes * len(calls)) {
		p.learnt.calls.Store(addr, calls)
	}
	return calls, nil
}

// Origins returns the path of the runtime's proc.go as the build has it, and what the build says of its modules.
func (p *Process) Origins() (runtimeFile string, _ *debug.BuildInfo, _ error) {
	calls, _ := p.CallsAt(p.gAllocator.Addr)
	if len(calls) == 0 {
		return "", nil, errNoTable
	}
	return calls[len(calls)-1].File, p.info, nil
}
