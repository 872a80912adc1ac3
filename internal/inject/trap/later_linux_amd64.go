package trap

import (
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/inject/tracee"
)

// Guarded lists the libraries that GuardLibraries has looked at.
func (p *Process) Guarded() []string { return p.guarded }

// UnguardedSince is Unguarded for the libraries that the process has loaded since some were guarded.
// Their threads may be anywhere, so their instructions can be given no detours.
func (p *Process) UnguardedSince(guarded []string) string {
	if len(guarded) == 0 { // it has no loader
		return ""
	}
	for _, m := range p.libraryCode() {
		name := strings.TrimSuffix(m.Path, " (deleted)")
		if !path.IsAbs(name) || slices.Contains(guarded, name) || otherLibcName().MatchString(path.Base(name)) {
			continue
		}
		file, err := m.Open(p.pid)
		if err != nil { // it is code that the process has made, or its file has gone
			continue
		}
		calls, _ := libraryCalls.OfFile(file, readOwnCalls) // a file that is no library has no calls
		if _ = file.Close(); calls.maySetSignals {
			return path.Base(name)
		}
	}
	return ""
}

// libraryCode lists the code that the process has now from other files than its program's.
func (p *Process) libraryCode() []tracee.Mapping {
	mappings, _ := tracee.Mappings(p.pid) // one that has ended has none
	if !p.use() {
		return nil
	}
	defer p.done()
	return slices.DeleteFunc(mappings, func(m tracee.Mapping) bool { return !p.isLibraryCode(m) })
}
