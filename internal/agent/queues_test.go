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

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/unread"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// queues are the two in which passes wait, as the agents of one boot have them in turn. All passes are breakpoint 1's.
type queues struct {
	*hitService
	t         *testing.T
	folder    string
	disk      *store.DB
	member    *members.Member
	passes    uint64
	hasReader bool
}

func withQueues(t *testing.T, test func(*queues)) {
	synctest.Test(t, func(t *testing.T) {
		q := &queues{t: t, folder: t.TempDir(), member: &members.Member{Traps: new(trap.Process)}}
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
	a := &hitService{host: &host{losses: lost, outbox: must.Get(outbox.Open(q.disk, lost))}}
	q.hitService, a.outbox.Watcher = a, a
	a.unread = must.Get(unread.Open(unread.Config{
		DB: q.disk, Read: q.read, List: a.listRead, Listed: func() {}, Left: a.Left, Retry: time.Second, Fleet: func() string { return "" },
		Backlog: func(now losses.Backlog) { lost.NoteBacklog(losses.Unread, now) }, Last: lost.LastBacklog(losses.Unread), Losses: lost,
	}))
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
		thread, stored := &parked.Thread{Member: q.member, Hit: trap.Hit{Seq: q.passes, Breakpoint: 1}}, func() {}
		record := hostapi.HitRecord{Hit: api.Hit{ID: hitID(q.member, thread.Hit), Breakpoint: 1, Kind: api.HitLog}}
		record.HitCondition, record.Waits = ">= 1", hitlog.Place{Key: 1, Epoch: 2, Pass: q.passes}
		for _, change := range change {
			change(&record)
		}
		if keepPlaces {
			stored = q.retain(thread, queue, func() bool { return q.unread.Has(record.ID) || q.outbox.Waits(record.ID) })
		}
		if queue == losses.Unread {
			q.unread.Add(unread.Copy{Record: record}, storedFunc(stored))
			q.serveUnread()
		} else {
			must.Succeed(q.t, q.outbox.Move(q.t.Context(), []hostapi.HitRecord{record}, func(*store.Tx) {}))
			stored()
		}
	}
}

// expectLost checks both the owner's sums and the runs.
func (q *queues) expectLost(passes int, reason string) {
	q.t.Helper()
	q.losses.Flush()
	var want []api.Fault
	if passes > 0 {
		want = []api.Fault{{Reason: reason, Passes: passes}}
	}
	var inRuns []api.Fault
	for _, run := range q.losses.RunsToList(true) {
		if !run.Withdrawn {
			inRuns = api.AddFaults(inRuns, api.Fault{Reason: run.Reason, Passes: run.Passes})
		}
	}
	if told := q.losses.FaultsAt(1); q.losses.At(1) != passes || !slices.Equal(told, want) || !slices.Equal(inRuns, want) {
		q.t.Errorf("%d are skipped, the owner is told %+v, and the runs have %+v; want %+v", q.losses.At(1), told, inRuns, want)
	}
}

func inEachQueue(t *testing.T, test func(q *queues, queue string)) {
	for _, queue := range []string{losses.Uncounted, losses.Unread} {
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
		q.losses.NoteReport(1)
		q.restart("first")
		q.expectLost(3, api.AtMostOnLostDisk)
	})
}

func TestPassesThatReturnOnAnOlderCopyAreLostNoMore(t *testing.T) {
	var showed error
	withQueues(t, func(q *queues) {
		q.wait(losses.Uncounted, 1, false)
		q.copyDisk("first", "copy")
		q.wait(losses.Uncounted, 2, false)
		q.restart("second", "copy")
		if q.losses.Flush(); q.losses.At(1) == 3 {
			showed = errors.New("one of 3 passes is back, and all count as lost")
		} else {
			q.expectLost(2, api.WaitedOnLostDisk)
		}
	})
	knownbug.Expect(t, "older-copy-leaves-its-run", showed)
}

// An agent drops an old disk's untested passes, since it might count them twice.
func TestPassesThatReturnAndAreDroppedStayLost(t *testing.T) {
	withQueues(t, func(q *queues) {
		q.wait(losses.Unread, 3, false, func(record *hostapi.HitRecord) { record.Waits.Epoch = 0 })
		q.restart("second", "first")
		q.expectLost(3, api.WaitedOnLostDisk)
	})
}

func TestAPassThatHasLeftItsQueueHidesNoLoss(t *testing.T) {
	inEachQueue(t, func(q *queues, queue string) {
		if queue == losses.Unread {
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
			q.wait(losses.Unread, 3, true)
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
	for name, queue := range map[string]string{"log": "", "uncounted": losses.Uncounted, "unread": losses.Unread} {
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
				q.restart("first")
				q.expectLost(3, api.AtMostOnLostDisk)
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
		q.wait(losses.Uncounted, 3, false)
		q.restart("second")
		q.expectLost(3, api.WaitedOnLostDisk)
	})
}
