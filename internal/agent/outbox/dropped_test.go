package outbox

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// Floods overrun a small log while the coordinator is away, messages and answers are lost, and the agent restarts.
func TestEachHitIsListedOrInARunThoughTheLogIsFull(t *testing.T) {
	for seed := range uint64(20) {
		random, o := rand.New(rand.NewPCG(seed, 0)), open(t)
		limits := hitlog.Limits{Hits: 50, StackBytes: 40}
		o.log.Limits = limits
		disk, coordinator := store.Memory{}, hitlog.Log{Limits: KeptHits, Run: 1}
		var heard *hitlog.Message
		exchange := func(arrives, isAnswered bool) {
			message := must.Get(o.Offer("", heard))
			if heard = nil; !arrives {
				return
			}
			if coordinator.Take(disk.Tx(), "h", *message); isAnswered {
				heard = &hitlog.Message{Have: hitlog.Offer(disk.Tx(), "h", nil).Have}
				o.Compared(message.Have, heard.Have)
			}
		}
		passes, number := map[int]int{}, 0
		for range 40 {
			switch step := random.IntN(10); {
			case step < 5:
				var hits []hostapi.HitRecord
				for range 1 + random.IntN(40) {
					number++
					id := 1 + random.IntN(3)
					hit := hostapi.HitRecord{Hit: api.Hit{
						ID: fmt.Sprint("p-", number), Breakpoint: id, Owner: fmt.Sprint(id % 2), Kind: api.HitCapture, Time: time.Unix(int64(number), 0).UTC(),
					}}
					if passes[id]++; random.IntN(15) == 0 {
						hit.Stack, hit.Builds = make([]byte, 30), []string{"build"}
					} else {
						hit = hit.WithUnread("too fast")
					}
					hits = append(hits, hit)
				}
				must.Succeed(t, o.save(hits, func(*store.Tx) {}))
			case step < 9:
				exchange(random.IntN(5) > 0, random.IntN(5) > 0)
			default:
				o, heard = must.Get(Open(o.db, o.losses)), nil
				o.log.Limits = limits
			}
		}
		exchange(true, true)
		exchange(true, true)
		for id, want := range passes {
			if tally, _ := hitlog.Tallies.Get(disk.Tx(), uint64(id)); tally.Hits+tally.Undecided != want || tally.Dropped != tally.Undecided {
				t.Errorf("seed %d: %d passes are told as %+v", seed, want, tally)
			}
		}
		for _, hit := range (hitlog.Filter{}).Page(disk.Tx(), api.Cursor{}).Hits {
			if record, _ := hitlog.Find(disk.Tx(), hit.ID); record.Stack == nil && hit.Note == "" {
				t.Fatalf("seed %d: nothing says why %s has no stack", seed, hit.ID)
			}
		}
	}
}
