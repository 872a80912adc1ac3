package hits

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
)

// BenchmarkCrowd gives the writer's time for each hit of 99 users' breakpoints, which are on nine lines of 55 hosts.
// Each change is rehearsed first, as with three coordinators. The log is full after about 500 messages, so give -benchtime 1000x.
func BenchmarkCrowd(b *testing.B) {
	const hosts, linesOfHost, usersOfLine, scans = 55, 3, 11, 25
	passesInScan := []int{16, 2, 1, 16, 1, 1, 2, 1, 1}
	file := must.Get(store.Open(filepath.Join(b.TempDir(), "db"), store.Migration{}))
	defer file.Close()
	s := New(file.Through(func(change func(*store.Tx)) error { return file.Update(must.Get(file.Rehearse(change)).Apply) }), nil)
	random := rand.New(rand.NewPCG(1, 2))
	numbers, written := map[int]int{}, map[int]uint64{}
	for message := 0; b.Loop(); message++ {
		b.StopTimer()
		host := message % hosts
		var records []hitlog.Record
		for scan := range scans * linesOfHost {
			process := host*linesOfHost + scan%linesOfHost
			line := process % len(passesInScan)
			for i := range passesInScan[line] * usersOfLine {
				numbers[process]++
				user := line*usersOfLine + i%usersOfLine
				records = append(records, hitlog.Record{Hit: api.Hit{
					ID: fmt.Sprintf("%012x-%d", process, numbers[process]), Breakpoint: 1 + user, Owner: fmt.Sprint("user", user), Kind: api.HitCapture,
					Process: fmt.Sprint("quotes-", process), Group: "quotes", Host: fmt.Sprint("h", host), Time: time.Now().UTC(),
					File: "shop.example/shop/quotes/quote.go", Line: line, Function: "shop.example/shop/quotes.(*Service).quote",
				}})
				if last := &records[len(records)-1]; random.IntN(100_000) < user || message < hosts && random.IntN(400) < user { // more at first, and no two users have as many
					last.Kind, last.Message = api.HitLog, last.ID
				} else {
					*last = last.WithUnread("hits came too fast for the CPU and the delay that can be spared")
				}
			}
		}
		agent := store.Memory{}.Tx()
		(&hitlog.Log{Limits: limits, Run: 1}).Add(agent, "", records...)
		sent := hitlog.Offer(agent, "", &hitlog.Message{})
		part := &sent.Parts[0]
		for i := range part.Items {
			part.Items[i].Number += written[host]
		}
		part.After, part.Through = written[host], written[host]+part.Through
		written[host], sent.Have[1] = part.Through, part.Through
		b.StartTimer()
		must.Get(s.Exchange(fmt.Sprint("h", host), sent))
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(s.Added()), "µs/hit")
}
