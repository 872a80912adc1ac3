package step

import (
	"cmp"
	"slices"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/stack"
)

// ends returns the traps whose hits mean only that the leg has arrived, and says where. It leaves out any that has a second meaning.
func (l *Leg) ends() (ends []hostapi.LegEnd) {
	const most = 32 // describing more would take longer than the question that it saves
	if len(l.goroutines) != 1 || l.isUnwinding || l.asleep != nil {
		return nil
	}
	for pc, watches := range l.at {
		calls := l.Build.Table.CallsAt(pc)
		if len(ends) == most || len(watches) != 1 || watches[0].arrivesAt == nil || watches[0].arrivesAt.Depth >= len(calls) {
			continue
		}
		site, compiled := watches[0].arrivesAt, calls[len(calls)-1].Func
		isWaiters := l.waiter.Leg != nil && (len(l.waiter.at[pc]) > 0 || l.waiter.entering[compiled] != nil)
		mayBeDeadEnd := slices.Contains(l.Build.returnsOf(compiled), pc)
		if isWaiters || mayBeDeadEnd || l.entering[compiled] != nil {
			continue
		}
		f := stack.Frame{Call: calls[site.Depth], Compiled: compiled, PC: pc, At: pc}
		end := hostapi.LegEnd{PC: l.ToProcess(pc), At: l.frameAt(f, site.Line, int64(l.goroutines[0].ID)), Depth: site.Depth}
		if site.Line != f.Line {
			end.Line = site.Line
		}
		if l.goroutines[0] == l.goroutine {
			end.Serving = cmp.Or(l.serving, l.message)
		}
		ends = append(ends, end)
	}
	return ends
}
