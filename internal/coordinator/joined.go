package coordinator

import (
	"context"
	"slices"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

const keptJoinedStacks = 64

// joinedStacks keeps the recordings that were read last, since whoever opens one
// goes on to print its variables. Its zero value is ready.
type joinedStacks struct {
	mu     sync.Mutex
	recent []joinedStack // oldest first
}

type joinedStack struct {
	hit      string
	revision int
	frames   func() ([]api.Frame, error)
}

// frames returns the frames of a hit's recording, which must not be changed.
func (j *joinedStacks) frames(ctx context.Context, record hostapi.HitRecord) ([]api.Frame, error) {
	j.mu.Lock()
	i := slices.IndexFunc(j.recent, func(s joinedStack) bool { return s.hit == record.ID && s.revision == record.Revision })
	if i < 0 {
		j.recent = append(j.recent[max(0, len(j.recent)+1-keptJoinedStacks):], joinedStack{record.ID, record.Revision, sync.OnceValues(func() ([]api.Frame, error) {
			return hostapi.JoinStored(ctx, record.Stack)
		})})
		i = len(j.recent) - 1
	}
	join := j.recent[i].frames
	j.mu.Unlock()
	return join()
}
