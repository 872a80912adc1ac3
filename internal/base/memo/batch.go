package memo

import (
	"context"
	"sync"
)

// A Batch makes one costly reading of each key at a time, and gives it to all who were waiting when it began.
// So nobody gets a reading from before their call. It is safe for concurrent use, and the zero value is ready.
type Batch[Key comparable, Value any] struct {
	mu     sync.Mutex // guards queues, and their callers and begun
	queues map[Key]*queue[Value]
}

type queue[Value any] struct {
	callers, begun int

	turn   chan struct{} // guards the rest
	value  Value
	number int // of the reading that gave the value
}

// Do returns what read does, for this caller or another. Errors are not shared, since one may be the caller's own time-out.
func (b *Batch[Key, Value]) Do(ctx context.Context, key Key, read func() (Value, error)) (value Value, err error) {
	q, begunBefore := b.join(key)
	defer b.leave(key, q)
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
	case <-ctx.Done():
		return value, ctx.Err()
	}
	if q.number > begunBefore {
		return q.value, nil
	}
	b.mu.Lock()
	q.begun++
	number := q.begun
	b.mu.Unlock()
	if value, err = read(); err == nil {
		q.value, q.number = value, number
	}
	return value, err
}

func (b *Batch[Key, Value]) join(key Key) (q *queue[Value], begun int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.queues == nil {
		b.queues = map[Key]*queue[Value]{}
	}
	if b.queues[key] == nil {
		b.queues[key] = &queue[Value]{turn: make(chan struct{}, 1)}
	}
	q = b.queues[key]
	q.callers++
	return q, q.begun
}

func (b *Batch[Key, Value]) leave(key Key, q *queue[Value]) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if q.callers--; q.callers == 0 {
		delete(b.queues, key)
	}
}
