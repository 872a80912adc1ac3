// Package token is caller context as lull sees it: the fixed-size token that
// each call carries, and a reader of the call records that lull build keeps in
// a service's memory. A token names its caller's record, so the chain of
// callers is a linked list across processes and depth adds nothing to a call.
package token

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"lull.example/lull/internal/token/abi"
)

const (
	// Header carries the token. A handler sees it only if a proxy has forwarded it.
	Header = abi.LullHeader
	// TagHeader, set to a user's name at the front door, tags a request as theirs.
	TagHeader = abi.LullTagHeader
	// StepFunction does nothing. A server calls it on the handler's goroutine,
	// just before the handler, for a call that carries a [Mark].
	StepFunction = "runtime.lullStepIn"
	// TookFunction does nothing. A function whose argument is a message calls it once it has become that message's handler.
	TookFunction = "runtime.lullTook"
	// PanicFunction does nothing. It is called with the value of a request's panic, as that is recovered.
	PanicFunction = "runtime.lullHandlerPanic"
	// ErrorFunction does nothing. It is called as a handler answers with an error. Its first argument says so in a string on its stack.
	ErrorFunction = "runtime.lullHandlerError"
)

// Incarnation names one run of one process. It is never zero, and at most
// MaxIncarnation, so it survives as a JSON number.
type Incarnation uint64

// MaxIncarnation is the largest incarnation that fits in a token.
const MaxIncarnation Incarnation = 1<<abi.LullIncarnationBits - 1

// NewIncarnation draws an incarnation at random.
func NewIncarnation() Incarnation {
	var b [8]byte
	rand.Read(b[:])
	return Incarnation(binary.LittleEndian.Uint64(b[:]))%MaxIncarnation + 1
}

func (i Incarnation) String() string { return fmt.Sprintf("%012x", uint64(i)) }

// Tag marks the requests of one user. Zero is no tag.
type Tag uint32

// TagOf returns the tag of requests whose TagHeader is name.
func TagOf(name string) Tag { return Tag(abi.LullTagOf(name)) }

// A TagKey is the secret with which a fleet hides tags on the wire.
type TagKey abi.LullTagKey

// TagKeyFrom takes at least 16 secret bytes.
func TagKeyFrom(secret []byte) TagKey {
	return TagKey{binary.LittleEndian.Uint64(secret), binary.LittleEndian.Uint64(secret[wordSize:])}
}

// Mask turns a token's tag into the one on the wire, or that back again.
func (key TagKey) Mask(t Token) Token {
	t.Tag = Tag(abi.LullTagKey(key).Mask(uint32(t.Tag), t.Caller.wire()))
	return t
}

// Link names one outbound call. The zero Link names none.
type Link struct {
	Incarnation Incarnation `json:"incarnation"`
	Record      uint32      `json:"record"`
	Sequence    uint32      `json:"sequence"`
}

// IsZero reports whether l names no call.
func (l Link) IsZero() bool { return l == Link{} }

func (l Link) String() string { return fmt.Sprintf("%v/%d.%d", l.Incarnation, l.Record, l.Sequence) }

func linkOf(l abi.LullLink) Link {
	return Link{
		Incarnation: Incarnation(l.Incarnation),
		Record:      uint32(l.Call >> abi.LullSequenceBits),
		Sequence:    uint32(l.Call & (1<<abi.LullSequenceBits - 1)),
	}
}

func (l Link) wire() abi.LullLink {
	return abi.LullLink{
		Incarnation: uint64(l.Incarnation),
		Call:        uint64(l.Record)<<abi.LullSequenceBits | uint64(l.Sequence),
	}
}

// Token is the caller context of one call.
type Token struct {
	// Caller is the call itself, as its sender recorded it.
	Caller Link `json:"caller,omitzero"`
	// Above is the call that the sender was serving. It lets a stack go on
	// when the sender has crashed.
	Above Link `json:"above,omitzero"`
	Tag   Tag  `json:"tag,omitempty"`
	// Step is what the call has of a step's Mark, or zero.
	Step uint8 `json:"step,omitempty"`
	// Forwarded says that it came through something without hooks, such as a proxy.
	Forwarded bool `json:"forwarded,omitempty"`
	Via       Via  `json:"via,omitempty"`
}

// A Via says how a request came.
type Via abi.LullVia

// Ways for a request to come.
const (
	ViaCall = Via(abi.LullViaCall)
	// ViaState is in a tracestate that a proxy, or a service without hooks, passed on.
	ViaState    = Via(abi.LullViaState)
	ViaQueue    = Via(abi.LullViaQueue)
	ViaProposal = Via(abi.LullViaProposal)
)

// A Relay is the peer of a request that came ViaState.
type Relay struct {
	Peer string `json:"peer,omitempty"` // its address
	// Span stands for the request's traceparent. Only proxies lie in between if the caller sent the same.
	Span uint32 `json:"span,omitempty"`
}

func tokenOf(t abi.LullToken) Token {
	return Token{Caller: linkOf(t.Caller), Above: linkOf(t.Above), Tag: Tag(t.Tag), Step: t.Step, Forwarded: t.Forwarded}
}

// Parse reads the value of a Header.
func Parse(text string) (Token, bool) {
	var t abi.LullToken
	ok := t.Decode(text)
	return tokenOf(t), ok
}

// String returns the token as it is sent.
func (t Token) String() string {
	var text [abi.LullTextLen]byte
	wire := abi.LullToken{Caller: t.Caller.wire(), Above: t.Above.wire(), Tag: uint32(t.Tag), Step: t.Step}
	wire.Encode(&text)
	return string(text[:])
}
