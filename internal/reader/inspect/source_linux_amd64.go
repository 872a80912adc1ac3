package inspect

import (
	"errors"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/target"
)

// Source returns a source file of the build, if the process's host has it, with a notice if it is not the one that was built.
func (p *Process) Source(request api.SourceRequest) (found api.Source, err error) {
	s, err := p.symbols()
	if err != nil {
		return found, err
	}
	var query target.SourceQuery
	err = s.use(s.exe, func() error {
		file, err := s.findFile(request.File, pin{})
		if err == nil {
			query, found.Marks = s.sourceQuery(file), s.marksOf(file)
		}
		return err
	})
	if request.Sum != "" {
		found.Marks = api.SourceMarks{Sum: request.Sum}
	}
	if err != nil || request.MarksOnly {
		return found, err
	}
	query.Sum = found.Marks.Sum
	if found.Text, err = p.findSource(query); err == nil && !found.Marks.Fit(found.Text) {
		found.Notice = api.ChangedSource(query.File)
	}
	return found, err
}

func (s *symbols) sourceQuery(file string) target.SourceQuery {
	if s.libraries.contains(file) {
		return target.SourceQuery{File: file, GoVersion: s.exe.info.GoVersion}
	}
	return target.SourceQuery{File: file, Module: s.exe.info.Main.Path, InModule: s.fixedPart(file)}
}

// maxSourceFiles bounds the files whose digests one build remembers.
const maxSourceFiles = 256

// digest is empty for a file of a plain build that its host lacks, or has another version of.
func (p *Process) digest(s *symbols, file string) digest {
	found, ok := s.digests[file]
	if ok {
		return found
	}
	if found, ok = annotation(s.moduleWith(file).annotations, file); !ok {
		if text, ok := p.builtSource(s, file); ok {
			if found = digestOf(text); found.Names != nil {
				found.Names.Unverified = !s.libraries.contains(file)
			}
		}
	}
	if p.unasked {
		return found
	}
	if len(s.digests) >= maxSourceFiles {
		clear(s.digests)
	}
	s.digests[file] = found
	return found
}

// builtSource returns a file if the process's host has it as it was built. A library's version is in its path.
func (p *Process) builtSource(s *symbols, file string) (string, bool) {
	text, err := p.findSource(s.sourceQuery(file))
	return text, err == nil && (s.libraries.contains(file) || s.marksOf(file).Fit(text))
}

func (p *Process) findSource(query target.SourceQuery) (string, error) {
	text, err := p.target.Source(query)
	if errors.Is(err, target.ErrNotAsked) {
		p.unasked = true
	}
	return text, err
}
