package hitlog

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

// A usage is what one owner has in the log.
type usage struct {
	Owner  string `json:"owner"`
	Hits   int    `json:"hits"`
	Stacks int    `json:"stacks"`
	Bytes  int    `json:"bytes"`
	// BatchBytes is the weight of the owner's shares of batches.
	BatchBytes int `json:"batch_bytes,omitempty"`
	// Unread is how many of the hits a limit left unread.
	Unread int `json:"unread,omitempty"`
	// Thinned is an index up to which no entry has any of those.
	Thinned uint64 `json:"thinned,omitempty"`
}

// isFlooded reports whether the owner's unread hits go first. Those of a hot line would otherwise push out the few that were read, within seconds.
func (u *usage) isFlooded() bool { return u.Unread > u.Hits/2 }

// countHits counts so many more hits that are like a record, or fewer.
func (c *change) countHits(record *Record, hits int) {
	if record.Batch != nil {
		c.countBatch(record.Batch, hits)
		return
	}
	used := c.usageOf(record.Owner)
	used.Hits += hits
	used.Unread = max(0, used.Unread+hits*count(record.isUnread())) // an older release did not count them
}

func (c *change) usageOf(owner string) *usage {
	if c.usages[owner] == nil {
		used := usages.At(c.tx, ownerTerm(owner))
		used.Owner = owner
		c.usages[owner], c.stored[owner] = &used, used
	}
	return c.usages[owner]
}

const allOwners = "all"

// total sums the usages as they are now. It loads no more of them, unless the log has yet to have a total.
func (c *change) total() usage {
	total, isStored := totals.Get(c.tx, allOwners)
	if !isStored {
		for _, used := range usages.From(c.tx, "") {
			total.add(used, +1)
		}
	}
	for owner, used := range c.usages {
		total.add(*used, +1)
		total.add(c.stored[owner], -1)
	}
	return total
}

func (u *usage) add(more usage, times int) {
	u.Hits, u.Bytes, u.BatchBytes = u.Hits+times*more.Hits, u.Bytes+times*more.Bytes, u.BatchBytes+times*more.BatchBytes
}

// link stores and counts all that goes with an entry.
func (c *change) link(index uint64, e *entry, stack []byte) {
	for _, term := range e.terms() {
		postings.Put(c.tx, term, index, nil)
	}
	c.countHits(&e.Record, +1)
	if e.hasStack() {
		stacks.Put(c.tx, e.Owner, index, stack)
		c.countStack(e, +1)
	}
}

func (c *change) unlink(index uint64, e *entry) {
	for _, term := range e.terms() {
		postings.Delete(c.tx, term, index)
	}
	c.countHits(&e.Record, -1)
	c.dropStack(index, e)
}

func (c *change) dropStack(index uint64, e *entry) {
	if e.hasStack() {
		stacks.Delete(c.tx, e.Owner, index)
		c.countStack(e, -1)
		e.Evicted = true
	}
}

func (c *change) countStack(e *entry, times int) {
	used := c.usageOf(e.Owner)
	used.Stacks += times
	used.Bytes += times * e.StackBytes
	for _, build := range e.Builds {
		if count := needs.At(c.tx, build) + times; count > 0 {
			needs.Put(c.tx, build, count)
		} else {
			needs.Delete(c.tx, build)
		}
	}
}

// enforceLimits takes from whoever has the most, so that a hot breakpoint costs only its owner.
// That needs every owner's usage, so it takes a little more than it must, and most writes to a full log need not.
func (c *change) enforceLimits() {
	if total := c.total(); total.Hits <= c.Hits && total.Bytes <= c.StackBytes && (c.BatchBytes == 0 || total.BatchBytes <= c.BatchBytes) {
		return
	}
	for _, used := range usages.From(c.tx, "") {
		if c.usages[used.Owner] == nil {
			c.usages[used.Owner], c.stored[used.Owner] = &used, used
		}
	}
	const slack = 1 << 14 // one part in so many
	c.Hits, c.StackBytes, c.BatchBytes = c.Hits-c.Hits/slack, c.StackBytes-c.StackBytes/slack, c.BatchBytes-c.BatchBytes/slack
	owners := slices.SortedFunc(maps.Values(c.usages), func(a, b *usage) int { return cmp.Compare(a.Owner, b.Owner) })
	sum := func(part func(*usage) int) (total int) {
		for _, used := range owners {
			total += part(used)
		}
		return total
	}
	dropped := map[string]uint64{} // so that no search begins among the entries that have gone
	for excess := sum(func(u *usage) int { return u.Hits }) - c.Hits; excess > 0; {
		largest := slices.MaxFunc(owners, func(a, b *usage) int { return cmp.Compare(a.Hits, b.Hits) })
		if largest.isFlooded() {
			excess -= c.dropUnread(largest, excess)
			continue
		}
		index := first(postings.After(c.tx, ownerTerm(largest.Owner), dropped[largest.Owner]))
		dropped[largest.Owner] = index - 1
		excess -= c.dropOldest(index, largest.Owner, excess)
	}
	clear(dropped)
	for c.BatchBytes > 0 && sum(func(u *usage) int { return u.BatchBytes }) > c.BatchBytes {
		largest := slices.MaxFunc(owners, func(a, b *usage) int { return cmp.Compare(a.BatchBytes, b.BatchBytes) })
		index := first(postings.After(c.tx, batchesOf(largest.Owner), dropped[largest.Owner]))
		dropped[largest.Owner] = index
		c.dropOldest(index, largest.Owner, 1)
	}
	clear(dropped)
	for sum(func(u *usage) int { return u.Bytes }) > c.StackBytes {
		oldest := func(u *usage) uint64 { return first(stacks.After(c.tx, u.Owner, dropped[u.Owner])) }
		// An owner's only stack may be new and larger than their share, so those go last, by age.
		victim := slices.MaxFunc(owners, func(a, b *usage) int { return cmp.Compare(a.Bytes*count(a.Stacks > 1), b.Bytes*count(b.Stacks > 1)) })
		if victim.Stacks <= 1 {
			victim = slices.MinFunc(owners, func(a, b *usage) int { return cmp.Compare(oldest(a)-1, oldest(b)-1) }) // none wraps round
		}
		index := oldest(victim)
		e, _ := entries.Get(c.tx, index)
		c.dropStack(index, &e)
		entries.Put(c.tx, index, e)
		dropped[victim.Owner] = index
	}
}

// dropOldest drops up to so many of an owner's hits from an entry, and returns how many.
func (c *change) dropOldest(index uint64, owner string, most int) int {
	e, _ := entries.Get(c.tx, index)
	if e.Batch != nil {
		c.dropShare(index, e, owner)
		return 1
	}
	if e.Bundle == nil {
		c.drop(index, e)
		return 1
	}
	return c.evictMembers(spanOf(index, e), func(m member) bool {
		goes := most > 0 && e.Bundle.Shapes[m.shape].Owner == owner
		most -= count(goes)
		return goes
	})
}

// dropUnread drops an owner's unread hits from the oldest entry that has any, and returns how many hits it dropped.
func (c *change) dropUnread(largest *usage, needed int) int {
	s := c.oldestUnread(largest)
	if s == nil {
		largest.Unread = 0
		return 0
	}
	if s.Bundle == nil {
		c.drop(s.last, s.entry)
		largest.Thinned = s.last - 1
		return 1
	}
	return c.evictMembers(s, func(m member) bool {
		shape := &s.Bundle.Shapes[m.shape]
		goes := needed > 0 && shape.isUnread() && shape.Owner == largest.Owner
		needed -= count(goes)
		return goes
	})
}

// oldestUnread returns the first entry that has unread hits of an owner, or nil.
func (c *change) oldestUnread(used *usage) *span {
	isOwnUnread := func(record *Record) bool { return record.isUnread() && record.Owner == used.Owner }
	for index := range postings.After(c.tx, ownerTerm(used.Owner), used.Thinned) {
		e, _ := entries.Get(c.tx, index)
		s := spanOf(index, e)
		if isOwnUnread(&e.Record) || slices.ContainsFunc(s.members, func(m member) bool { return isOwnUnread(&e.Bundle.Shapes[m.shape]) }) {
			return s
		}
		used.Thinned = index
	}
	return nil
}

// evictMembers is dropMembers for hits that leave the log.
func (c *change) evictMembers(s *span, picks func(member) bool) int {
	return c.dropMembers(s, func(m member) bool {
		goes := picks(m)
		if goes && c.dropped != nil {
			c.noteDropped(s.at(s.first + m.place))
		}
		return goes
	})
}

func (c *change) noteDropped(e entry) {
	stamps := make([]Stamp, len(e.Writes))
	for i, w := range e.Writes {
		stamps[i] = w.Stamp
	}
	for record, hits := range e.Each() {
		if e.Batch != nil {
			record.Passes = hits
		}
		c.dropped(record, stamps)
	}
}

// drop removes a hit. The versions still count its writes, so no other copy sends it again.
func (c *change) drop(index uint64, e entry) {
	if c.dropped != nil {
		c.noteDropped(e)
	}
	c.unlink(index, &e)
	for _, w := range e.Writes {
		writes.Delete(c.tx, w.Run.on(w.Host), w.Number)
	}
	indexes.Delete(c.tx, e.ID)
	if e.Batch != nil {
		batchIndexes.Delete(c.tx, stemOf(e.ID), e.Batch.Last)
	}
	entries.Delete(c.tx, index)
}

func first[V any](log iter.Seq2[uint64, V]) uint64 {
	for index := range log {
		return index
	}
	return 0
}
