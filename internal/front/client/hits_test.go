package client

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
)

// Each hit's id is its host's name and a number.
func TestHitsAreNotShownAgainAfterALostDisk(t *testing.T) {
	log, agents, disk := hitlog.Log{Limits: hitlog.Limits{Hits: 100}, Run: 1}, map[string]store.Memory{"a": {}, "b": {}}, store.Memory{}
	hit := func(ids ...string) {
		for _, id := range ids {
			log.Add(agents[id[:1]].Tx(), "", hitlog.Record{Hit: api.Hit{ID: id}})
		}
	}
	report := func(host string) {
		log.Take(disk.Tx(), host, hitlog.Offer(agents[host].Tx(), "", new(hitlog.Offer(disk.Tx(), host, nil))))
	}
	var shown []string
	var cursor api.Cursor
	s := newSieve(2)
	follow := func() {
		page := hitlog.Filter{}.Page(disk.Tx(), cursor)
		hitlog.Mark(disk.Tx(), &page, s.ask(api.HitsRequest{}))
		s.pass(page, func(hit api.Hit) { shown = append(shown, hit.ID) })
		cursor = page.Next
	}
	hit("a1", "b1")
	report("b")
	hit("b2", "a2", "a3") // b2 is older than the first that is wanted, and late
	report("a")
	cursor = hitlog.Filter{}.BeforeLast(disk.Tx(), 1)
	follow()
	for _, id := range []string{"a4", "a5", "a6", "a7", "a8", "a9", "a10", "a11"} {
		hit(id)
		report("a")
		follow()
	}
	if len(s.seen)+len(s.seenBefore) > 2*(s.limit+1) || s.seen["a4"] || s.seenBefore["a4"] {
		t.Errorf("the ids %v and %v are kept", s.seen, s.seenBefore)
	}

	disk = store.Memory{}
	hit("a12", "b3")
	for _, host := range []string{"b", "a"} {
		report(host)
		follow()
	}
	if got, want := fmt.Sprint(shown), "[a3 a4 a5 a6 a7 a8 a9 a10 a11 b2 b3 a12]"; got != want {
		t.Errorf("shown %s, want %s", got, want)
	}
}
