package blobs

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
)

const (
	// lookPeriod is how often a mirror looks for news in the catalog.
	lookPeriod = 100 * time.Millisecond
	// checkPeriod is how often it compares its disk with the catalog though there is no news, and retryPeriod after a failure.
	checkPeriod, retryPeriod = 10 * time.Second, time.Second
	// pushTime is how long a blob that the leader has had fetched may take to get into the catalog.
	pushTime = time.Minute
)

// A Member is a coordinator's place among the others.
type Member interface {
	Peers() []*rpc.Client
	// View reads its own copy of the log's state.
	View(func(*store.Tx)) error
}

// A Mirror keeps one coordinator's blobs as the catalog has them, whether that coordinator leads or not.
type Mirror struct {
	Home   string
	Member Member
	// SnapshotLife is how long a follower keeps a snapshot that never got into the catalog.
	SnapshotLife time.Duration

	fetching singleflight.Group
	sound    sync.Map                        // of soundCopy, by name
	pushed   sync.Map                        // of time.Time, by name
	term     atomic.Pointer[context.Context] // its latest as the leader, in which the files' owners delete them
	arrivals atomic.Uint64                   // counts the blobs that it has fetched
	// Its disk has had all of the catalog's version before this one. It has caught up once that was all that the leader had.
	hasBefore   atomic.Uint64
	hasCaughtUp atomic.Bool
}

func (m *Mirror) path(name string) string { return filepath.Join(m.Home, filepath.FromSlash(name)) }

func (m *Mirror) has(name string, blob Blob) bool {
	info, err := os.Stat(m.path(name))
	return err == nil && info.Size() == blob.Size
}

// Run follows the catalog until ctx ends.
func (m *Mirror) Run(ctx context.Context) {
	var seen uint64
	var due time.Time
	var lastProblem string
	for ; ctx.Err() == nil; notify.SleepToBeat(ctx, lookPeriod) {
		if len(m.Member.Peers()) == 0 { // it is alone, or has yet to learn whom to ask
			continue
		}
		var all map[string]Blob
		err := m.Member.View(func(tx *store.Tx) {
			if version := versionOf(tx); version != seen || time.Now().After(due) {
				seen, all = version, readCatalog(tx)
			}
		})
		if err != nil || all == nil { // the disk reports its own trouble
			continue
		}
		err = m.follow(ctx, all)
		if err == nil {
			m.hasBefore.Store(seen + 1)
			due, lastProblem = time.Now().Add(checkPeriod), ""
			continue
		}
		m.hasBefore.Store(0)
		m.hasCaughtUp.Store(false)
		due = time.Now().Add(retryPeriod)
		if ctx.Err() == nil && err.Error() != lastProblem {
			lastProblem = err.Error()
			slog.Warn("cannot fetch a file from another coordinator; trying again", "error", err)
		}
	}
}

// follow returns its first failure that may pass.
func (m *Mirror) follow(ctx context.Context, all map[string]Blob) (failure error) {
	if term := m.term.Load(); term == nil || (*term).Err() != nil {
		m.deleteRemoved(all, Snapshots, Builds, Sources)
	}
	for name, blob := range all {
		if !blob.exists() {
			m.sound.Delete(name)
			continue
		}
		if !m.checkedAt(name, blob).IsZero() {
			continue
		}
		err := m.fetch(ctx, name, blob)
		if failure == nil && !errors.Is(err, errNowhere) {
			failure = err
		}
	}
	return failure
}

func (m *Mirror) deleteRemoved(all map[string]Blob, folders ...string) {
	for name, at := range m.pushed.Range {
		if time.Since(at.(time.Time)) > pushTime || all[name.(string)].isStored() {
			m.pushed.Delete(name)
		}
	}
	for _, name := range m.list(folders...) {
		blob, isKnown := all[name]
		_, isPushed := m.pushed.Load(name)
		if blob.exists() || isPushed && !strings.HasPrefix(name, Snapshots) || !isKnown && !m.hasExpired(name) {
			continue
		}
		err := statefile.Remove(m.path(name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("cannot delete a file that has been removed", "error", err)
		}
	}
}

func (m *Mirror) hasExpired(name string) bool {
	info, err := os.Stat(m.path(name))
	return err == nil && strings.HasPrefix(name, Snapshots) && time.Since(info.ModTime()) > m.SnapshotLife
}

// list names the files in some folders.
func (m *Mirror) list(folders ...string) (names []string) {
	for _, folder := range folders {
		entries, _ := os.ReadDir(m.path(folder)) // it is made with its first file
		for _, entry := range entries {
			if name := folder + entry.Name(); isValid(name) {
				names = append(names, name)
			}
		}
	}
	return names
}
