package sharing

import (
	"slices"
	"strconv"
	"sync"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitcount"
)

// Each change comes while both hosts have misses in their shares that they have not reported.
func TestAHitCountThatChangesGoesOnAcrossHosts(t *testing.T) {
	c := startThree(t)
	id := rig.Ask[api.Breakpoint](c.Admin, "break", "counter", "main.serve", "--log", "{word}", "--hit-count", "1000000").ID
	const burst = 40
	var due []int
	for round, text := range []string{"1000000", "% 7", "1000000", "", "== 1", "<= 210", ">= 270", "% 100"} {
		rig.Must(api.Change.Call(t.Context(), c.Admin.API(), api.ChangeRequest{ID: id, HitCondition: &text}))
		var sending sync.WaitGroup
		for pass := round*burst + 1; pass <= (round+1)*burst; pass++ {
			sending.Go(func() { <-c.send(pass%2, "word", "") })
			if rig.Must(hitcount.Parse(text, 0)).Met(uint64(pass)) {
				due = append(due, pass)
			}
		}
		sending.Wait()
		var numbers []int
		for _, hit := range awaitHits(c.Admin, len(due), "--breakpoint", strconv.Itoa(id)) {
			numbers = append(numbers, hit.Number)
		}
		if slices.Sort(numbers); !slices.Equal(numbers, due) {
			t.Fatalf("under %q the hits have the numbers %v, and not %v", text, numbers, due)
		}
	}
}
