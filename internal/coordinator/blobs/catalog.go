// Package blobs keeps the files that are too large for the log on every coordinator: snapshots, binaries and source.
//
// A blob is a file in a coordinator's home that never changes. The leader has a second coordinator fetch it, and only then
// puts its name and hash in the catalog, which is in the log. From then on it is stored. Every coordinator's Mirror fetches
// what the catalog has and its disk lacks, and deletes what the catalog says was removed.
//
// A lone coordinator lists its files in the catalog with no hash. So those that join it know what they lack, whoever leads by then.
package blobs

import (
	"bytes"
	"maps"
	"path"
	"path/filepath"
	"time"

	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
)

// The folders of a home that have blobs. A blob's name is its folder, a slash and its file's name.
const (
	Snapshots = "snapshots/"
	Builds    = "builds/"
	Sources   = "sources/"
)

// A Blob is the catalog's entry for one file.
type Blob struct {
	Size   int64     `json:"size"`
	SHA256 []byte    `json:"sha256"`
	Made   time.Time `json:"made"` // its file's time, from which a snapshot expires
	// Removed, if it is set, is all that there is. It tells a disk that still has the file to delete it.
	Removed time.Time `json:"removed,omitzero"`
}

func (b Blob) isStored() bool { return b.SHA256 != nil }

// matches reports whether a file, as describe gives it, is a sound copy.
func (b Blob) matches(file Blob) bool {
	return b.Size == file.Size && (!b.isStored() || bytes.Equal(b.SHA256, file.SHA256))
}

// exists reports whether every coordinator must have the file: it is stored, or a lone coordinator has listed it.
func (b Blob) exists() bool { return !b.Made.IsZero() }

var (
	catalog = store.Table[Blob]("blobs")
	// unhashed has the entries with no hash. An earlier release would take those in the catalog for removals.
	unhashed = store.Table[Blob]("blobs-unhashed")
	// versions has the number of the catalog's changes, so that nobody need read it all to see if there is news.
	versions = store.Table[uint64]("blobs-version")
)

func versionOf(tx *store.Tx) uint64 { return versions.At(tx, "catalog") }

// put forgets the name if the blob is zero.
func put(tx *store.Tx, name string, blob Blob) {
	catalog.Delete(tx, name)
	unhashed.Delete(tx, name)
	switch {
	case blob.isStored() || !blob.Removed.IsZero():
		catalog.Put(tx, name, blob)
	case blob.exists():
		unhashed.Put(tx, name, blob)
	}
	versions.Put(tx, "catalog", versionOf(tx)+1)
}

func readCatalog(tx *store.Tx) map[string]Blob {
	all := maps.Collect(unhashed.From(tx, ""))
	maps.Insert(all, catalog.From(tx, ""))
	return all
}

// isValid keeps a name that has come from another machine within the folders of blobs.
func isValid(name string) bool {
	folder, file := path.Split(name)
	return (folder == Snapshots || folder == Builds || folder == Sources) && filepath.IsLocal(file) && !statefile.IsDraft(file)
}
