package memo

import "time"

// sharePatience is longer than any computation that only needs a core.
const sharePatience = 50 * time.Millisecond

// Share is Get for work that takes milliseconds, and that many callers need at once. The first
// does it, and the others wait for that. If it is held up, as by a silent host, they do it themselves.
func (m *Map[Key, Value]) Share(key Key, compute func() Value) Value {
	if value, ok := m.Load(key); ok {
		return value
	}
	defer m.TakeTurn(key)()
	return m.Get(key, compute)
}

// TakeTurn waits a little for any other caller that works on a key. If there is none, others wait for this one until done is called.
func (m *Map[Key, Value]) TakeTurn(key Key) (done func()) {
	own := make(chan struct{})
	other, isTaken := m.turns.LoadOrStore(key, own)
	if !isTaken {
		return func() {
			m.turns.Delete(key)
			close(own)
		}
	}
	select {
	case <-other.(chan struct{}):
	case <-time.After(sharePatience):
	}
	return func() {}
}
