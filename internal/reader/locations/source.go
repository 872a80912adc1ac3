package locations

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/target"
)

// Source returns a source file of the build, if the process's host has it, with a notice if it is not the one that was built.
func (f Finder) Source(request api.SourceRequest) (found api.Source, err error) {
	file, err := f.findFile(request.File, source.Pin{})
	if err != nil {
		return found, err
	}
	query := f.sourceQuery(file)
	found.Marks = f.marksOf(file)
	if request.Sum != "" {
		found.Marks = api.SourceMarks{Sum: request.Sum}
	}
	if found.Marks.Sum == "" && !f.Libraries.Contains(file) { // a library's version is in its path
		found.Unchecked = api.UncheckedSource(file)
	}
	if request.MarksOnly {
		return found, nil
	}
	query.Sum = found.Marks.Sum
	if found.Text, err = f.Host.find(query); err == nil && !found.Marks.Fit(found.Text) {
		found.Notice = api.ChangedSource(query.File)
	}
	return found, err
}

func (b *Build) sourceQuery(file string) target.SourceQuery {
	if b.Libraries.Contains(file) {
		return target.SourceQuery{File: file, GoVersion: b.file.Info.GoVersion}
	}
	return target.SourceQuery{File: file, Module: b.file.Info.Main.Path, InModule: b.fixedPart(file)}
}

// Digest is empty for a file of a plain build that its host lacks, or has another version of.
func (f Finder) Digest(file string) source.Digest {
	found, ok := f.digests.Load(file)
	if !ok {
		defer f.digests.TakeTurn(file)() // the processes of one stack often share their files
		found, ok = f.digests.Load(file)
	}
	if ok {
		return found
	}
	if found, ok = f.Annotations[f.moduleWith(file)].Digest(file); !ok {
		if text, ok := f.BuiltSource(file); ok {
			if found = source.DigestOf(text); found.Names != nil {
				found.Names.Unverified = !f.Libraries.Contains(file)
			}
		}
	}
	if f.Host.Unasked {
		return found
	}
	return f.digests.Store(file, found)
}

// BuiltSource returns a file if the process's host has it as it was built. A library's version is in its path.
func (f Finder) BuiltSource(file string) (string, bool) {
	text, err := f.Host.find(f.sourceQuery(file))
	return text, err == nil && (f.Libraries.Contains(file) || f.marksOf(file).Fit(text))
}
