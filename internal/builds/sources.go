package builds

import (
	"archive/zip"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/target"
)

// maxSourceBytes bounds one part of a build's source, since a host may send anything.
const maxSourceBytes = 256 << 20

// Sources is a folder with an archive for each part of a build's source.
type Sources string

// A SourcePart is some of a build's files. The program's own are few, and are kept first.
type SourcePart string

// The parts, which end the archives' names.
const (
	OwnSource     SourcePart = ".own"
	LibrarySource SourcePart = ".libraries"
)

// SourceParts has them all.
var SourceParts = []SourcePart{OwnSource, LibrarySource}

// Path returns where a part is, if it has been kept.
func (s Sources) Path(id target.BuildID, part SourcePart) string {
	return filepath.Join(string(s), string(id)+string(part))
}

// Has reports whether a part has been kept.
func (s Sources) Has(id target.BuildID, part SourcePart) bool {
	_, err := os.Stat(s.Path(id, part))
	return err == nil
}

// Keep stores the files that find has, unless it fails.
func (s Sources) Keep(id target.BuildID, part SourcePart, files []target.SourceQuery, find func(target.SourceQuery) (text string, found bool, err error)) error {
	if len(files) == 0 {
		return nil
	}
	return s.put(id, part, func(to io.Writer) error { return pack(to, files, find) })
}

// Import stores a part's archive, unless the part is here.
func (s Sources) Import(id target.BuildID, part SourcePart, from io.Reader) error {
	return s.put(id, part, func(to io.Writer) error { _, err := io.Copy(to, from); return err })
}

func (s Sources) put(id target.BuildID, part SourcePart, fill func(io.Writer) error) error {
	if !id.IsValid() || s.Has(id, part) {
		return nil
	}
	if err := statefile.MakeFolder(string(s)); err != nil {
		return err
	}
	draft, err := statefile.Begin(string(s))
	if err != nil {
		return err
	}
	defer draft.Close()
	if err := fill(draft); err != nil {
		return err
	}
	return draft.Commit(s.Path(id, part))
}

func pack(to io.Writer, files []target.SourceQuery, find func(target.SourceQuery) (string, bool, error)) error {
	archive, size := zip.NewWriter(to), 0
	for _, file := range files {
		text, found, err := find(file)
		if size += len(text); found && size <= maxSourceBytes {
			var entry io.Writer
			if entry, err = archive.Create(file.File); err == nil {
				_, err = io.WriteString(entry, text)
			}
		}
		if err != nil {
			return err
		}
	}
	return archive.Close()
}

// Get returns a file, or fails with fs.ErrNotExist.
func (s Sources) Get(id target.BuildID, file string) (string, error) {
	for _, part := range SourceParts {
		if text, err := s.read(id, part, file); !errors.Is(err, fs.ErrNotExist) {
			return text, err
		}
	}
	return "", fs.ErrNotExist
}

func (s Sources) read(id target.BuildID, part SourcePart, file string) (string, error) {
	if !id.IsValid() {
		return "", fs.ErrNotExist
	}
	archive, err := zip.OpenReader(s.Path(id, part))
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) { // nothing is unpacked to its path
		return "", err
	}
	defer archive.Close()
	i := slices.IndexFunc(archive.File, func(entry *zip.File) bool { return entry.Name == file })
	if i < 0 || archive.File[i].UncompressedSize64 > maxSourceBytes { // an archive in a saved snapshot may come from anyone
		return "", fs.ErrNotExist
	}
	entry, err := archive.File[i].Open()
	if err != nil {
		return "", err
	}
	defer entry.Close()
	text, err := io.ReadAll(entry)
	return string(text), err
}

// Check fails unless every file of a part has its checksum.
func (s Sources) Check(id target.BuildID, part SourcePart) error {
	archive, err := zip.OpenReader(s.Path(id, part))
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) {
		return err
	}
	defer archive.Close()
	for _, file := range archive.File {
		entry, err := file.Open()
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, entry)
		if err = errors.Join(err, entry.Close()); err != nil {
			return err
		}
	}
	return nil
}

// Prune removes the source of the builds that are not needed.
func (s Sources) Prune(needed func(target.BuildID) bool) {
	entries, _ := os.ReadDir(string(s))
	for _, entry := range entries {
		if id := idOf(entry); id.IsValid() && !needed(id) {
			_ = os.Remove(filepath.Join(string(s), entry.Name())) // the next pruning tries again
		}
	}
}
