package coordinator

import (
	"context"
	"log/slog"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

const (
	maxAuditPage   = 10_000
	keptAuditBytes = 256 << 20 // a few million entries
)

// The auditLog says who did what.
type auditLog struct{ db *store.DB }

var auditEntries = store.Log[api.AuditEntry]("audit")

func appendAudit(user, action, detail string) func(*store.Tx) {
	entry := api.AuditEntry{Time: time.Now(), User: user, Action: action, Detail: detail}
	return func(tx *store.Tx) { auditEntries.AppendWithin(tx, entry, keptAuditBytes) }
}

// write records an action, and returns when the record is on disk.
func (c *auditLog) write(user, action, detail string) error {
	return c.db.Update(appendAudit(user, action, detail))
}

// post records an action that must go ahead at once, however slow or full the disk is.
func (c *auditLog) post(user, action, detail string) {
	c.db.Post(appendAudit(user, action, detail), func(err error) {
		if err != nil {
			slog.Error("cannot write the audit log", "user", user, "action", action, "detail", detail, "error", err)
		}
	})
}

func (c *auditLog) getAudit(_ context.Context, request api.AuditRequest) (api.AuditLog, error) {
	count := uint64(maxAuditPage)
	if request.Latest > 0 {
		count = min(count, uint64(request.Latest))
	}
	log := api.AuditLog{Entries: []api.AuditEntry{}}
	c.db.Settle()
	err := c.db.View(func(tx *store.Tx) {
		last := auditEntries.Last(tx)
		for _, entry := range auditEntries.After(tx, last-min(last, count)) {
			log.Entries = append(log.Entries, entry)
		}
	})
	return log, err
}
