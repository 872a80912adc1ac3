package restore

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"maps"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
)

// importTimeout is how long a host has to answer, and importPause how long it is left alone if it has not.
const importTimeout, importPause = 2 * time.Second, 5 * time.Second

// auditDoubt has the index after which the log may lack entries that the fourth release left on hosts.
var auditDoubt = store.Table[uint64]("audit-doubt")

// NoteAuditEnd must come before the first new entry. It marks where the log ended when an earlier release last wrote it.
func NoteAuditEnd(tx *store.Tx) {
	if _, found := auditDoubt.Get(tx, "after"); !found {
		auditDoubt.Put(tx, "after", access.AuditEntries.Last(tx))
	}
}

// An AuditImporter takes what the log lacks from the sealed copies that the fourth release kept on two hosts.
type AuditImporter struct {
	Audit   *access.Audit
	Tickets *access.Tickets
	// IsSafe reports whether three coordinators have the log, so that the hosts can drop their copies.
	IsSafe func() bool

	mu    sync.Mutex // held through a round of calls
	hosts map[*hosts.Link]*auditSource
}

// An auditSource is a host, in one session.
type auditSource struct {
	link              *hosts.Link
	imported, dropped bool
	failed            time.Time
}

// GetAudit first imports from the hosts that are here.
func (c *AuditImporter) GetAudit(ctx context.Context, request api.AuditRequest) (api.AuditLog, error) {
	c.Import(ctx)
	return c.Audit.GetAudit(ctx, request)
}

// Import asks each session once.
func (c *AuditImporter) Import(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hosts == nil {
		c.hosts = map[*hosts.Link]*auditSource{}
	}
	maps.DeleteFunc(c.hosts, func(link *hosts.Link, _ *auditSource) bool { return link.Ctx.Err() != nil })
	var due []*auditSource
	isSafe := c.IsSafe()
	for _, link := range c.Tickets.Hosts.Connected() {
		if c.hosts[link] == nil {
			c.hosts[link] = &auditSource{link: link}
		}
		if host := c.hosts[link]; (!host.imported || isSafe && !host.dropped) && time.Since(host.failed) > importPause {
			due = append(due, host)
		}
	}
	for i, err := range reach.Each(due, func(host *auditSource) error { return c.importFrom(ctx, host, isSafe) }) {
		if err != nil {
			due[i].failed = time.Now()
		}
	}
}

func (c *AuditImporter) importFrom(ctx context.Context, host *auditSource, drop bool) error {
	after, err := auditDoubt.Load(c.Audit.DB, "after")
	for err == nil && !host.imported {
		var entries map[uint64]api.AuditEntry
		entries, err = c.readPage(ctx, host.link, after)
		for index := range entries {
			after = max(after, index)
		}
		if len(entries) > 0 {
			err = c.Audit.Restore(entries)
		} else {
			host.imported = err == nil
		}
	}
	if err == nil && drop {
		ctx, cancel := context.WithTimeout(ctx, importTimeout)
		defer cancel()
		_, err = hostapi.DropAudit.Call(ctx, host.link.Client, hostapi.AuditPage{Identity: c.Tickets.OwnFleet()})
		host.dropped = err == nil
	}
	return err
}

func (c *AuditImporter) readPage(ctx context.Context, link *hosts.Link, after uint64) (map[uint64]api.AuditEntry, error) {
	block, _ := aes.NewCipher(c.Tickets.Issuer.Key("audit log")) // a key of 32 bytes suits both
	seal, _ := cipher.NewGCMWithRandomNonce(block)
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	page, err := hostapi.GiveAudit.Call(ctx, link.Client, hostapi.AuditPage{Identity: c.Tickets.OwnFleet(), Last: after})
	entries := map[uint64]api.AuditEntry{}
	for index, sealed := range page.Sealed {
		var entry api.AuditEntry
		text, openErr := seal.Open(nil, nil, sealed, []byte(store.Key(index)))
		if openErr == nil && json.Unmarshal(text, &entry) == nil && index > after {
			entries[index] = entry
		}
	}
	return entries, err
}
