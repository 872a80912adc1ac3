package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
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
	log := api.AuditLog{Entries: []api.AuditEntry{}}
	c.db.Settle()
	err := c.db.View(func(tx *store.Tx) {
		last := auditEntries.Last(tx)
		if request.After == 0 && request.Latest > 0 {
			request.After = last - min(last, uint64(request.Latest))
		}
		for index, entry := range auditEntries.After(tx, request.After) {
			if log.Entries = append(log.Entries, entry); len(log.Entries) == maxAuditPage && index < last {
				log.Next = index
				break
			}
		}
	})
	return log, err
}

// salvage begins an empty log with what is left of the last one, in a file that was set aside as damaged.
func (c *auditLog) salvage() {
	if last, err := store.Read(c.db, auditEntries.Last); err != nil || last > 0 {
		return
	}
	entries, err := auditEntries.Salvage(c.db)
	if err == nil {
		err = store.InBatches(c.db, slices.Values(entries), func(entry api.AuditEntry) int { return len(entry.Detail) }, func(tx *store.Tx, entries []api.AuditEntry) {
			for _, entry := range entries {
				auditEntries.AppendWithin(tx, entry, keptAuditBytes)
			}
		})
	}
	if err != nil {
		slog.Error("cannot take the audit log out of the damaged file", "error", err)
	} else if len(entries) > 0 {
		c.post(administrator, "audit log salvaged", fmt.Sprintf("%d entries from a damaged file; any that were damaged are missing", len(entries)))
	}
}
