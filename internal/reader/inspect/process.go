package inspect

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/reader/locations"
	"lull.example/lull/internal/reader/memory"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A Process reads one run of one program, whether it is frozen or a copy.
type Process struct {
	target target.Process
	build  *Build
	memory.Relocation
	host   locations.Host
	lacked []image.Range // see Lacked
}

// Open prepares to read a process of the build. It is quick, as it loads no symbols.
func (b *Build) Open(t target.Process) *Process {
	return &Process{target: t, build: b, Relocation: b.file.RelocationTo(t.Identity()), host: locations.Host{Process: t}}
}

// Unloaded returns a Process for what needs only the build: Resolve, whose addresses
// are then those of the file, and Source.
func (b *Build) Unloaded(findSource func(target.SourceQuery) (string, error)) *Process {
	unloaded := b.file.Unloaded()
	unloaded.FindSource = findSource
	return b.Open(unloaded)
}

func (p *Process) tables() (*tables, error) { return p.build.load() }

func (p *Process) newMemory() *memory.View {
	return memory.NewView(p.target, p.build.file, p.Relocation)
}

func (p *Process) finder(s *tables) locations.Finder {
	return locations.Finder{Build: s.locations, Host: &p.host}
}

// Source returns a source file of the build, if the process's host has it, with a notice if it is not the one that was built.
func (p *Process) Source(request api.SourceRequest) (_ api.Source, err error) {
	defer recoverInto(&err)
	s, err := p.tables()
	if err != nil {
		return api.Source{}, err
	}
	return p.finder(s).Source(request)
}

// CallRecords reads the process's caller context, for one walk.
func (p *Process) CallRecords() (*token.Process, error) { return p.callRecords(p.newMemory()) }

// callRecords reads the process's caller context. It fails with token.ErrNotWoven for a plain build.
func (p *Process) callRecords(mem *memory.View) (*token.Process, error) {
	if p.build.file.CallRecords == 0 {
		return nil, token.ErrNotWoven
	}
	return token.Open(mem, p.ToProcess(p.build.file.CallRecords))
}
