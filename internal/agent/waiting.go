package agent

import (
	"maps"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/passlog"
)

// A pass that waits on the disk is in its ring too, or else in the log of passes. This file keeps that log in step with the disk's two queues.
// The retained passes' lock orders its changes: a pass joins the log only if it is on the disk under that lock, and Left takes the lock later.

func (a *hitService) waitsOnDisk(id string) bool { return a.unread.Has(id) || a.outbox.Waits(id) } // in the order in which passes move

// findOnDisk is the argument of passlog's Recover.
func (a *hitService) findOnDisk(pass passlog.Key) (passlog.State, hitlog.Stamp) {
	if a.waitsOnDisk(pass.ID()) {
		return passlog.Waiting, hitlog.Stamp{}
	}
	if kind, write := a.outbox.WriteOf(pass.ID()); hitlog.OnlyHostStores(kind) {
		return passlog.Logged, write
	}
	return passlog.Ended, hitlog.Stamp{}
}

func writeOf(span losses.Span) passlog.Write {
	return passlog.Write{Run: span.Last.Run, First: span.First, Last: span.Last.Number}
}

// recoverWaiting finds out what the disk lacks. It must come before the queues run.
func (a *hitService) recoverWaiting() {
	a.losses.EditPasses(func(passes *passlog.Log) { passes.Recover(a.findOnDisk) })
}

// adoptWaiting logs the disk's passes that no ring has, as after a reboot or an upgrade. It must follow the first scan of the rings.
func (a *hitService) adoptWaiting(fleet string) {
	stored := a.unread.Stored()
	maps.Copy(stored, a.outbox.Stored(fleet))
	for id, breakpoint := range stored {
		a.retained.mu.Lock()
		if a.retained.byID[id] == nil && !a.losses.HasDeparted(passlog.KeyOf(id)) && a.waitsOnDisk(id) {
			a.losses.EditPasses(func(passes *passlog.Log) { passes.Wait(passlog.KeyOf(id), breakpoint, passlog.Unsure) })
		}
		a.retained.mu.Unlock()
	}
}

// logDeparted logs passes that have waited, and are about to leave their rings. The caller has the retained passes' lock.
func (a *hitService) logDeparted(places []*place) {
	if len(places) == 0 {
		return
	}
	a.losses.EditPasses(func(passes *passlog.Log) {
		for _, p := range places {
			var marks passlog.Marks
			if p.wasOffered || p.Real < a.began { // an earlier agent may have offered it
				marks = passlog.Unsure
			}
			key, isUnsent := keyOf(p.Member, p.Hit), a.retained.isUnsent(p)
			if isUnsent || a.waitsOnDisk(p.id) {
				passes.Wait(key, int(p.Breakpoint), marks)
			}
			if isUnsent {
				passes.Log(key, int(p.Breakpoint), writeOf(p.write))
			}
		}
	})
}

// reporting comes before each report of a count.
func (a *hitService) reporting(request hostapi.CountRequest) {
	a.retained.mu.Lock()
	defer a.retained.mu.Unlock()
	a.losses.EditPasses(func(passes *passlog.Log) {
		passes.Overtake(request.Breakpoint)
		for i := range request.Passes {
			id := request.Passes[i].Record.ID
			if passes.Offer(passlog.KeyOf(id)); a.retained.byID[id] != nil {
				a.retained.byID[id].wasOffered = true
			}
		}
	})
}

// Ending implements outbox.Watcher.
func (a *hitService) Ending(ids []string) {
	a.losses.EditPasses(func(passes *passlog.Log) {
		for _, id := range ids {
			passes.End(passlog.KeyOf(id))
		}
	})
}

// Left implements outbox.Watcher. A pass that is neither a new hit in the host's log nor in the next queue has gone to the coordinator.
func (a *hitService) Left(ids []string) {
	defer a.outbox.PassesChanged.Broadcast()
	a.retained.mu.Lock()
	defer a.retained.mu.Unlock()
	a.losses.EditPasses(func(passes *passlog.Log) {
		for _, id := range ids {
			if key := passlog.KeyOf(id); passes.Waits(key) && !a.waitsOnDisk(id) {
				passes.End(key)
			}
		}
	})
}

// waitingPasses counts those in both queues, by breakpoint.
func (a *hitService) waitingPasses() map[int]int {
	passes := a.unread.Waiting()
	for breakpoint, waiting := range a.outbox.Waiting() {
		passes[breakpoint] += waiting
	}
	return passes
}
