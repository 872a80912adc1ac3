package inspect

import "lull.example/lull/internal/target"

// NeededSources lists the files that only the process's host can give.
func (p *Process) NeededSources() (own, libraries []target.SourceQuery, err error) {
	defer recoverInto(&err)
	s, err := p.tables()
	if err == nil {
		own, libraries = p.finder(s).NeededSources()
	}
	return own, libraries, err
}
