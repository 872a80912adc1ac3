package interp

import (
	"errors"
	"fmt"
)

// Why a call gives no result. It may also fail with an error of its Memory.
var (
	ErrBlocks      = errors.New("it would wait")
	ErrOutside     = errors.New("it would reach outside the process")
	ErrLimit       = errors.New("it is over a limit")
	ErrUnsupported = errors.New("it cannot run on a copy")
)

// A Panic is one that the called code raised and did not recover.
type Panic struct{ Message string }

func (p *Panic) Error() string { return "panic: " + p.Message }

// A refusal unwinds the interpreter, and ends the call.
type refusal struct{ err error }

func refuse(why error, format string, args ...any) {
	panic(refusal{fmt.Errorf("%w: %s", why, fmt.Sprintf(format, args...))})
}

// A signal unwinds the interpreter from an instruction that faults.
type signal struct{ number, addr uint64 }

const sigfpe, sigsegv = 8, 11
