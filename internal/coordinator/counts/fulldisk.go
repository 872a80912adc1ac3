package counts

import (
	"encoding/json"
	"maps"
	"slices"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

const (
	// unstoredBytes bounds a count's hits in memory. Only their hosts have the later ones.
	unstoredBytes = 32 << 20
	// unstoredBatch keeps each attempt on a disk that is still full cheap.
	unstoredBatch = 256
)

// goOnUnsaved keeps a count in memory, as a lone coordinator keeps its breakpoints, until its disk has room again.
func (w *write) goOnUnsaved() {
	clear(w.saved)
	maps.Copy(w.promised, w.kept) // their hits may have been in the transaction that failed
	w.unsaved = w.promised
	for id, p := range w.listed {
		p.Record.Stack, p.Record.Builds, p.Record.Message = nil, nil, ""
		w.unsaved[id] = p
	}
	for _, c := range w.calls {
		c.reply.Unstored = true
	}
	w.unstored.keep(w.hits)
	w.showHitsInSpans()
}

// showHitsInSpans lets a host's next agent tell the hits that were not stored from misses. Spans outlive an agent, and rulings do not.
func (w *write) showHitsInSpans() {
	for _, c := range w.calls {
		e := w.book.Hosts[c.Report.Epoch]
		for _, hit := range c.met {
			e.Unheard = hitcount.WithHit(e.Unheard, hit.First, hit.Number)
			c.reply.Spans = hitcount.WithHit(c.reply.Spans, hit.First, hit.Number)
		}
		for _, id := range c.missed { // there may now be more spans than a counter keeps
			if _, isRuled := c.reply.Rulings[id]; !isRuled {
				c.reply.Rulings[id] = hostapi.CountRuling{}
			}
		}
	}
}

// unstoredHits are those that the disk has refused. Their hosts may lose them before it has room.
type unstoredHits struct {
	waiting []hitlog.HostRecord
	sizes   map[string]int // by id
	bytes   int
}

func (u *unstoredHits) keep(refused []hitlog.HostRecord) {
	if u.sizes == nil {
		u.sizes = map[string]int{}
	}
	for _, hit := range refused {
		if id := hit.Record.ID; u.sizes[id] == 0 && u.bytes < unstoredBytes {
			text, _ := json.Marshal(hit.Record) // it always encodes
			u.waiting, u.sizes[id], u.bytes = append(u.waiting, hit), len(text), u.bytes+len(text)
		}
	}
}

// storeIn stores the oldest, until the disk refuses some.
func (u *unstoredHits) storeIn(listed *hits.Store) {
	for len(u.waiting) > 0 {
		batch := u.waiting[:min(len(u.waiting), unstoredBatch)]
		if listed.Update(func(*store.Tx) []hitlog.HostRecord { return batch }) != nil {
			return
		}
		for _, hit := range batch {
			u.bytes -= u.sizes[hit.Record.ID]
			delete(u.sizes, hit.Record.ID)
		}
		u.waiting = slices.Delete(u.waiting, 0, len(batch))
	}
}
