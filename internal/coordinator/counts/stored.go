package counts

import (
	"encoding/json"
	"maps"
	"strconv"
	"strings"
	"time"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
)

// A book's entries are stored apart from it, so that a report writes one of them. Closed ones are read only if their counters return.
var (
	books         = store.Log[hitcount.Book]("hit-counts") // format 3 has the entries in them
	openEntries   = store.Logs[hitcount.Entry]("open-counters")
	closedEntries = store.Logs[hitcount.Entry]("closed-counter-entries")
	promises      = store.Table[promise]("promised-hits") // by breakpoint and id
	keyedMisses   = store.Table[bool]("keyed-misses")     // the same; see hitlog.Place
)

// A promise is a hit that was numbered while its thread waited, until its record is listed.
type promise struct {
	Host   string        `json:"host"`
	Epoch  uint64        `json:"epoch"`
	Place  uint64        `json:"place"`
	Record hitlog.Record `json:"record"`
	Made   time.Time     `json:"made,omitzero"`
}

// A savedBook has the stored form of the book at 0, and of each open entry at its epoch.
type savedBook map[uint64]string

func (s savedBook) differs(key uint64, value any) bool {
	text, _ := json.Marshal(value) // they always encode
	differs := s[key] != string(text)
	s[key] = string(text)
	return differs
}

func (n *count) name() string { return strconv.Itoa(n.breakpoint) }

func (n *count) load(tx *store.Tx) {
	book, _ := books.Get(tx, uint64(n.breakpoint))
	n.book, n.saved = &book, savedBook{}
	if book.Hosts == nil {
		book.Hosts = map[uint64]*hitcount.Entry{}
	}
	for epoch, e := range openEntries.After(tx, n.name(), 0) {
		book.Hosts[epoch] = &e
	}
}

// save writes the entries that a write has touched, and the book.
func (n *count) save(tx *store.Tx, touched map[uint64]bool, promised map[string]promise) {
	for id := range n.unsaved {
		if p, stands := promised[id]; stands {
			promises.Put(tx, n.promiseKey(id), p)
		}
	}
	for epoch, e := range n.book.Hosts {
		_, isSaved := n.saved[epoch]
		switch {
		case e.Closed:
			closedEntries.Put(tx, n.name(), epoch, *e)
			openEntries.Delete(tx, n.name(), epoch)
		case (touched[epoch] || !isSaved) && n.saved.differs(epoch, e):
			openEntries.Put(tx, n.name(), epoch, *e)
		}
	}
	head := *n.book
	if head.Hosts = nil; n.saved.differs(0, head) {
		books.Put(tx, uint64(n.breakpoint), head)
	}
}

// noteSaved follows a write that has succeeded.
func (n *count) noteSaved() {
	n.unsaved = nil
	for epoch, e := range n.book.Hosts {
		if e.Closed {
			delete(n.book.Hosts, epoch)
			delete(n.saved, epoch)
		}
	}
}

func (n *count) promiseKey(id string) string { return store.Key(uint64(n.breakpoint)) + id }

// storedPromises returns a breakpoint's by id. The hits of some may have been listed since.
func storedPromises(tx *store.Tx, breakpoint int) map[string]promise {
	all, prefix := map[string]promise{}, store.Key(uint64(breakpoint))
	for key, p := range promises.From(tx, prefix) {
		if !strings.HasPrefix(key, prefix) {
			break
		}
		all[p.Record.ID] = p
	}
	return all
}

// Unlisted returns a breakpoint's hits that were numbered before some time, but that their hosts have yet to list. Each takes a place under --times.
func (c *Counts) Unlisted(breakpoint int, before time.Time) (records []hitlog.Record) {
	_ = c.db.View(func(tx *store.Tx) { // the database reports its own trouble
		for id, p := range storedPromises(tx, breakpoint) {
			if _, isListed := hitlog.NumberOf(tx, id); !isListed && p.Made.Before(before) {
				p.Record.Host = p.Host
				records = append(records, p.Record)
			}
		}
	})
	return records
}

// sortPromises tells those whose hits have been listed from the others, and takes them off the disk.
func (n *count) sortPromises(tx *store.Tx) (unkept, kept map[string]promise) {
	unkept, kept = storedPromises(tx, n.breakpoint), map[string]promise{}
	maps.Copy(unkept, n.unsaved)
	for id, p := range unkept {
		if _, isListed := hitlog.NumberOf(tx, id); isListed {
			promises.Delete(tx, n.promiseKey(id))
			delete(unkept, id)
			kept[id] = p
		}
	}
	return unkept, kept
}
