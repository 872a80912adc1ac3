package hitlog

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

var roomy = Limits{Hits: 1 << 20, StackBytes: 1 << 30}

// add writes hits whose owner is the first letter of their id, and whose breakpoint follows from that.
func add(tx *store.Tx, limits Limits, stackBytes int, ids ...string) {
	var records []Record
	for _, id := range ids {
		hit := api.Hit{ID: id, Owner: id[:1], Breakpoint: int(id[0]-'a') + 1}
		records = append(records, Record{Hit: hit, Stack: make([]byte, stackBytes), Builds: []string{"build of " + hit.Owner}})
	}
	(&Log{limits, 1}).Add(tx, "", records...)
}

func series(owner string, n int) (ids []string) {
	for i := range n {
		ids = append(ids, fmt.Sprint(owner, i+1))
	}
	return ids
}

func expectPage(t *testing.T, list api.HitList, want string) api.HitList {
	t.Helper()
	var got []string
	for _, hit := range list.Hits {
		got = append(got, hit.ID)
	}
	if strings.Join(got, " ") != want {
		t.Fatalf("got %v, want %v", got, want)
	}
	return list
}

func withStacks(tx *store.Tx) (ids []string) {
	for _, hit := range (Filter{}).Page(tx, api.Cursor{}).Hits {
		if record, _ := Find(tx, hit.ID); len(record.Stack) > 0 {
			ids = append(ids, hit.ID)
		}
	}
	return ids
}

func TestAHotBreakpointCostsOnlyItsOwner(t *testing.T) {
	tx, limits := store.Memory{}.Tx(), Limits{Hits: 8, StackBytes: 50}
	add(tx, limits, 10, "a1", "a2", "b1")
	for _, id := range series("h", 100) {
		add(tx, limits, 10, id)
	}
	expectPage(t, Filter{}.Page(tx, api.Cursor{}), "a1 a2 b1 h96 h97 h98 h99 h100")
	if tally, _ := Tallies.Get(tx, 8); tally.Hits != 100 || !slices.Equal(withStacks(tx), []string{"a1", "a2", "b1", "h99", "h100"}) {
		t.Errorf("%d are counted, and %v have stacks", tally.Hits, withStacks(tx))
	}
}

func TestALargeNewStackIsKept(t *testing.T) {
	tx, limits := store.Memory{}.Tx(), Limits{Hits: 100, StackBytes: 50}
	add(tx, limits, 10, "a1", "a2", "b1", "c1", "d1")
	add(tx, limits, 30, "e1")
	if got := fmt.Sprint(withStacks(tx), Builds(tx)); got != "[c1 d1 e1] [build of c build of d build of e]" {
		t.Errorf("got %s", got)
	}
}

func TestDroppedHitsDoNotComeBack(t *testing.T) {
	agent, coordinator := store.Memory{}.Tx(), store.Memory{}.Tx()
	add(agent, roomy, 0, series("a", 5)...)
	for range 3 {
		(&Log{Limits{Hits: 2, StackBytes: 0}, 2}).Take(coordinator, "h", Offer(agent, "", new(Offer(coordinator, "h", nil))))
	}
	expectPage(t, Filter{}.Page(coordinator, api.Cursor{}), "a4 a5")
	if tally, _ := Tallies.Get(coordinator, 1); tally.Hits != 5 {
		t.Errorf("got %+v", tally)
	}
}

func TestCursorFromAnotherDiskStartsAgain(t *testing.T) {
	lost, rebuilt := store.Memory{}.Tx(), store.Memory{}.Tx()
	add(lost, roomy, 0, "a1", "b1")
	cursor := expectPage(t, Filter{}.Page(lost, api.Cursor{}), "a1 b1").Next
	add(lost, Limits{Hits: 2, StackBytes: 0}, 0, "b2")
	if expectPage(t, Filter{}.Page(lost, cursor), "b2").Restarted {
		t.Error("a dropped hit was taken for another disk")
	}
	add(rebuilt, roomy, 0, "a1", "b2", "b1")
	if !expectPage(t, Filter{}.Page(rebuilt, cursor), "a1 b2 b1").Restarted {
		t.Error("the reader was not told that hits come again")
	}
}

func TestFilters(t *testing.T) {
	tx := store.Memory{}.Tx()
	add(tx, roomy, 0, slices.Concat([]string{"b1", "c1", "b2"}, series("a", pageEntries), []string{"b3"})...)
	for filter, want := range map[Filter]string{{Owner: "b"}: "b1 b2 b3", {Breakpoint: 3}: "c1", {Owner: "c", Breakpoint: 3}: "c1", {Owner: "b", Breakpoint: 1}: "", {Owner: "z"}: ""} {
		if list := expectPage(t, filter.Page(tx, api.Cursor{}), want); list.More || list.Next.Hit != "b3" {
			t.Errorf("%v ends at %+v", filter, list.Next)
		}
	}
	mine := Filter{Owner: "b"}
	expectPage(t, mine.Page(tx, mine.BeforeLast(tx, 2)), "b2 b3")
	expectPage(t, mine.Page(tx, mine.BeforeLast(tx, 9)), "b1 b2 b3")
	first := Filter{}.Page(tx, Filter{}.BeforeLast(tx, pageEntries+2))
	if expectPage(t, Filter{}.Page(tx, first.Next), fmt.Sprint("a", pageEntries, " b3")); !first.More || first.Hits[0].ID != "b2" {
		t.Errorf("the first page begins with %s", first.Hits[0].ID)
	}
}

func TestTheBestReadingWinsInAnyOrder(t *testing.T) {
	hit := func(kind api.HitKind) api.Hit { return api.Hit{ID: "a1", Breakpoint: 1, Kind: kind} }
	worseFirst := []Record{
		{Hit: hit(api.HitCapture), Uncounted: true, Stack: []byte("u")},
		{Hit: hit(api.HitCapture), Skipped: true},
		{Hit: hit(api.HitCapture)},
		{Hit: hit(api.HitStop)},
		{Hit: hit(api.HitCapture), Stack: []byte("one")},
		{Hit: hit(api.HitStop), Stack: []byte("two"), Revision: 2},
		{Hit: hit(api.HitCapture), Judgement: Judgement{Verdict: Unmet}},
	}
	for i, a := range worseFirst {
		for j, b := range worseFirst {
			tx, want := store.Memory{}.Tx(), worseFirst[max(i, j)]
			(&Log{roomy, 1}).Add(tx, "", a, b)
			got, _ := Find(tx, "a1")
			tally, _ := Tallies.Get(tx, 1)
			if fmt.Sprint(got) != fmt.Sprint(want) || !reflect.DeepEqual(tally, Tally{Passes: 1, Hits: count(want.Verdict != Unmet), Skipped: count(want.Skipped)}) {
				t.Errorf("%d then %d: got %+v and %+v", i, j, got, tally)
			}
		}
	}
}

func TestABacklogOfLongMessagesComesInParts(t *testing.T) {
	agent, coordinator := store.Memory{}.Tx(), store.Memory{}.Tx()
	for _, id := range series("a", 30) {
		(&Log{roomy, Run(len(id))}).Add(agent, "", Record{Hit: api.Hit{ID: id, Message: strings.Repeat("x", messageBytes/8)}})
	}
	added := 0
	for range 4 {
		message := Offer(agent, "", new(Offer(coordinator, "h", nil)))
		if body, _ := json.Marshal(message); len(body) > 2*messageBytes {
			t.Fatalf("a message has %d bytes", len(body))
		}
		added += len((&Log{roomy, 9}).Take(coordinator, "h", message))
	}
	if added != 30 {
		t.Errorf("%d hits came", added)
	}
}

func TestPagesBackwardFindEachMatchOnce(t *testing.T) {
	tx := store.Memory{}.Tx()
	var records []Record
	for i := range 2*pageEntries + 100 {
		hit := api.Hit{ID: fmt.Sprint(i), Owner: "ann", Breakpoint: 1, Group: "api", Process: fmt.Sprint("api-", i%3), Kind: api.HitLog}
		if i%(pageEntries+7) == 0 {
			hit.Owner, hit.Breakpoint, hit.Group, hit.Kind = "bob", 2, "store", api.HitCapture
		}
		records = append(records, Record{Hit: hit})
	}
	(&Log{roomy, 1}).Add(tx, "", records...)
	for filter, matches := range map[Filter]func(api.Hit) bool{
		{}:                               func(api.Hit) bool { return true },
		{Kind: api.HitCapture}:           func(hit api.Hit) bool { return hit.Owner == "bob" },
		{Group: "store"}:                 func(hit api.Hit) bool { return hit.Owner == "bob" },
		{Owner: "ann", Process: "api-1"}: func(hit api.Hit) bool { return hit.Owner == "ann" && hit.Process == "api-1" },
		{Owner: "ann", Breakpoint: 2}:    func(api.Hit) bool { return false },
	} {
		var got, want []string
		for _, record := range slices.Backward(records) {
			if matches(record.Hit) {
				want = append(want, record.ID)
			}
		}
		for page := filter.PageBack(tx, api.Cursor{}, 0, 700); ; page = filter.PageBack(tx, api.Cursor{}, page.Older, 700) {
			for _, hit := range page.Hits {
				got = append(got, hit.ID)
			}
			if page.Older == 0 {
				break
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%+v finds %d hits, want %d, or their order differs", filter, len(got), len(want))
		}
	}

	seen := Filter{}.PageBack(tx, api.Cursor{}, 0, 1).Next
	add(tx, roomy, 0, "c1", "c2")
	expectPage(t, Filter{}.PageBack(tx, seen, 0, 10), "c2 c1")
	seen.Hit = "of another disk"
	if !expectPage(t, Filter{}.PageBack(tx, seen, 0, 3), "c2 c1 10099").Restarted {
		t.Error("another disk's cursor was accepted")
	}
}
