package hitcount

// MaxQueued is the longest Queue. Each turn between hosts costs an answer, and a counter keeps only so many.
const MaxQueued = 200

// A Queue has the fleet times of a host's passes that wait for their numbers, by the host's own numbers.
// A pass whose time it lacks waits for no other host.
type Queue map[uint64]int64

// InTurn cuts a report down to the passes that came no later than those that wait in other queues, by epoch.
func (b *Book) InTurn(r Report, queues map[uint64]Queue) Report {
	for epoch, queue := range queues {
		next, waits := queue[b.Hosts[epoch].Through+1]
		if !waits || epoch == r.Epoch || b.Hosts[epoch].Lost {
			continue
		}
		last := r.Decided
		for last < r.Wanted && queues[r.Epoch][last+1] <= next {
			last++
		}
		r.Wanted = last
	}
	return r
}
