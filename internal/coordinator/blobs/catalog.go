// Package blobs keeps the files that are too large for the log on every coordinator: snapshots, binaries and source.
//
// A blob is a file in a coordinator's home that never changes. The leader has a second coordinator fetch it, and only then
// puts its name and hash in the catalog, which is in the log. From then on it is stored. Every coordinator's Mirror fetches
// what the catalog has and its disk lacks, and deletes what the catalog says was removed.
package blobs

import (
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

var (
	catalog = store.Table[Blob]("blobs")
	// versions has the number of the catalog's changes, so that nobody need read it all to see if there is news.
	versions = store.Table[uint64]("blobs-version")
)

func versionOf(tx *store.Tx) uint64 { return versions.At(tx, "catalog") }

func put(tx *store.Tx, name string, blob Blob) {
	catalog.Put(tx, name, blob)
	versions.Put(tx, "catalog", versionOf(tx)+1)
}

func readCatalog(tx *store.Tx) map[string]Blob {
	all := map[string]Blob{}
	for name, blob := range catalog.From(tx, "") {
		all[name] = blob
	}
	return all
}

// isValid keeps a name that has come from another machine within the folders of blobs.
func isValid(name string) bool {
	folder, file := path.Split(name)
	return (folder == Snapshots || folder == Builds || folder == Sources) && filepath.IsLocal(file) && !statefile.IsDraft(file)
}
