package replica

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
)

// diskPeriod is how often a leader looks at its disk, of which Raft's own writes show too little.
const diskPeriod = 2 * electionTimeout

// A diskWatch counts the writes that are overdue.
type diskWatch struct{ overdue atomic.Int32 }

// probes has, in a log, what probeDisk writes.
var probes = store.Table[bool]("disk-probe")

// probeDisk writes to the log's file if a new file is slow to sync, so that a leader falls silent though only snapshots or binaries wait for its disk.
// It adds no entry, since every member would have to store and apply that, just when disks are slow.
func (t *Term) probeDisk() {
	for notify.Sleep(t.Ctx, diskPeriod); t.Ctx.Err() == nil; notify.Sleep(t.Ctx, diskPeriod) {
		slow := time.AfterFunc(electionTimeout, func() {
			_ = t.member.write(t.member.log.Load().db, func(tx *store.Tx) { probes.Put(tx, "written", true) }) // it fails only with the member
		})
		if draft, err := statefile.Begin(filepath.Dir(t.DB.Path())); err == nil {
			_, _ = draft.Write([]byte{0}) // a full disk shows in lackOfRoom
			_ = errors.Join(draft.Sync(), draft.Close())
		}
		slow.Stop()
	}
}

// lackOfRoom says why this member could store no more as the leader, if that is so.
func (m *Member) lackOfRoom() string {
	if m.config.CheckRoom != nil {
		if err := m.config.CheckRoom(); err != nil {
			return err.Error()
		}
	}
	return ""
}

// write stores a change for Raft, which cannot go on without it. So it tries until it succeeds or the member stops.
func (m *Member) write(db *store.DB, change func(*store.Tx)) error {
	watch := time.AfterFunc(stallLimit, func() {
		m.disk.overdue.Add(1) // first, since the log may be on that disk too
		slog.Error("the disk does not take writes; the other coordinators go on without this one", "file", db.Path())
	})
	defer func() {
		if !watch.Stop() {
			m.disk.overdue.Add(-1)
		}
	}()
	// The wait behind another write is timed apart, since the end of that one shows that the disk works.
	begin := sync.OnceFunc(func() {
		if watch.Stop() {
			watch.Reset(stallLimit)
		}
	})
	for m.ctx.Err() == nil {
		err := db.Update(func(tx *store.Tx) { begin(); change(tx) })
		if err == nil {
			return nil
		}
		if errors.Is(err, store.ErrDamaged) {
			m.stop(err)
		}
		notify.Sleep(m.ctx, pollPeriod)
	}
	return context.Cause(m.ctx)
}

// isSilent reports whether the member must neither send nor answer Raft's calls. A leader's heartbeats
// need no disk, so one whose disk has stalled would otherwise keep the lead (hashicorp/raft#503).
func (m *Member) isSilent() bool { return m.disk.overdue.Load() > 0 || m.ctx.Err() != nil }
