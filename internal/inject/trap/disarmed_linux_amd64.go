package trap

import "lull.example/lull/internal/inject/trap/cond"

// disarmedFaults has the faults that a breakpoint's removed triggers had counted, so that its totals never fall.
type disarmedFaults struct {
	id     uint32 // with the edition
	counts [cond.Faults]uint64
}

// keepFaults follows a trigger's removal. The caller holds p.arming.
func (p *Process) keepFaults(id uint32, removed *trigger) {
	kept := p.disarmed[id]
	if kept.id != removed.id {
		kept = disarmedFaults{id: removed.id}
	}
	for fault := range kept.counts {
		kept.counts[fault] += removed.faults[fault].Load()
	}
	if kept.counts == [cond.Faults]uint64{} {
		return
	}
	if p.disarmed == nil {
		p.disarmed = map[uint32]disarmedFaults{}
	}
	p.disarmed[id] = kept
}

// restoreFaults has a new trigger go on from them. The caller holds p.arming.
func (p *Process) restoreFaults(id uint32, added *trigger) {
	if kept := p.disarmed[id]; kept.id == added.id {
		for fault, count := range kept.counts {
			added.faults[fault].Add(count)
		}
	}
	delete(p.disarmed, id)
}
