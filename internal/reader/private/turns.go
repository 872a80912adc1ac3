package private

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"
)

// turns keeps long runs from slowing short ones. A command runs freely for its first slice of work, which is enough for nearly any step.
// After that each user has one command running at most, and those take slices in turn on half of the cores.
// Its zero value is ready, and it is safe for concurrent use.
type turns struct {
	mu    sync.Mutex
	cores *semaphore.Weighted
	users map[string]*semaphore.Weighted // a fleet has few
}

// A turn is one command's place among the turns. It is for one goroutine.
type turn struct {
	ctx              context.Context
	user, cores      *semaphore.Weighted
	hasUser, hasCore bool
}

func (t *turns) begin(ctx context.Context, user string) *turn {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cores == nil {
		t.cores, t.users = semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))), map[string]*semaphore.Weighted{}
	}
	if t.users[user] == nil {
		t.users[user] = semaphore.NewWeighted(1)
	}
	return &turn{ctx: ctx, user: t.users[user], cores: t.cores}
}

// yield returns when the command may run its next slice.
func (t *turn) yield() error {
	if t.hasCore {
		t.cores.Release(1)
		t.hasCore = false
	}
	if !t.hasUser {
		if err := t.user.Acquire(t.ctx, 1); err != nil {
			return err
		}
		t.hasUser = true
	}
	err := t.cores.Acquire(t.ctx, 1)
	t.hasCore = err == nil
	return err
}

func (t *turn) end() {
	if t.hasCore {
		t.cores.Release(1)
	}
	if t.hasUser {
		t.user.Release(1)
	}
}
