package copier

import (
	"encoding/binary"

	"lull.example/lull/internal/base/goruntime"
)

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

// MaxProcs returns the process's GOMAXPROCS as it is now, or 1 if that cannot be read.
func (p *Process) MaxProcs() int {
	var value [4]byte
	if _, err := p.mem.ReadAt(value[:], int64(p.maxProcs+p.bias)); err != nil || p.maxProcs == 0 {
		return 1
	}
	return max(1, int(int32(binary.LittleEndian.Uint32(value[:]))))
}
