package recovery

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
)

const (
	// auditCopyPatience is how long a host has to answer, and auditCopyRest how long it is left alone if it has not.
	auditCopyPatience, auditCopyRest = 2 * time.Second, 5 * time.Second
	auditCopies                      = 2
)

// auditDoubt has, while some host has not been asked, the index after which the log may lack entries.
var auditDoubt = store.Table[uint64]("audit-doubt")

// An AuditCopier keeps the audit log on two hosts as well, since nothing could make it again.
// Only administrators may read it, so its entries are sealed with a key that follows from the identity.
type AuditCopier struct {
	*Fleet
	backups *Backups
	seal    cipher.AEAD

	mu       sync.Mutex // held through a round of calls
	doubt    uint64
	doubting bool
	copies   map[*hosts.Link]*auditCopy
}

// An auditCopy is what is known of one host's, in one session.
type auditCopy struct {
	link   *hosts.Link
	asked  bool   // for what the coordinator lacks
	last   uint64 // the host has been given the entries up to here
	failed time.Time
}

// NewAuditCopier takes the log's last index from before this run.
func NewAuditCopier(backups *Backups, last uint64) (*AuditCopier, error) {
	f := backups.Fleet
	block, err := aes.NewCipher(f.Tickets.Issuer.Key("audit log"))
	if err != nil {
		return nil, err
	}
	c := &AuditCopier{Fleet: f, backups: backups, doubt: last, doubting: true, copies: map[*hosts.Link]*auditCopy{}}
	if c.seal, err = cipher.NewGCMWithRandomNonce(block); err != nil {
		return nil, err
	}
	err = f.DB.View(func(tx *store.Tx) {
		if earlier, found := auditDoubt.Get(tx, "after"); found {
			c.doubt = min(c.doubt, earlier)
		}
	})
	f.DB.Post(func(tx *store.Tx) { auditDoubt.Put(tx, "after", c.doubt) }, func(error) {}) // the disk reports its own trouble
	return c, err
}

// GetAudit first takes back what the hosts that are here have kept.
func (c *AuditCopier) GetAudit(ctx context.Context, request api.AuditRequest) (api.AuditLog, error) {
	c.mu.Lock()
	c.gather(ctx)
	c.mu.Unlock()
	return c.Audit.GetAudit(ctx, request)
}

// Exchange is one round.
func (c *AuditCopier) Exchange(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := c.gather(ctx)
	if c.doubting && !slices.ContainsFunc(all, func(host *auditCopy) bool { return !host.asked }) && c.backups.HasEveryHit() {
		c.doubting = c.DB.Update(func(tx *store.Tx) { auditDoubt.Delete(tx, "after") }) != nil
	}
	// The oldest hosts are the likeliest to stay. One of two machines is not the coordinator's.
	slices.SortFunc(all, func(a, b *auditCopy) int { return cmp.Compare(a.link.ID, b.link.ID) })
	machines := map[string]bool{}
	for _, host := range all {
		if machine := host.link.Site.Machine; host.asked && !host.isResting() && !machines[machine] && len(machines) < auditCopies {
			if machines[machine] = true; c.give(ctx, host) != nil {
				host.failed = time.Now()
			}
		}
	}
}

func (h *auditCopy) isResting() bool { return time.Since(h.failed) < auditCopyRest }

// gather asks each session once for the entries that the log may lack, and returns all sessions.
func (c *AuditCopier) gather(ctx context.Context) (all []*auditCopy) {
	maps.DeleteFunc(c.copies, func(link *hosts.Link, _ *auditCopy) bool { return link.Ctx.Err() != nil })
	var unasked []*auditCopy
	for _, link := range c.Hosts.Connected() {
		host := cmp.Or(c.copies[link], &auditCopy{link: link})
		if c.copies[link], all = host, append(all, host); !host.asked && !host.isResting() {
			unasked = append(unasked, host)
		}
	}
	for i, err := range reach.Each(unasked, func(host *auditCopy) error { return c.takeBack(ctx, host) }) {
		if unasked[i].asked = err == nil; err != nil {
			unasked[i].failed = time.Now()
		}
	}
	return all
}

func (c *AuditCopier) takeBack(ctx context.Context, host *auditCopy) error {
	for after := c.doubt; ; {
		ctx, cancel := context.WithTimeout(ctx, auditCopyPatience)
		page, err := hostapi.GiveAudit.Call(ctx, host.link.Client, hostapi.AuditPage{Identity: c.Tickets.OwnFleet(), Last: after})
		if cancel(); err != nil {
			return err
		}
		entries, before := map[uint64]api.AuditEntry{}, after
		for index, sealed := range page.Sealed {
			var entry api.AuditEntry
			if text, err := c.seal.Open(nil, nil, sealed, []byte(store.Key(index))); err == nil && json.Unmarshal(text, &entry) == nil {
				entries[index], after = entry, max(after, index)
			}
		}
		if after == before {
			host.last = page.Last
			return nil
		}
		if err := c.Audit.Restore(entries); err != nil {
			return err
		}
	}
}

// give sends a host one page of what it lacks.
func (c *AuditCopier) give(ctx context.Context, host *auditCopy) error {
	page, last, size := hostapi.AuditPage{Identity: c.Tickets.OwnFleet(), Sealed: map[uint64][]byte{}}, host.last, 0
	err := c.DB.View(func(tx *store.Tx) {
		for index, entry := range access.AuditEntries.After(tx, last) {
			text, _ := json.Marshal(entry) // it always encodes
			page.Sealed[index], last, size = c.seal.Seal(nil, nil, text, []byte(store.Key(index))), index, size+len(text)
			if len(page.Sealed) == hostapi.AuditPageEntries || size > hostapi.AuditPageBytes {
				break
			}
		}
	})
	if err != nil || len(page.Sealed) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, auditCopyPatience)
	defer cancel()
	if _, err = hostapi.KeepAudit.Call(ctx, host.link.Client, page); err == nil {
		host.last = last
	}
	return err
}
