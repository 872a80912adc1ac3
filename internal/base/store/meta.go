package store

import (
	"errors"
	"hash/fnv"
	"io"
	"log/slog"
	"math"
	"path/filepath"

	"lull.example/lull/internal/base/statefile"
)

// A file begins with two meta pages, which name its last two versions. If the newer is damaged, bbolt
// takes the older and says nothing. A meta fits in one sector, so no loss of power leaves it half written.

// The layout of a meta page.
const (
	metaAt, versionAt, metaSumAt, metaEnd = headerBytes, 64, 72, 80
)

// errFellBack is damage after which the file is opened again, and not set aside.
var errFellBack = damage("its newest meta page has changed while it was open")

type meta [metaEnd]byte

func (m *meta) isSound() bool {
	sum := fnv.New64a()
	sum.Write(m[metaAt:metaSumAt])
	return sum.Sum64() == native.Uint64(m[metaSumAt:])
}

func (m *meta) version() uint64 { return native.Uint64(m[versionAt:]) }

// mend undoes one flipped bit, if that is what is wrong.
func (m *meta) mend() (mended bool) {
	for bit := 8 * metaAt; bit < 8*metaEnd; bit++ {
		if m[bit/8] ^= 1 << (bit % 8); m.isSound() {
			return true
		}
		m[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

// checkMetas returns errReplaced after it has mended one. Otherwise it reports whether the last version may have been lost.
func (db *DB) checkMetas() (doubtful bool, err error) {
	var metas [2]meta
	for i := range metas {
		m, at := &metas[i], int64(i*db.bolt.Info().PageSize)
		if _, err := db.file.ReadAt(m[:], at); err != nil {
			return false, damage("page %d: %v", i, withoutPath(err))
		}
		if m.isSound() {
			continue
		}
		if !m.mend() {
			doubtful = true
			continue
		}
		slog.Warn("mending a flipped bit", "file", db.path, "page", i)
		if _, err := db.file.WriteAt(m[:], at); err != nil {
			return false, damage("page %d: %v", i, withoutPath(err))
		}
		return false, errors.Join(errReplaced, statefile.Sync(db.file))
	}
	older, newer := min(metas[0].version(), metas[1].version()), max(metas[0].version(), metas[1].version())
	return doubtful || newer != older+1, nil
}

// goOnFromOlder keeps a copy of the file for a person to see. The version that can still be read is
// better than none, since the other daemons restore what it lacks as they do for any old disk.
func (db *DB) goOnFromOlder() error {
	aside := db.asidePath()
	slog.Error("a file's last write may have been lost to damage; going on from the one before", "file", db.path, "kept", aside)
	draft, err := statefile.Begin(filepath.Dir(db.path))
	if err == nil {
		defer draft.Close()
		_, err = io.Copy(draft, io.NewSectionReader(db.file, 0, math.MaxInt64))
	}
	if err == nil {
		err = draft.Commit(aside)
	}
	if err != nil {
		return damage("a meta page cannot be read, and there is no room for a copy of the file: %v", err)
	}
	return nil
}
