package hitcount

import (
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestTheRestOfATestMeetsTheSamePasses(t *testing.T) {
	for _, text := range []string{"", "4", "!= 4", "< 4", "<= 4", "> 4", ">= 4", "% 4", "% 1", "<= 1"} {
		whole := must.Get(Parse(text, 0))
		for passes := range uint64(10) {
			next, ok := whole.After(passes)
			restText, isForOneHit := whole.Rest(passes)
			for n := passes + 1; n < 20 && (!isForOneHit || n <= next); n++ {
				if got := ok && must.Get(Parse(restText, 0)).Met(n-passes); got != whole.Met(n) {
					t.Errorf("%q after %d passes is %q, which is wrong at %d", text, passes, restText, n)
				}
			}
		}
	}
}
