package check

import (
	"fmt"
	"time"

	"github.com/anishathalye/porcupine"

	"lull.example/lull/verify/record"
)

// register is one key. A swap returns the value before it, so a lost write cannot go unseen.
var register = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		op := input.(*record.Op)
		legal := op.Error != "" || op.Got == state.(uint64)
		if op.Swap {
			return legal, op.Ticket
		}
		return legal, state
	},
}

// checkHistory checks the store's history, up to the run's end, for linearizability. All clients
// share one machine, so one real clock orders it.
func (r *run) checkHistory(f *finding) {
	observed := map[uint64]bool{}
	for _, e := range r.events {
		if e.Op != nil {
			observed[e.Op.Got] = observed[e.Op.Got] || e.Op.Error == "" && e.At <= r.end
		}
	}
	histories := map[int][]porcupine.Operation{}
	doubtful := 0
	for _, e := range r.events {
		if e.Op == nil {
			continue
		}
		op, returned := *e.Op, e.At
		if op.Error != "" || e.At > r.end {
			// It may take effect at any later time, or never. If nobody saw its value, never will do.
			if !op.Swap || !observed[op.Ticket] {
				continue
			}
			op.Error, returned = "in doubt", never
			doubtful++
		}
		histories[op.Key] = append(histories[op.Key], porcupine.Operation{Input: &op, Call: int64(op.Sent), Return: int64(returned)})
	}
	for key, history := range histories {
		f.Checked += len(history)
		if result := porcupine.CheckOperationsTimeout(register, history, time.Minute); result != porcupine.Ok {
			f.violate(r.end, "the history of key %d is not shown to be linearizable: %s", key, result)
		}
	}
	f.Summary = fmt.Sprintf("by Porcupine, on %d keys; %d swaps took effect without an answer", len(histories), doubtful)
}
