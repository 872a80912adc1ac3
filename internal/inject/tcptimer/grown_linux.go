package tcptimer

import (
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// A buffer that the kernel tunes cannot be shrunk again. Its old clamp is lifted once it has drained, since that
// would cap its throughput. So the guard watches it, and puts the clamp back whenever it is full.

// refillGap is how soon that is noticed.
const refillGap = time.Second

// noteDrained keeps the clamp from before a buffer's first growth.
func (g *Guard) noteDrained(s socket, key string, clamp debt) {
	_, isKnown := g.grown[key]
	if size, _ := lockedSize(s); isKnown || size != unlocked {
		return
	}
	if g.grown == nil {
		g.grown = map[string]debt{}
	}
	g.grown[key] = clamp
}

// findRefilled owes the clamps of grown buffers that are full again, and forgets those that have closed. It borrows no socket.
func (g *Guard) findRefilled() {
	var owners []proc.ID
	for _, clamp := range g.grown {
		owners = append(owners, clamp.Process)
	}
	open := map[string]debt{}
	const receiving = 1<<unix.BPF_TCP_ESTABLISHED | 1<<unix.BPF_TCP_FIN_WAIT1 | 1<<unix.BPF_TCP_FIN_WAIT2
	g.report(eachInNetworks(owners, receiving, func(s listed) {
		key := key(s.cookie, clampLimit)
		if clamp, isGrown := g.grown[key]; isGrown {
			if open[key] = clamp; isShut(&s.info) && int(s.used) >= clamp.Value {
				g.debts[key] = clamp
			}
		}
	}))
	g.grown = open
}
