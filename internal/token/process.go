package token

import (
	"errors"
	"io"

	"lull.example/lull/internal/token/abi"
)

var (
	// ErrReturned says that the call has ended, or that all who made it have moved on.
	ErrReturned = errors.New("the call has returned")
	// ErrShared says that the call is a stream that unrelated requests send on,
	// so the sender of any one message is unknown.
	ErrShared = errors.New("the stream is shared by several requests")
)

// Process reads the call records of one process. It keeps no state between
// calls, and is safe for concurrent use if its memory is.
//
// Answers are exact for a stopped process. For one that runs, ask again after
// unwinding, and trust the frames only if the answer is the same.
type Process struct {
	mem      io.ReaderAt
	coreAddr uint64
	core     core
	limit    *limit // nil but in a walk
}

// Open reads a process whose core is at the given run-time address. The process
// must have begun to run, or at least have been relocated.
func Open(mem io.ReaderAt, coreAddr uint64) (*Process, error) {
	c, err := readCore(mem, coreAddr)
	if err != nil {
		return nil, err
	}
	if c.outdated && c.incarnation == 0 { // only an older lull turns such hooks on
		return nil, ErrOtherVersion
	}
	return &Process{mem: mem, coreAddr: coreAddr, core: c}, nil
}

// Incarnation returns the incarnation that the process was given.
func (p *Process) Incarnation() Incarnation { return p.core.incarnation }

// Goroutine names a goroutine by the address of its g, and its id.
type Goroutine struct {
	Addr uint64 `json:"addr"`
	ID   uint64 `json:"id"`
}

// Origin says what lies above a process's part of a stack.
type Origin int

const (
	// Untraced means that there is, or may be, a caller that lull cannot name:
	// a peer without hooks, or work that was handed over with no context.
	Untraced Origin = iota
	// Root means that no call or message has brought the work.
	Root
	// Remote means that the token names the caller.
	Remote
)

func (p *Process) link(call uint64) Link {
	if call == 0 {
		return Link{}
	}
	return linkOf(abi.LullLink{Incarnation: uint64(p.core.incarnation), Call: call})
}
