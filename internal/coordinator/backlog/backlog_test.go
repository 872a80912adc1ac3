package backlog

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/must"
)

func TestAUserWhoAsksForManyDelaysOnlyHerself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Backlog
		host := b.Host("h1")
		defer host.Release()
		host.Sending.turns = 1
		var served []string
		for _, hit := range []string{"ann1", "ann2", "ann3", "ann4", "bob1", "eve1", "bob2"} {
			ticket := b.Join(hit[:3], hit)
			go func() {
				leave := must.Get(host.Sending.Enter(t.Context(), ticket))
				time.Sleep(time.Second)
				served = append(served, hit)
				ticket.Close()
				leave()
			}()
			synctest.Wait()
		}
		if got, want := fmt.Sprint(b.Places()), "map[ann2:2 ann3:5 ann4:7 bob1:3 bob2:6 eve1:4]"; got != want {
			t.Errorf("the places are %s, want %s", got, want)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if want := []string{"ann1", "ann2", "bob1", "eve1", "ann3", "bob2", "ann4"}; !slices.Equal(served, want) || len(b.Places()) > 0 {
			t.Errorf("they were served as %v, and %v still wait", served, b.Places())
		}
	})
}

func TestOneWhoGivesUpLeavesTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Backlog
		host := b.Host("h1")
		host.Sending.turns = 1
		leave := must.Get(host.Sending.Enter(t.Context(), b.Join("ann", "first")))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := host.Sending.Enter(ctx, b.Join("bob", "second")); err == nil || len(b.Places()) > 0 {
			t.Errorf("the second got %v, and the places are %v", err, b.Places())
		}
		leave()
		if host.Release(); host.Sending.inside > 0 || len(b.hosts) > 0 {
			t.Error("the host still has work")
		}
	})
}
