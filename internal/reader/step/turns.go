package step

import (
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// watchTurn is for a step in a message whose sender waits for an answer. If a
// loop has taken that, no handler returns. The end of the loop's turn stands for that.
func (l *Leg) watchTurn(requester token.Link) {
	l.onEntry(l.Build.Table.Func(token.TurnEndFunction), watch{hit: func(g *Goroutine) (hostapi.Progress, error) {
		chain, err := l.Request(g, false)
		if chain.Inbound == l.message {
			l.requester = requester
		} else { // an inner loop has had another message
			l.watchTurn(requester)
		}
		return hostapi.Going, err
	}})
}
