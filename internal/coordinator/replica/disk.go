package replica

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
)

// A diskWatch counts the writes that are overdue.
type diskWatch struct{ overdue atomic.Int32 }

// write stores a change for Raft, which cannot go on without it. So it tries until it succeeds or the member stops.
func (m *Member) write(db *store.DB, change func(*store.Tx)) error {
	watch := time.AfterFunc(stallLimit, func() {
		slog.Error("the disk does not take writes; the other coordinators go on without this one", "file", db.Path())
		m.disk.overdue.Add(1)
	})
	defer func() {
		if !watch.Stop() {
			m.disk.overdue.Add(-1)
		}
	}()
	for m.ctx.Err() == nil {
		err := db.Update(change)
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
