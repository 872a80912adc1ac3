package access

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

const (
	maxAuditPage   = 10_000
	keptAuditBytes = 256 << 20 // a few million entries
)

// The Audit says who did what.
type Audit struct{ DB *store.DB }

// AuditEntries has each at its time in microseconds, so that copies from before and after a lost disk merge in order. Earlier releases counted from 1.
var AuditEntries = store.Log[api.AuditEntry]("audit")

// AppendAudit returns the change that records an action.
func AppendAudit(user, action, detail string) func(*store.Tx) {
	entry := api.AuditEntry{Time: time.Now(), User: user, Action: action, Detail: detail}
	return func(tx *store.Tx) {
		AuditEntries.PutWithin(tx, max(AuditEntries.Last(tx)+1, uint64(entry.Time.UnixMicro())), entry, keptAuditBytes)
	}
}

// Write records an action, and returns when the record is on disk.
func (c *Audit) Write(user, action, detail string) error {
	return c.DB.Update(AppendAudit(user, action, detail))
}

// Post records an action that must go ahead at once, however slow or full the disk is.
func (c *Audit) Post(user, action, detail string) {
	c.DB.Post(AppendAudit(user, action, detail), func(err error) {
		if err != nil {
			slog.Error("cannot write the audit log", "user", user, "action", action, "detail", detail, "error", err)
		}
	})
}

// Note is Post for an action that can wait for the disk's answer, but goes ahead if the disk is full.
func (c *Audit) Note(user, action, detail string) {
	c.Post(user, action, detail)
	c.DB.Settle()
}

func (c *Audit) GetAudit(_ context.Context, request api.AuditRequest) (api.AuditLog, error) {
	log := api.AuditLog{Entries: []api.AuditEntry{}}
	c.DB.Settle()
	err := c.DB.View(func(tx *store.Tx) {
		last := AuditEntries.Last(tx)
		if left := request.Latest; request.After == 0 && left > 0 {
			for index := range AuditEntries.Before(tx, math.MaxUint64) {
				if request.After, left = index-1, left-1; left == 0 {
					break
				}
			}
		}
		for index, entry := range AuditEntries.After(tx, request.After) {
			if log.Entries = append(log.Entries, entry); len(log.Entries) == maxAuditPage && index < last {
				log.Next = index
				break
			}
		}
	})
	return log, err
}

// Salvage begins an empty log with what is left of the last one, in a file that was set aside as damaged.
func (c *Audit) Salvage() {
	if last, err := store.Read(c.DB, AuditEntries.Last); err != nil || last > 0 {
		return
	}
	entries, err := AuditEntries.Salvage(c.DB)
	if err == nil {
		err = c.Restore(entries)
	}
	if err != nil {
		slog.Error("cannot take the audit log out of the damaged file", "error", err)
	} else if len(entries) > 0 {
		c.Post(Administrator, "audit log salvaged", fmt.Sprintf("%d entries from a damaged file; any that were damaged are missing", len(entries)))
	}
}

// Restore adds the entries that the log lacks.
func (c *Audit) Restore(entries map[uint64]api.AuditEntry) error {
	size := func(index uint64) int { return len(entries[index].Detail) }
	return store.InBatches(c.DB, slices.Values(slices.Sorted(maps.Keys(entries))), size, func(tx *store.Tx, indexes []uint64) {
		for _, index := range indexes {
			AuditEntries.PutWithin(tx, index, entries[index], keptAuditBytes)
		}
	})
}
