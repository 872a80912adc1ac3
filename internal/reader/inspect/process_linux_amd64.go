package inspect

import (
	"time"

	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A Process reads one run of one program, whether it is frozen or a copy.
type Process struct {
	target target.Process
	build  *Build
	relocation
	// unasked says that its host could not be asked for some source, so the lack of that must not be remembered.
	unasked bool
}

// Open prepares to read a process of the build. It is quick, as it loads no symbols.
func (b *Build) Open(t target.Process) *Process {
	return &Process{target: t, build: b, relocation: b.relocationTo(t.Identity())}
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
		exe:        p.build.executable,
		relocation: p.relocation,
		deadline:   time.Now().Add(maxReadTime),
	}
}

// CallRecords reads the process's caller context, for one walk.
func (p *Process) CallRecords() (*token.Process, error) { return p.callRecords(p.newMemory()) }

// callRecords reads the process's caller context. It fails with token.ErrNotWoven for a plain build.
func (p *Process) callRecords(mem *memory) (*token.Process, error) {
	if p.build.callRecords == 0 {
		return nil, token.ErrNotWoven
	}
	return token.Open(mem, p.toProcess(p.build.callRecords))
}
