package abi

// A process keeps a log of the calls that it has made for tagged and picked requests, so that they can be read after they have ended.

const (
	// LullMaxLogged is how many calls a process remembers.
	LullMaxLogged = 2048
	// LullExcerptLen is how much it keeps of each of a call's texts.
	LullExcerptLen = 1024
)

// A LullCallLog has two rings, by the call's number.
type LullCallLog struct {
	Count uint64
	Calls [LullMaxLogged]LullLoggedCall
	Texts [LullMaxLogged][LullTextKinds]LullExcerpt
}

// A LullLoggedCall says where a call belongs.
type LullLoggedCall struct {
	// Number changes before anything else does, when a later call takes its place.
	Number uint64
	// ID is the call's or the message's, and is zero if that was never sent.
	ID uint64
	// Request is the ID of the request that it was made for, and Parent that request's caller.
	Request uint64
	Parent  LullLink
	// Since is when that request began, or zero. End is zero until the call has ended. All are on the monotonic clock.
	Since, Start, End int64
}

// A LullTextKind names one of a call's texts.
type LullTextKind int

// A call's texts.
const (
	LullOperation LullTextKind = iota
	LullStatus
	LullRequest
	LullReplied
	LullTextKinds
)

// A LullExcerpt is the start of a text.
type LullExcerpt struct {
	// Size is that of the whole text so far. It is written after the bytes.
	Size  uint64
	Bytes [LullExcerptLen]byte
}
