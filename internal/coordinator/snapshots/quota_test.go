package snapshots

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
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
