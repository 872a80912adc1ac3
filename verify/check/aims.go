package check

import (
	"fmt"
	"slices"

	"lull.example/lull/verify/record"
)

// aims says how many aimed faults met their moment. It judges this module and not lull: a run that missed them proves little.
func (r *run) aims() string {
	aimed, met := 0, 0
	for _, e := range r.faults {
		if e.Fault.Moment == "" {
			continue
		}
		if aimed++; slices.ContainsFunc(r.underWay(e.Fault.Moment), func(s span) bool { return s.from <= e.At && e.At <= s.to }) {
			met++
		}
	}
	if aimed == 0 {
		return ""
	}
	return fmt.Sprintf("\n%d of %d aimed faults began while their command, job or hit was under way", met, aimed)
}

// underWay returns the times in which the record shows such a moment.
func (r *run) underWay(moment record.Moment) (spans []span) {
	for _, e := range r.commands {
		c := e.Command
		if map[record.Moment]bool{
			record.InStep: isStep(c), record.InWaitingStep: isStep(c), record.InKeep: isKeep(c),
			record.InStart: c.Args[0] == "run", record.InAnnouncement: c.Args[0] == "wait", record.InCondition: c.Args[0] == "wait",
		}[moment] {
			spans = append(spans, span{c.Sent, e.At})
		}
	}
	if moment == record.InSnapshot || moment == record.InRecord || moment == record.InRescue { // no command waits for these, but the clock shows them
		reports := r.referenceClock()
		for i := 1; i < len(reports); i++ {
			if from, to := reports[i-1], reports[i]; to.Clock.Now-from.Clock.Now < int64(to.At-from.At)*9/10 {
				spans = append(spans, span{from.At, to.At})
			}
		}
	}
	return spans
}
