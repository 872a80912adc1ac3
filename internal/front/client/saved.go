package client

import (
	"archive/zip"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
)

// A saved snapshot is a zip file with these entries. Its comment is the hit's id.
const (
	SavedSnapshot = "snapshot"
	SavedBuilds   = "builds/"  // and then a build's id
	SavedSources  = "sources/" // and then that and one of api.SourceParts
	SavedDoubt    = "doubt"    // its comment is api.SavedPart.Doubt, and it has no data
)

// Save writes a snapshot, its binaries and their source to one file, which only its owner can read. A failure leaves no file.
func Save(ctx context.Context, c *rpc.Client, hit, path string) (about api.Snapshot, err error) {
	hit, _ = api.CutPath(hit) // the ids of private steps work in the file too
	if _, err := os.Lstat(path); err == nil {
		return about, fmt.Errorf("%s exists; remove it, or name another file", path)
	}
	file, err := statefile.Begin(filepath.Dir(path))
	if err != nil {
		return about, err
	}
	defer file.Close()
	archive := zip.NewWriter(file)
	doubt := ""
	fetch := func(name, build, source string, method uint16) error {
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: method})
		for request := (api.SavedRequest{Hit: hit, Build: build, Source: source}); err == nil; {
			var part api.SavedPart
			if part, err = api.GetSaved.Call(ctx, c, request); err != nil || len(part.Data) == 0 {
				break
			}
			about, doubt, request.Offset = part.Snapshot, cmp.Or(doubt, part.Doubt), request.Offset+int64(len(part.Data))
			_, err = entry.Write(part.Data)
		}
		return err
	}
	if err := fetch(SavedSnapshot, "", "", zip.Store); err != nil {
		return about, err
	}
	for _, build := range about.Builds {
		if err := fetch(SavedBuilds+build, build, "", zip.Deflate); err != nil {
			return about, err
		}
		for _, source := range api.SourceParts {
			if err := fetch(SavedSources+build+source, build, source, zip.Store); err != nil {
				return about, err
			}
		}
	}
	if doubt != "" {
		_, err = archive.CreateHeader(&zip.FileHeader{Name: SavedDoubt, Comment: doubt})
	}
	if err := errors.Join(err, archive.SetComment(hit), archive.Close()); err != nil {
		return about, err
	}
	return about, file.Commit(path)
}

// HitVariable names the hit that commands read unless they are given another. `lull open` sets it.
const HitVariable = "LULL_HIT"

// DefaultHit is the value of HitVariable.
func DefaultHit() string { return os.Getenv(HitVariable) }
