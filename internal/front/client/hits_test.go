package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/api"
)

func TestHitsAreNotShownAgainAfterALostDisk(t *testing.T) {
	hits := func(host string, seconds ...int64) (list []api.Hit) {
		for _, at := range seconds {
			list = append(list, api.Hit{ID: fmt.Sprint(host, at), Host: host, Time: time.Unix(at, 0)})
		}
		return list
	}
	var shown []string
	s, visit := newSieve(3, time.Unix(10, 0)), func(hit api.Hit) { shown = append(shown, hit.ID) }
	s.pass(api.HitList{Hits: slices.Concat(hits("a", 11, 15, 16), hits("b", 12), hits("a", 18, 17))}, visit)
	s.pass(api.HitList{Restarted: true, Hits: hits("b", 9, 12, 13)}, visit)
	s.pass(api.HitList{Hits: hits("a", 1, 10, 11, 15, 16, 17, 18, 19)}, visit)
	if got, want := fmt.Sprint(shown), "[a11 a15 a16 b12 a18 a17 b13 a19]"; got != want {
		t.Errorf("shown %s, want %s", got, want)
	}
	if len(s.seen) != 3 || len(s.recent) != 3 {
		t.Errorf("%d ids are kept, and %d in order, want 3", len(s.seen), len(s.recent))
	}
}
