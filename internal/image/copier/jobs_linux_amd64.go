package copier

import (
	"encoding/binary"
	"slices"
)

// jobContexts is like contexts, for the values that the registers and the program's own frames point to. A handler
// may be doing another request's job. These are guesses, which a reader checks against the types of its arguments.
func (c *copying) jobContexts(s *stack) (contexts []uint64) {
	const maxJobs, jobWords, word = 48, 32, 8
	var jobs []uint64
	add := func(addr uint64) {
		if len(jobs) < maxJobs && addr%word == 0 && c.arenaOf(addr) != 0 && !s.stack.Contains(addr) && !slices.Contains(jobs, addr) {
			jobs = append(jobs, addr)
			c.data.need(addr, jobWords*word) // so that one read fetches them all
		}
	}
	for _, value := range s.thread.General {
		add(value)
	}
	for _, w := range s.words {
		if w.own {
			add(w.value)
		}
	}
	for _, job := range jobs {
		for fields := slices.Clone(c.data.view(job, jobWords*word)); len(fields) >= 2*word; fields = fields[word:] {
			table, data := binary.LittleEndian.Uint64(fields), binary.LittleEndian.Uint64(fields[word:])
			if c.isContext(table, data) && !slices.Contains(contexts, data) {
				contexts = append(contexts, data)
			}
		}
	}
	return contexts
}
