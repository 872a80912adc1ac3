package tcptimer

import (
	"slices"

	"lull.example/lull/internal/base/proc"
)

// A Full connection can take no more data. It is described from its receiver's side.
type Full struct {
	Ends     proc.Ends `json:"ends"`
	Received uint64    `json:"received"`
}

// A Sender is a socket that may be the other end of a full connection.
type Sender struct {
	Ends   proc.Ends `json:"ends"`
	Acked  uint64    `json:"acked"`
	Unsent uint32    `json:"unsent"`
	Closed bool      `json:"closed,omitempty"`
}

// mayLoseData reports whether the kernel would drop some bytes with no word to the program that wrote them.
func (s Sender) mayLoseData() bool { return s.Closed && s.Unsent > 1 } // the FIN counts as a byte

// A likeness is what a sender has in common with a connection. Either address may be translated on the way.
type likeness int

const (
	unlike likeness = iota
	sameCount
	sameSource
	sameEnds
)

func (s Sender) likenessTo(c Full) likeness {
	switch {
	case s.Ends == proc.Ends{Local: c.Ends.Remote, Remote: c.Ends.Local}:
		return sameEnds
	case s.Acked != c.Received && s.Acked != c.Received+1: // a client counts its SYN
		return unlike
	case s.Ends.Local == c.Ends.Remote:
		return sameSource
	}
	return sameCount
}

// Judge says whether some connection's sender has closed with data unsent, and whether some connection's sender is not among those found.
func Judge(connections []Full, found []Sender) (closed, unknown bool) {
	connections = slices.Clone(connections)
	taken := map[proc.Ends]bool{} // hosts that share a network find the same sockets
	for likeness := sameEnds; likeness != unlike; likeness-- {
		connections = slices.DeleteFunc(connections, func(c Full) (isExplained bool) {
			for _, s := range found {
				if taken[s.Ends] || s.likenessTo(c) != likeness {
					continue
				}
				if closed = closed || s.mayLoseData(); !isExplained {
					taken[s.Ends], isExplained = true, true
				}
			}
			return isExplained
		})
	}
	return closed, len(connections) > 0
}
