package hitlog

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

// crowdsHits returns so many more hits of one process. Three users watch a hot line, and user0 a rare one. A few hits have been read.
func crowdsHits(random *rand.Rand, before, n int) (records []Record) {
	for number := before + 1; number <= before+n; number++ {
		record := unreadHit(1, 2+number%6, number)
		if random.IntN(100) == 0 {
			record = unreadHit(1, 1, number)
		}
		switch random.IntN(200) {
		case 0:
			record.Skipped, record.Note, record.Stack = false, "", []byte(record.ID)
		case 1, 2, 3:
			record.Skipped, record.Note, record.Kind, record.Message = false, "", api.HitLog, record.ID
		}
		records = append(records, record)
	}
	return records
}

// checkKept fails unless every way of reading a log gives the same part of what was added, and returns that part's ids.
func checkKept(t *testing.T, disk store.Memory, added []Record) map[string]bool {
	t.Helper()
	tx, isKept, byFilter, unread := disk.Tx(), map[string]bool{}, map[Filter][]api.Hit{}, map[string]int{}
	for _, want := range added {
		got, found := Find(tx, want.ID)
		if !found {
			continue
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
		isKept[want.ID] = true
		unread[want.Owner] += count(want.Skipped)
		for _, filter := range []Filter{{}, {Owner: want.Owner}, {Breakpoint: want.Breakpoint}} {
			byFilter[filter] = append(byFilter[filter], want.Hit)
		}
	}
	for filter, want := range byFilter {
		var backward []api.Hit
		for page := (api.HitList{Older: entries.Last(tx) + 1}); page.Older != 0; {
			page = filter.PageBack(tx, api.Cursor{}, page.Older, 37)
			backward = append(backward, page.Hits...)
		}
		slices.Reverse(backward)
		if forward := filter.Page(tx, api.Cursor{}).Hits; !reflect.DeepEqual(forward, want) || !reflect.DeepEqual(backward, want) {
			t.Fatalf("%+v lists %d hits, and %d backward, of %d", filter, len(forward), len(backward), len(want))
		}
		if used := usages.At(tx, ownerTerm(filter.Owner)); filter.Owner != "" && (used.Hits != len(want) || used.Unread != unread[filter.Owner]) {
			t.Fatalf("%d hits, of which %d are unread, are counted as %+v", len(want), unread[filter.Owner], used)
		}
	}
	return isKept
}

func TestTheLimitThinsSharedBundlesAndKeepsWhatWasRead(t *testing.T) {
	t.Parallel()
	const limit = 1000
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		agent, coordinator := store.Memory{}, store.Memory{}
		var added []Record
		for len(added) < 6*limit {
			records := crowdsHits(random, len(added), 1+random.IntN(150))
			(&Log{Limits{Hits: limit, StackBytes: 1 << 20}, 1}).addInBundles(agent.Tx(), records...)
			added = append(added, records...)
		}
		isKept := checkKept(t, agent, added)
		if stored := len(agent[string(entries)]); len(isKept) > limit || len(isKept) < limit*3/4 || stored > limit/4 {
			t.Fatalf("seed %d: %d hits are kept, in %d entries", seed, len(isKept), stored)
		}
		for i, record := range added {
			if !isKept[record.ID] && (!record.Skipped || record.Owner == "user0" || i > len(added)-limit/2) {
				t.Fatalf("seed %d: this was dropped: %+v", seed, record)
			}
		}

		// The bundles are sent with their holes, and a better reading still finds its hit between those.
		(&Log{roomy, 2}).Take(coordinator.Tx(), "h", Offer(agent.Tx(), "", &Message{}))
		for i := range added {
			if record := &added[i]; record.Owner == "user0" && record.Skipped && i%2 == 0 {
				record.Skipped, record.Note, record.Stack = false, "", []byte("read later")
				(&Log{roomy, 2}).Add(coordinator.Tx(), "h", *record)
			}
			if _, write := WriteOf(coordinator.Tx(), added[i].ID); isKept[added[i].ID] && write != (Stamp{1, uint64(i + 1)}) {
				t.Fatalf("seed %d: hit %d has the write %v", seed, i+1, write)
			}
		}
		if !reflect.DeepEqual(checkKept(t, coordinator, added), isKept) {
			t.Fatalf("seed %d: the coordinator has other hits", seed)
		}
	}
}

func TestAHitThatAStoredBundleHasIsNotListedAgain(t *testing.T) {
	for _, number := range []int{9, 10, 99, 100, 255, 256, 999, 1000, 1023} {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			tx, log := store.Memory{}.Tx(), Log{roomy, 1}
			log.addInBundles(tx, unreadHits(1, number-2, number)...)
			if added := log.Add(tx, "", unreadHits(1, number-5, number+7)...); len(added) != 10 {
				t.Errorf("%d hits are new, want 10", len(added))
			}
		})
	}
}
