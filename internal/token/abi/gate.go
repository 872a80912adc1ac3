package abi

// LullMaxGated bounds the keys of a LullGate.
const LullMaxGated = 1024

// A LullGate makes some requests wait before their handlers, until the fleet can be stopped. The agent fills it in.
type LullGate struct {
	// These are addresses in the host's clock page. A request writes its key at Knock, rings the futex at Bell, and
	// waits until the monotonic clock reaches the int64 at Opens.
	Bell, Knock, Opens uintptr
	// Keys stand for the requests, in the first Count entries. A key never moves, and a free entry is zero.
	Count uint64
	Keys  *[LullMaxGated]uint64
	// Inside is written by the program. It has the tags that callers in the fleet have added to their requests.
	Inside *LullTagSet
}

// A LullTagSet may seem to have a few tags more than it was given.
type LullTagSet [64]uint32

// Place returns the word and the bit that stand for a tag.
func (s *LullTagSet) Place(tag uint32) (word *uint32, bit uint32) {
	return &s[tag/32%uint32(len(s))], 1 << (tag % 32)
}

// LullEarlyKey is added to a key that some host may lack yet. Its requests wait only if they come from outside the fleet.
const LullEarlyKey = 1

// LullKeyOfTag is never zero, and never that of a trace.
func LullKeyOfTag(tag uint32) uint64 { return 1<<62 | uint64(tag)<<1 }

// LullKeyOfTrace folds a trace id to 62 bits.
func LullKeyOfTrace(id LullTraceID) uint64 { return 1<<63 | (id[0]*lullOdd+id[1])<<1 }
