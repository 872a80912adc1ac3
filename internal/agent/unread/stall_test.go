package unread

import (
	"testing"
	"time"

	"lull.example/lull/internal/base/store"
)

func TestPassesThatMissTheirReaderDoNotWaitForAStalledDisk(t *testing.T) {
	onHost(t, "read a, read b, thawed", func(h *host) {
		h.db.Post(func(*store.Tx) {
			time.Sleep(30 * time.Second)
			h.note("thawed")
		}, func(error) {})
		h.away = true
		time.AfterFunc(5*time.Second, func() { h.locked(func() { h.away = false }) })
		h.agent("a", "b")
		h.db.Settle()
	})
}
