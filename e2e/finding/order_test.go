//go:build linux

package finding

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// An agent that comes late finds many passes at once, as a slow one finds two.
func TestMessagesOfOneProcessAreListedInOrder(t *testing.T) {
	t.Run("both slow", func(t *testing.T) { checkOrderOfMessages(t, rig.SlowString("name")) })
	t.Run("one that the stub reads", func(t *testing.T) { checkOrderOfMessages(t, "{name}") })
}

func checkOrderOfMessages(t *testing.T, message string) {
	f := start(t)
	set(f.Admin, "main.leaf", "--log", message)
	if id := set(f.Admin, "handler-panic", "--log", "{ []any{value}[0] }"); !strings.Contains(f.Admin.Do("breakpoints"), "Breakpoint "+id+": its message takes the slow path") {
		t.Errorf("nothing says that it is slow: %+v", f.breakpoints())
	}
	const rounds, pairs = 4, 6 // most are read, and some are listed unread
	var hits []api.Hit
	await := func(count int) {
		rig.Until(t, "all are listed", func() bool {
			hits = rig.Ask[api.HitList](f.Admin, "hits").Hits
			return len(hits) >= count
		})
	}
	f.send("/here/first") // a reader may be slow over its first, which then waits on the disk
	await(1)
	for round := 1; round <= rounds; round++ {
		f.whileAgentIsStopped(func() {
			for range pairs {
				f.send("/here/a")
				f.send("/panic/b")
			}
		})
		await(1 + round*pairs*2)
	}
	var numbers []int
	for _, hit := range hits {
		_, number, _ := strings.Cut(hit.ID, "-")
		numbers = append(numbers, rig.Must(strconv.Atoi(number)))
	}
	if len(numbers) != 1+rounds*pairs*2 || !slices.IsSorted(numbers) {
		t.Errorf("the hits are listed as %v:\n%s", numbers, f.Admin.Do("hits"))
	}
}
