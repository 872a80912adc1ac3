package inspect

import (
	"time"

	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A Process reads one run of one program, whether it is frozen or a copy.
type Process struct {
	target target.Process
	local  *target.Local // the same, if it is on this host, where it may be running
	build  *Build
	relocation
	// unasked says that its host could not be asked for some source, so the lack of that must not be remembered.
	unasked bool
}

// Open prepares to read a process of the build. It is quick, as it loads no symbols.
func (b *Build) Open(t target.Process) *Process {
	local, _ := t.(*target.Local)
	return &Process{target: t, local: local, build: b, relocation: b.relocationTo(t.Identity())}
}

// Unloaded returns a Process for what needs only the build: Resolve, whose addresses
// are then those of the file, and Source.
func (b *Build) Unloaded(findSource func(target.SourceQuery) (string, error)) *Process {
	unloaded := target.Unloaded{Entry: b.entry - b.bias, FindSource: findSource}
	for _, plugin := range b.plugins {
		unloaded.Plugins = append(unloaded.Plugins, plugin.bias-pieBias)
	}
	return b.Open(unloaded)
}

func (p *Process) symbols() (*symbols, error) { return p.build.load() }

func (p *Process) newMemory() *memory {
	return &memory{
		target:     p.target,
		running:    p.local != nil,
		exe:        p.build.executable,
		relocation: p.relocation,
		pages:      map[uint64]*[pageSize]byte{},
		deadline:   time.Now().Add(maxReadTime),
	}
}

// CallRecords reads the process's caller context. It fails with
// token.ErrNotWoven for a plain build.
func (p *Process) CallRecords() (*token.Process, error) { return p.callRecords(nil) }

// callRecords reads through mem, or straight from the process if mem is nil.
func (p *Process) callRecords(mem *memory) (*token.Process, error) {
	core := p.toProcess(p.build.callRecords)
	switch {
	case core == 0:
		return nil, token.ErrNotWoven
	case mem == nil && p.local != nil:
		return token.Open(p.local, core)
	case mem == nil:
		mem = p.newMemory()
	}
	return token.Open(mem, core)
}

// WriteAt writes the process's memory, for the methods of token.Process that do.
func (p *Process) WriteAt(data []byte, addr int64) (int, error) { return p.local.WriteAt(data, addr) }

func (p *Process) isFrozen() bool {
	_, err := p.target.Frozen()
	return err == nil
}
