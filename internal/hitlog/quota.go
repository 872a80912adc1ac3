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
}

func (c *change) usageOf(owner string) *usage {
	if c.touched[owner] = true; c.usages[owner] == nil {
		c.usages[owner] = &usage{Owner: owner}
	}
	return c.usages[owner]
}

// link stores and counts all that goes with an entry.
func (c *change) link(index uint64, e *entry, stack []byte) {
	for _, term := range termsOf(&e.Hit) {
		postings.Put(c.tx, term, index, nil)
	}
	if c.usageOf(e.Owner).Hits++; e.hasStack() {
		stacks.Put(c.tx, e.Owner, index, stack)
		c.countStack(e, +1)
	}
}

func (c *change) unlink(index uint64, e *entry) {
	for _, term := range termsOf(&e.Hit) {
		postings.Delete(c.tx, term, index)
	}
	c.usageOf(e.Owner).Hits--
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
func (c *change) enforceLimits() {
	owners := slices.SortedFunc(maps.Values(c.usages), func(a, b *usage) int { return cmp.Compare(a.Owner, b.Owner) })
	sum := func(part func(*usage) int) (total int) {
		for _, used := range owners {
			total += part(used)
		}
		return total
	}
	dropped := map[string]uint64{} // so that no search begins among the entries that have gone
	for excess := sum(func(u *usage) int { return u.Hits }) - c.Hits; excess > 0; {
		owner := slices.MaxFunc(owners, func(a, b *usage) int { return cmp.Compare(a.Hits, b.Hits) }).Owner
		index := first(postings.After(c.tx, ownerTerm(owner), dropped[owner]))
		if s := spanAt(c.tx, index); s != nil && s.Bundle != nil {
			dropped[owner] = s.first - 1
			excess -= c.dropFromBundle(s, owner, excess)
		} else {
			dropped[owner] = index
			c.drop(index, s.at(index))
			excess--
		}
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

// drop removes a hit. The versions still count its writes, so no other copy sends it again.
func (c *change) drop(index uint64, e entry) {
	c.unlink(index, &e)
	for _, w := range e.Writes {
		writes.Delete(c.tx, w.Run.on(w.Host), w.Number)
	}
	indexes.Delete(c.tx, e.ID)
	entries.Delete(c.tx, index)
}

func first[V any](log iter.Seq2[uint64, V]) uint64 {
	for index := range log {
		return index
	}
	return 0
}
