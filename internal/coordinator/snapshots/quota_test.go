package snapshots

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
)

func TestALoweredQuotaHoldsFromTheStart(t *testing.T) {
	s := open(t, Limits{Bytes: 4_000_000})
	for _, hit := range []string{"a1", "a2", "b1", "c1", "d1", "e1"} {
		must.Succeed(t, put(s, hit[:1], hit, cmp.Or(map[string]int64{"a1": 60_000, "a2": 60_000, "b1": 98_000}[hit], 90_000)))
	}
	if got := fmt.Sprint(listed(s.restart(Limits{Bytes: 400_000}))); got != "[a2 c1 d1 e1]" {
		t.Errorf("the store has %s", got)
	}
}

func TestAFreshSnapshotOutlastsOlderOnesOfLighterUsers(t *testing.T) {
	s := open(t, Limits{Bytes: 400_000})
	must.Succeed(t, put(s, "a", "a1", 50_000))
	s.Find("a1").finished = time.Now().Add(-shortestLife)
	for _, hit := range []string{"b1", "c1", "d1", "e1"} {
		must.Succeed(t, put(s, hit[:1], hit, 95_000))
	}
	if got := fmt.Sprint(listed(s)); got != "[b1 c1 d1 e1]" {
		t.Errorf("the store has %s", got)
	}
}

func TestTheDefaultQuotaFollowsTheDisksAndNeverFalls(t *testing.T) {
	s := open(t, Limits{})
	for i, step := range []struct{ capacity, want int64 }{{1, 10}, {40, 30}, {640, 480}, {20, 480}} {
		s.fake().capacity = step.capacity << 30
		s.Expire(time.Now().Add(time.Duration(i) * time.Minute))
		if s = s.restart(Limits{}); s.config.Bytes != step.want<<30 {
			t.Errorf("with room for %d GiB, it is %d bytes", step.capacity, s.config.Bytes)
		}
	}
	for _, hit := range []string{"a", "b", "c"} {
		must.Succeed(t, put(s, "ann", hit, 7<<30))
	}
	if s.Expire(time.Now().Add(time.Hour)); fmt.Sprint(listed(s)) != "[a b c]" {
		t.Errorf("with fewer hosts, the store has %s", listed(s))
	}
}

// A day of 250 engineers' snapshots, each of ten processes whose heaps are in five segments. One in ten has been read.
func BenchmarkOpenADay(b *testing.B) {
	const count = 172_800
	s := open(b, Limits{})
	must.Succeed(b, store.InBatches(s.config.DB, slices.Values(rand.Perm(count)), func(int) int { return 2000 }, func(tx *store.Tx, numbers []int) {
		for _, n := range numbers {
			m := snapshot.Manifest{Owner: fmt.Sprint("user", n%250), Finished: time.Now(), Moments: []snapshot.Moment{{Hit: api.Hit{ID: fmt.Sprint(n)}, Running: true}}}
			for i := range 10 {
				heap := written(1, written(1), written(1), written(1), written(1))
				own := snapshot.Stored{Image: heap.Image, Segments: []segment.Receipt{{ID: segment.ID(n/600*64 + (n+i)%64), Length: 1}}} // in its host's stream
				own.Image.Offset++
				process := api.Process{Name: fmt.Sprint("service-", i), Group: "service", Host: "node", Build: fmt.Sprintf("%064d", i), Incarnation: rand.Uint64()}
				m.Moments[0].Members = append(m.Moments[0].Members, snapshot.Member{Process: process, Whole: heap.Part(), Own: own.Part()})
			}
			now := summarize(&m)
			if now.IsSafe, now.IsRead = true, n%10 == 0; !now.IsRead {
				now.NoHeaps, now.Heaps, now.BaseSizes = heapsExpired, nil, nil
			}
			manifests.Put(tx, fmt.Sprint(n), m.Ending())
			summaries.Put(tx, fmt.Sprint(n), now.encode())
		}
	}))
	for b.Loop() {
		s = s.restart(Limits{})
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc>>20), "MiB")
	b.ReportMetric(float64(len(s.byName)), "snapshots")
}
