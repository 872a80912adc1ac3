package private

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"
)

// turns keeps long runs from slowing short ones. A command runs freely for its first slice of work, which is enough for nearly any step.
// After that each user has one command running at most, and those take slices in turn on half of the cores.
// A copy that waits keeps its memory, so each user has only a few copies at once.
// Its zero value is ready, and it is safe for concurrent use.
type turns struct {
	mu    sync.Mutex
	cores *semaphore.Weighted
	users map[string]*share // a fleet has few
}

// A share is one user's.
type share struct{ copies, long *semaphore.Weighted }

// copiesEach leaves room for a short command beside two long ones.
const copiesEach = 3

// A turn is one command's place among the turns. It is for one goroutine.
type turn struct {
	ctx context.Context
	*share
	cores                    *semaphore.Weighted
	hasCopy, isLong, hasCore bool
}

func (t *turns) begin(ctx context.Context, user string) *turn {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cores == nil {
		t.cores, t.users = semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))), map[string]*share{}
	}
	if t.users[user] == nil {
		t.users[user] = &share{copies: semaphore.NewWeighted(copiesEach), long: semaphore.NewWeighted(1)}
	}
	return &turn{ctx: ctx, share: t.users[user], cores: t.cores}
}

// admit returns when the command may make copies.
func (t *turn) admit() (err error) {
	if !t.hasCopy {
		err = t.copies.Acquire(t.ctx, 1)
		t.hasCopy = err == nil
	}
	return err
}

// yield returns when the command may run its next slice.
func (t *turn) yield() error {
	if t.hasCore {
		t.cores.Release(1)
		t.hasCore = false
	}
	if !t.isLong {
		if err := t.long.Acquire(t.ctx, 1); err != nil {
			return err
		}
		t.isLong = true
	}
	err := t.cores.Acquire(t.ctx, 1)
	t.hasCore = err == nil
	return err
}

func (t *turn) end() {
	if t.hasCopy {
		t.copies.Release(1)
	}
	if t.hasCore {
		t.cores.Release(1)
	}
	if t.isLong {
		t.long.Release(1)
	}
}
