package agent

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/counts"
	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/unread"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/passlog"
)

// The queues, by what their passes lack.
const forNumber, forReader = "uncounted", "unread"

// queues are the two in which passes wait, as the agents of one boot have them in turn. All passes are breakpoint 1's.
type queues struct {
	*hitService
	t         *testing.T
	folder    string
	disk      *store.DB
	member    *members.Member
	passes    uint64
	hasReader bool
	listed    map[string]losses.Run // by id, as on the coordinator
}

func withQueues(t *testing.T, test func(*queues)) {
	synctest.Test(t, func(t *testing.T) {
		q := &queues{t: t, listed: map[string]losses.Run{}, folder: t.TempDir(), member: &members.Member{Traps: new(trap.Process)}}
		defer q.kill()
		q.start("first")
		test(q)
	})
}

func (q *queues) kill() {
	if q.disk != nil {
		must.Succeed(q.t, q.disk.Close())
	}
	q.disk = nil
}

// start kills the agent, and starts the next on some disk.
func (q *queues) start(disk string) {
	q.kill()
	q.disk = must.Get(store.Open(filepath.Join(q.folder, disk), store.Migration{}))
	orders := hostapi.Orders{Fleet: "ours"}
	orders.Intents = orders.Intents.With(1, hostapi.Intent{})
	lost := must.Get(losses.Open(members.RunDir(filepath.Join(q.folder, "run")), orders, func() {}, time.Now))
	a := &hitService{host: &host{counts: counts.New(counts.Config{}), losses: lost, outbox: must.Get(outbox.Open(q.disk, lost))}}
	q.hitService, a.outbox.Watcher = a, a
	a.unread = must.Get(unread.Open(unread.Config{
		DB: q.disk, Read: q.read, List: a.listRead, Ending: a.Ending, Left: a.Left, Retry: time.Second, Fleet: func() string { return "" },
	}))
	a.recoverWaiting()
}

// restart is start for an agent that has had the time to save its sums.
func (q *queues) restart(disks ...string) {
	for _, disk := range disks {
		time.Sleep(time.Second)
		q.start(disk)
	}
}

func (q *queues) copyDisk(from, to string) {
	must.Succeed(q.t, os.WriteFile(filepath.Join(q.folder, to), must.Get(os.ReadFile(filepath.Join(q.folder, from))), 0o600))
}

func (q *queues) read(_ context.Context, passes []hostapi.Pass) ([]hostapi.Reading, error) {
	if !q.hasReader {
		return nil, errors.New("no reader")
	}
	return slices.Repeat([]hostapi.Reading{{Met: true}}, len(passes)), nil
}

// serveUnread runs the reader's queue until it has nothing to do. No time passes, so no delayed save is made.
func (q *queues) serveUnread() {
	ctx, stop := context.WithCancel(q.t.Context())
	go func() { _ = q.unread.Run(ctx) }()
	synctest.Wait()
	stop()
	synctest.Wait()
}

type storedFunc func()

func (storedFunc) Read(hostapi.Reading) {}
func (f storedFunc) Stored(error)       { f() }

// wait has passes join a queue. Change may alter their records.
func (q *queues) wait(queue string, count int, keepPlaces bool, change ...func(*hostapi.HitRecord)) {
	for range count {
		q.passes++
		thread := &parked.Thread{Member: q.member, Hit: trap.Hit{Seq: q.passes, Breakpoint: 1}}
		record := hostapi.HitRecord{Hit: api.Hit{ID: hitID(q.member, thread.Hit), Breakpoint: 1, Kind: api.HitLog}}
		record.HitCondition, record.Waits = ">= 1", hitlog.Place{Key: 1, Epoch: 2, Pass: q.passes}
		for _, change := range change {
			change(&record)
		}
		waits := func() bool { return q.waitsOnDisk(record.ID) }
		if queue == "" {
			waits = nil
		}
		stored := q.retain(thread, waits)
		if queue == forReader {
			q.unread.Add(unread.Copy{Record: record}, storedFunc(stored))
			q.serveUnread()
		} else {
			must.Succeed(q.t, q.outbox.Move(q.t.Context(), []hostapi.HitRecord{record}, func(*store.Tx) {}))
			stored()
		}
		if !keepPlaces {
			q.giveUpPlaces([]string{record.ID})
		}
	}
}

// expectLost checks the runs that are listed.
func (q *queues) expectLost(passes int, reason string) {
	q.t.Helper()
	q.losses.Flush()
	var want []api.Fault
	if passes > 0 {
		want = []api.Fault{{Reason: reason, Passes: passes}}
	}
	for _, run := range q.losses.RunsToList(true) {
		q.listed[run.ID] = run
	}
	var inRuns []api.Fault
	for _, run := range q.listed {
		if !run.Withdrawn && run.GivenUp {
			inRuns = api.AddFaults(inRuns, api.Fault{Reason: run.Reason, Passes: run.Passes})
		}
	}
	if !slices.Equal(inRuns, want) {
		q.t.Errorf("the runs have %+v; want %+v", inRuns, want)
	}
}

func inEachQueue(t *testing.T, test func(q *queues, queue string)) {
	for _, queue := range []string{forNumber, forReader} {
		t.Run(queue, func(t *testing.T) { withQueues(t, func(q *queues) { test(q, queue) }) })
	}
}

func TestWaitingPassesThatReturnWithTheirDiskAreLostNoMore(t *testing.T) {
	inEachQueue(t, func(q *queues, queue string) {
		q.wait(queue, 3, false)
		for range 2 {
			q.restart("second")
			q.expectLost(3, api.WaitedOnLostDisk)
			q.restart("first")
			q.expectLost(0, "")
		}
	})
}

func TestOnlyADiskWithAllTheLostPassesGivesThemBack(t *testing.T) {
	inEachQueue(t, func(q *queues, queue string) {
		q.wait(queue, 1, false)
		q.copyDisk("first", "copy")
		q.wait(queue, 2, false)
		q.restart("copy", "copy") // it now has the first disk's total
		q.expectLost(2, api.WaitedOnLostDisk)
		q.restart("first")
		q.expectLost(0, "")
	})
}

func TestPassesThatReturnAfterTheirCountWentOnKeepARun(t *testing.T) {
	inEachQueue(t, func(q *queues, queue string) {
		q.wait(queue, 3, false)
		q.restart("second")
		q.reporting(hostapi.CountRequest{Breakpoint: 1})
		q.restart("first")
		q.expectLost(3, api.AtMostOnLostDisk)
	})
}

func TestPassesThatReturnOnAnOlderCopyAreLostNoMore(t *testing.T) {
	inEachQueue(t, func(q *queues, queue string) {
		q.wait(queue, 1, false)
		q.copyDisk("first", "copy")
		q.wait(queue, 2, false)
		q.restart("second")
		q.expectLost(3, api.WaitedOnLostDisk)
		q.restart("copy")
		q.expectLost(2, api.WaitedOnLostDisk)
	})
}

func TestAHitThatNoDiskHasIsNotLostIfAnOlderCopyHasItsPass(t *testing.T) {
	withQueues(t, func(q *queues) {
		q.wait(forReader, 2, false, func(record *hostapi.HitRecord) { record.HitCondition, record.Waits = "", hitlog.Place{} })
		q.copyDisk("first", "copy")
		q.hasReader = true
		q.serveUnread()
		q.restart("second")
		q.outbox.Compared(nil, nil)
		q.expectLost(2, api.WaitedOnLostDisk)
		q.restart("copy")
		q.outbox.Compared(nil, nil)
		q.expectLost(0, "")
	})
}

func TestASecondLostDiskIsNoticed(t *testing.T) {
	inEachQueue(t, func(q *queues, queue string) {
		q.wait(queue, 3, false)
		q.start("second")
		q.wait(queue, 1, false)
		q.expectLost(3, api.WaitedOnLostDisk)
		q.start("first")
		q.expectLost(1, api.WaitedOnLostDisk)
	})
}

// The agent is killed at once, with one pass that has left its ring, and one that has not.
func TestAPassThatKeepsItsPlaceIsNotLostAndHidesNoLoss(t *testing.T) {
	inEachQueue(t, func(q *queues, queue string) {
		q.wait(queue, 1, false)
		q.wait(queue, 1, true)
		q.start("second")
		q.expectLost(1, api.WaitedOnLostDisk)
		if !q.losses.HasDeparted(passlog.Key{Number: 1}) || q.losses.HasDeparted(passlog.Key{Number: 2}) {
			t.Error("the next agent would not take just the second pass from the ring")
		}
	})
}

func TestPassesThatWereOfferedMayNotBeLost(t *testing.T) {
	for _, keepPlaces := range []bool{false, true} {
		withQueues(t, func(q *queues) {
			q.wait(forNumber, 1, keepPlaces)
			record, _ := q.outbox.WaitingPass(1, passlog.Key{Number: 1}.ID())
			q.reporting(hostapi.CountRequest{Breakpoint: 1, Passes: []hostapi.WaitingPass{{Record: record}}})
			q.giveUpPlaces([]string{record.ID})
			q.start("second")
			q.expectLost(1, api.AtMostOnLostDisk)
		})
	}
}

// After a reboot or an upgrade, the disk has passes that are in no ring and in no log.
func TestPassesFromAnEarlierBootAreLostWithTheirDisk(t *testing.T) {
	inEachQueue(t, func(q *queues, queue string) {
		q.wait(queue, 3, true)
		q.start("first")
		q.adoptWaiting("")
		q.start("second")
		q.expectLost(3, api.AtMostOnLostDisk)
	})
}

// An earlier agent may have counted an old disk's untested passes, so the coordinator must know them by their ids.
func TestUntestedPassesThatReturnAreKeyed(t *testing.T) {
	withQueues(t, func(q *queues) {
		q.wait(forReader, 3, false, func(record *hostapi.HitRecord) { record.Waits.Epoch = 0 })
		q.restart("second", "first")
		q.expectLost(0, "")
		q.hasReader = true
		q.serveUnread()
		for number := range uint64(3) {
			if pass, _ := q.outbox.WaitingPass(1, passlog.Key{Number: number + 1}.ID()); !pass.Waits.IsKeyed {
				t.Errorf("pass %d waits as %+v", number+1, pass)
			}
		}
	})
}

func TestAPassThatHasLeftItsQueueHidesNoLoss(t *testing.T) {
	inEachQueue(t, func(q *queues, queue string) {
		if queue == forReader {
			q.wait(queue, 2, true, func(record *hostapi.HitRecord) { record.HitCondition = "" })
			q.hasReader = true
			q.serveUnread()
			q.hasReader = false
		} else {
			q.wait(queue, 2, true)
			must.Get(q.outbox.JudgeOldest(1, func(record *hostapi.HitRecord) bool { record.Verdict = hitlog.Met; return true }))
		}
		q.wait(queue, 3, false)
		q.restart("second")
		q.expectLost(3, api.WaitedOnLostDisk)
	})
}

// They leave their rings once they are read, to wait for their numbers.
func TestPassesThatHaveJustBeenReadAreLostWithTheirDisk(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		withQueues(t, func(q *queues) {
			q.wait(forReader, 3, true)
			time.Sleep(time.Second)
			q.hasReader = true
			q.serveUnread()
			time.Sleep(delay)
			q.start("second")
			q.expectLost(3, api.WaitedOnLostDisk)
		})
	}
}

// The second disk takes the first's passes from their ring, and is lost after they have left that.
func TestALostPassThatAnEarlierDiskMayHaveSaysAtMost(t *testing.T) {
	for name, queue := range map[string]string{"log": "", "uncounted": forNumber, "unread": forReader} {
		take := func(q *queues, began int64) (ids []string) {
			q.began = began // the passes are of the time 0
			q.wait(queue, 3, true, func(record *hostapi.HitRecord) {
				if ids = append(ids, record.ID); queue == "" {
					record.HitCondition, record.Waits = "", hitlog.Place{}
				}
			})
			return ids
		}
		t.Run(name, func(t *testing.T) {
			withQueues(t, func(q *queues) {
				take(q, 0)
				q.restart("second")
				q.passes = 0
				q.giveUpPlaces(take(q, 1))
				q.outbox.Compared(nil, nil)
				q.restart("second", "third")
				q.outbox.Compared(nil, nil)
				q.expectLost(3, api.AtMostOnLostDisk)
				if q.restart("first"); queue == "" {
					q.expectLost(3, api.AtMostOnLostDisk)
				} else {
					q.expectLost(0, "") // it has those very passes
				}
			})
			withQueues(t, func(q *queues) { // an agent's own passes are on no other disk
				q.giveUpPlaces(take(q, 0))
				q.restart("second")
				q.outbox.Compared(nil, nil)
				q.expectLost(3, api.WaitedOnLostDisk)
			})
		})
	}
}

func TestALossIsExactOnceAnEarlierAgentsPassesAreSafe(t *testing.T) {
	withQueues(t, func(q *queues) {
		var ids []string
		q.began = 1
		q.wait("", 2, true, func(record *hostapi.HitRecord) {
			ids, record.HitCondition, record.Waits = append(ids, record.ID), "", hitlog.Place{}
		})
		q.giveUpPlaces(ids)
		_, last := q.outbox.WriteOf(ids[1])
		q.outbox.Compared(nil, hitlog.Versions{last.Run: last.Number})
		q.began = 0 // the next passes are this agent's own
		q.wait(forNumber, 3, false)
		q.wait("", 2, false, func(record *hostapi.HitRecord) { record.HitCondition, record.Waits = "", hitlog.Place{} })
		q.restart("second")
		q.outbox.Compared(nil, nil)
		q.expectLost(5, api.WaitedOnLostDisk)
	})
}
