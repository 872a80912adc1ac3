package copier

import "lull.example/lull/internal/base/goruntime"

// Tables finds the runtime's tables. The result is zero if they cannot be found.
func (p *Process) Tables() goruntime.Tables {
	if p.arenaTable.Load() == 0 {
		c, err := p.begin(p.readLive, Options{}, 1) // which looks for the arenas
		if err != nil {
			return goruntime.Tables{}
		}
		c.end()
	}
	g, err := p.layoutOfG()
	if err != nil || p.arenaTable.Load() == 0 {
		return goruntime.Tables{}
	}
	return goruntime.Tables{Arenas: p.arenaTable.Load(), AllGs: p.allGoroutines + p.bias, G: g}
}
