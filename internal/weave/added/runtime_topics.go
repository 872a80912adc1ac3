//go:build ignore

package runtime

// A struct with only exported fields cannot gain one of lull's, since libraries such as go-cmp would then panic on it.
// So what a Kafka message came with lies just before the bytes of its topic's name, and is copied with that string.

import (
	"internal/runtime/atomic"
	"unsafe"
)

type lullTopic struct {
	seal    uintptr // the complement of this value's address
	message *LullMessage
	offset  int64 // tells the message from one that the program has made with the same topic
	size    int
	name    [249]byte // the longest that Kafka allows
}

func (t *lullTopic) text() string { return unsafe.String(&t.name[0], t.size) }

// LullTopics makes such strings for one consumer. The messages that came with nothing share one.
type LullTopics struct{ unmarked atomic.Pointer[lullTopic] }

// With returns a string that equals name, and in which InTopic finds the message.
func (topics *LullTopics) With(name string, offset int64, message *LullMessage) string {
	if message == nil || name == "" || len(name) > len(lullTopic{}.name) {
		return name
	}
	if t := topics.unmarked.Load(); message == &lullUnmarked && t != nil && t.text() == name {
		return t.text()
	}
	t := &lullTopic{message: message, offset: offset}
	if t.seal, t.size = ^uintptr(unsafe.Pointer(t)), copy(t.name[:], name); message == &lullUnmarked {
		topics.unmarked.Store(t)
	}
	return t.text()
}

// InTopic returns what the message at an offset came with, or nil if its topic's name is any other string.
func (LullMessages) InTopic(name string, offset int64) *LullMessage {
	const nameAt = unsafe.Offsetof(lullTopic{}.name)
	first := unsafe.Pointer(unsafe.StringData(name))
	span := spanOfHeap(uintptr(first))
	if name == "" || span == nil || span.spanclass.noscan() || (uintptr(first)-span.base())%span.elemsize != nameAt {
		return nil
	}
	t := (*lullTopic)(unsafe.Add(first, -int(nameAt)))
	if t.seal != ^uintptr(unsafe.Pointer(t)) || t.message != &lullUnmarked && t.offset != offset {
		return nil
	}
	return t.message
}
