//go:build ignore

package jetstream

// LullTake makes this goroutine the message's handler.
func (m *jetStreamMsg) LullTake() {
	if m != nil {
		m.msg.LullTake()
	}
}
