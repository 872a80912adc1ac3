package cli

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// A saved file may come from anyone, so what it costs must be in step with its size. Deflate packs nothing better than this.
const bestRatio = 1040

// unpackSaved puts a saved snapshot into an empty home, and returns the hit to show first.
// The services' memory goes into a file with no name, which is gone once it is closed or this process is killed.
func unpackSaved(path string, h home.Home) (hit string, memory *os.File, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", nil, err
	}
	archive, err := zip.OpenReader(path)
	if err != nil {
		return "", nil, err
	}
	defer archive.Close()
	entries, unclaimed := map[string]*zip.File{}, uint64(info.Size())
	for _, entry := range archive.File {
		if entry.CompressedSize64 > unclaimed {
			return "", nil, errors.New("its entries are larger than it is")
		}
		entries[entry.Name], unclaimed = entry, unclaimed-entry.CompressedSize64
	}
	entry := entries[client.SavedSnapshot]
	if entry == nil || entry.Method != zip.Store {
		return "", nil, errors.New("it has no snapshot")
	}
	if memory, err = createUnnamed(h.Snapshots(), "saved"+snapshots.Extension); err != nil {
		return "", nil, err
	}
	manifest, err := unpackSnapshot(entry, memory)
	if err == nil {
		err = unpackBuilds(entries, manifest.Builds(), builds.Open(h.Builds()))
	}
	if err == nil {
		err = unpackSources(entries, manifest.Builds(), builds.Sources(h.Sources()))
	}
	if err != nil {
		memory.Close()
		return "", nil, err
	}
	if slices.ContainsFunc(manifest.Moments, func(m snapshot.Moment) bool { return m.Hit.Kind == api.HitStep && m.Hit.ID == archive.Comment }) {
		return archive.Comment, memory, nil
	}
	return manifest.ID(), memory, nil
}

// savedDoubt returns a file's api.SavedPart.Doubt.
func savedDoubt(path string) (string, error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return "", err
	}
	defer archive.Close()
	if i := slices.IndexFunc(archive.File, func(entry *zip.File) bool { return entry.Name == client.SavedDoubt }); i >= 0 {
		return archive.File[i].Comment, nil
	}
	return "", nil
}

// createUnnamed makes a file to which only a symbolic link in a folder leads, through this process.
func createUnnamed(dir, link string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "")
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.Remove(file.Name()), os.Symlink(proc.Path(os.Getpid(), fmt.Sprint("fd/", file.Fd())), filepath.Join(dir, link))); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func unpackSnapshot(entry *zip.File, into *os.File) (*snapshot.Manifest, error) {
	if err := extract(entry, into); err != nil {
		return nil, err
	}
	return snapshot.ReadManifest(into, int64(entry.UncompressedSize64))
}

func unpackBuilds(entries map[string]*zip.File, needed []string, store *builds.Store) error {
	for _, build := range needed {
		entry := entries[client.SavedBuilds+build]
		if entry == nil || !target.BuildID(build).IsValid() || entry.UncompressedSize64 > builds.MaxSize {
			return fmt.Errorf("it lacks the binary of build %.80q", build)
		}
		if err := store.Put(target.BuildID(build), func(file *os.File) error {
			if err := extract(entry, file); err != nil {
				return err
			}
			return checkExpansion(file, entry)
		}); err != nil {
			return err
		}
	}
	return nil
}

// unpackSources takes those that the file has. Each is an archive itself, so it is not packed again.
func unpackSources(entries map[string]*zip.File, needed []string, store builds.Sources) error {
	for _, build := range needed {
		for _, part := range builds.SourceParts {
			entry := entries[client.SavedSources+build+string(part)]
			if entry == nil || entry.Method != zip.Store || entry.UncompressedSize64 == 0 {
				continue
			}
			from, err := entry.Open()
			if err == nil {
				err = errors.Join(store.Import(target.BuildID(build), part, from), from.Close())
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkExpansion refuses a binary or a plugin whose sections, packed once more, claim far more than its entry has.
func checkExpansion(file *os.File, entry *zip.File) error {
	var total uint64
	for _, part := range target.PartsOf(file, int64(entry.UncompressedSize64)) {
		size, err := target.ExpandedSize(part)
		if err != nil {
			return err
		}
		if total += size; total > bestRatio*entry.CompressedSize64 {
			return fmt.Errorf("a binary of %d bytes in it claims sections of %d MiB", entry.CompressedSize64, total>>20)
		}
	}
	return nil
}

func extract(entry *zip.File, into io.Writer) error {
	from, err := entry.Open()
	if err != nil {
		return err
	}
	defer from.Close()
	_, err = io.Copy(into, from)
	return err
}
