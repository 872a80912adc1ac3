package agent

import (
	"context"
	"slices"
	"sync"

	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
)

// maxSenders is how many copies a host keeps, each of about a capture's size.
const maxSenders = 256

// senderCopies are the latest copies of goroutines that were sending a tagged request's message. They last as long as the agent.
type senderCopies struct {
	mu     sync.Mutex
	copies []senderCopy // oldest first
}

type senderCopy struct {
	message uint64
	part    image.Part
}

func (a *hitService) copySender(p *parked.Thread) {
	if p.Member.Local == nil || !p.Outcome.Parks() {
		p.Release()
		return
	}
	m, err := p.Member.CopyHit(p.Hit, copier.Options{})
	if err == nil { // or else its frames are shown with no variables
		a.senders.add(senderCopy{m.Thread.General[goruntime.ArgumentRegisters[0]], a.partOf(p.Member, m)})
	}
	p.Release()
}

func (s *senderCopies) add(c senderCopy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies = append(slices.Delete(s.copies, 0, max(0, len(s.copies)+1-maxSenders)), c)
}

// find answers hostapi.SenderCopy.
func (s *senderCopies) find(_ context.Context, place api.Place) (image.Part, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.copies {
		if c.message == place.Message && c.part.Incarnation == place.Incarnation {
			return c.part, nil
		}
	}
	return image.Part{}, rpc.Errorf(rpc.NotFound, "no copy was kept")
}
