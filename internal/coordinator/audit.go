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

var auditLog = store.Log[api.AuditEntry]("audit")

// audit records an action, and returns when the record is on disk.
func (c *coordinator) audit(user, action, detail string) error {
	entry := api.AuditEntry{Time: time.Now(), User: user, Action: action, Detail: detail}
	return c.db.Update(func(tx *store.Tx) error {
		_, err := auditLog.AppendWithin(tx, entry, keptAuditBytes)
		return err
	})
}

// auditAnyway records an action that must go ahead even if the disk has failed.
func (c *coordinator) auditAnyway(user, action, detail string) {
	if err := c.audit(user, action, detail); err != nil {
		slog.Error("cannot write the audit log", "user", user, "action", action, "detail", detail, "error", err)
	}
}

func (c *coordinator) getAudit(_ context.Context, request api.AuditRequest) (api.AuditLog, error) {
	count := uint64(maxAuditPage)
	if request.Latest > 0 {
		count = min(count, uint64(request.Latest))
	}
	log := api.AuditLog{Entries: []api.AuditEntry{}}
	err := c.db.View(func(tx *store.Tx) error {
		last := auditLog.Last(tx)
		return auditLog.Scan(tx, last-min(last, count), func(_ uint64, entry api.AuditEntry) bool {
			log.Entries = append(log.Entries, entry)
			return true
		})
	})
	return log, err
}
