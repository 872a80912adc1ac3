//go:build ignore

package jetstream

import "sync"

// LullMessage returns what the message came with.
func (m *jetStreamMsg) LullMessage() *sync.LullMessage {
	if m == nil {
		return nil
	}
	return m.msg.LullMessage()
}

func lullSetStoring(stores bool) bool { return sync.Lull.SetStoring(stores) }
