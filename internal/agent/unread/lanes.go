package unread

import (
	"cmp"
	"slices"
	"time"

	"lull.example/lull/internal/base/store"
)

// longestPatience lets the largest copy cross a link of 1 Mbit/s.
const longestPatience = 128 * time.Second

// A ticket stands for a copy on the disk.
type ticket struct {
	index             uint64
	breakpoint, bytes int
	onlyWaits         bool
}

// A lane is copies that are read in order. All share one, until a request for them takes too long.
// Each breakpoint that was in that request then has its own, for as long as it has copies on the disk.
type lane struct {
	tickets  []ticket // never empty
	isShared bool
	most     int           // copies in one request
	patience time.Duration // for it
}

// lanes are in the order of their turns.
type lanes []*lane

// of returns the lane that a breakpoint's next pass must wait in, or nil.
func (all lanes) of(breakpoint int) (found *lane) {
	for _, l := range all {
		if l.isShared {
			found = l
		} else if l.tickets[0].breakpoint == breakpoint {
			return l
		}
	}
	return found
}

func (all *lanes) add(t ticket) {
	l := all.of(t.breakpoint)
	if l == nil {
		l = &lane{isShared: true, most: readBatch, patience: readTimeout}
		*all = append(*all, l)
	}
	l.tickets = append(l.tickets, t)
}

func (all *lanes) remove(l *lane, index uint64) {
	at := slices.IndexFunc(l.tickets, func(t ticket) bool { return t.index == index })
	copy(l.tickets[1:], l.tickets[:at]) // it is near the front
	l.tickets = l.tickets[1:]
	all.dropEmpty()
}

func (all *lanes) dropEmpty() {
	*all = slices.DeleteFunc(*all, func(l *lane) bool { return len(l.tickets) == 0 })
}

func (all *lanes) next() *lane {
	l := (*all)[0]
	*all = append((*all)[1:], l)
	return l
}

// slowDown follows a request for a lane's first copies that took too long. The next is smaller, or else has more time.
func (all *lanes) slowDown(l *lane, asked int) {
	if !l.isShared {
		if l.most = 1; asked == 1 {
			l.patience = min(4*l.patience, longestPatience)
		}
		return
	}
	apart, waiting := map[int]*lane{}, l.tickets
	l.tickets = nil
	for i, t := range waiting {
		if i < asked && apart[t.breakpoint] == nil {
			apart[t.breakpoint] = &lane{most: 1, patience: readTimeout}
			*all = append(*all, apart[t.breakpoint])
		}
		to := cmp.Or(apart[t.breakpoint], l)
		to.tickets = append(to.tickets, t)
	}
	all.dropEmpty()
}

func (l *lane) answeredIn(took time.Duration) {
	if took < readTimeout/3 {
		l.most, l.patience = min(2*l.most, readBatch), readTimeout
	}
}

func (l *lane) oldest(tx *store.Tx) (batch []entry) {
	for _, t := range firstBatch(l.tickets, l.most, func(t ticket) (int, bool) { return t.bytes, t.onlyWaits }) {
		c, _ := log.Get(tx, t.index) // only this queue removes one
		batch = append(batch, entry{Copy: c, index: t.index})
	}
	return batch
}
