package inspect

import (
	"fmt"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// Outlook says whether any of a step's goroutines is sure to go on by a monotonic time, and if not, what one waits for.
func (p *Process) Outlook(goroutines []token.Goroutine, deadline int64) (outlook hostapi.StepOutlook, _ error) {
	symbols, err := p.symbols()
	if err != nil {
		return outlook, err
	}
	mem := p.newMemory()
	err = symbols.use(mem, func() error {
		timers := symbols.timerLayout()
		for _, of := range goroutines {
			g, err := symbols.layout.readGoroutine(mem, of.Addr)
			if err != nil || !g.alive() || uint64(g.id) != of.ID {
				continue
			}
			state := symbols.state(g)
			if outlook.Stuck == "" {
				outlook.Stuck = fmt.Sprintf("goroutine %d was still waiting (%s)", g.id, state)
			}
			outlook.Due = outlook.Due || g.status != proc.Gwaiting && g.status != proc.Gsyscall && g.status != statusLeaked ||
				slices.ContainsFunc(timers.of(mem, g, state), func(when int64) bool { return when > 0 && when < deadline })
		}
		return nil
	})
	return outlook, err
}

// A timerLayout has the offsets that lead from a g to the timers that will wake it.
type timerLayout struct{ sleep, waiting, next, channel, timer, when uint64 }

// timerLayout returns nil if the runtime is not as expected.
func (s *symbols) timerLayout() *timerLayout {
	r := &layoutReader{symbols: s, globals: globalsOf(s.info, "runtime.")}
	named := func(name string) godwarf.Type { return r.check(s.info.FindType(name)) }
	g, sudog := named("runtime.g"), named("runtime.sudog")
	l := &timerLayout{
		sleep: r.offset(g, "timer"), waiting: r.offset(g, "waiting"), next: r.offset(sudog, "waitlink"), channel: r.offset(sudog, "c"),
		timer: r.offset(named("runtime.hchan"), "timer"), when: r.offset(named("runtime.timer"), "when"),
	}
	if r.err != nil {
		return nil
	}
	return l
}

// of returns when a goroutine's sleep ends, or the timers among the channels that it waits on fire.
func (l *timerLayout) of(mem *memory, g goroutine, state string) (times []int64) {
	if l == nil {
		return nil
	}
	follow := func(addr uint64, offsets ...uint64) uint64 {
		for _, offset := range offsets {
			if addr != 0 {
				addr, _ = mem.word(addr + offset)
			}
		}
		return addr
	}
	if state == "sleep" {
		return []int64{int64(follow(g.addr, l.sleep, l.when))}
	}
	const maxCases = 1 << 10
	for wait := follow(g.addr, l.waiting); wait != 0 && len(times) < maxCases; wait = follow(wait, l.next) {
		times = append(times, int64(follow(wait, l.channel, l.timer, l.when)))
	}
	return times
}
