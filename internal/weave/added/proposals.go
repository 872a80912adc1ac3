//go:build ignore

package anylog

// Added to every replicated log.

import "sync"

// lullProposals has the messages of the last entries that this process has proposed. An entry may be applied long after its proposer has given up, or never.
var lullProposals struct {
	sync.Mutex
	young, old map[lullEntryID]*sync.LullMessage
}

func lullRemember(id lullEntryID, message *sync.LullMessage) {
	const generation = 1 << 14
	p := &lullProposals
	p.Lock()
	defer p.Unlock()
	if p.young == nil || len(p.young) == generation {
		p.young, p.old = map[lullEntryID]*sync.LullMessage{}, p.young
	}
	p.young[id] = message
}

// lullRecall returns nil for any other entry.
func lullRecall(id lullEntryID) *sync.LullMessage {
	if !sync.Lull.HasSent() {
		return nil
	}
	p := &lullProposals
	p.Lock()
	defer p.Unlock()
	if message := p.young[id]; message != nil {
		return message
	}
	return p.old[id]
}
