package family

import (
	"sync/atomic"

	"lull.example/lull/internal/inject/x86"
)

// Every member has three pages, below the lowest address at which linkers put
// programs: the shared gate, the hook's code, and a private page that has the
// Family as JSON and ends in a forkGuard, a sandbox.State, the first room and the ExecHook.
const (
	pageSize       = 4096
	gateAddress    = 0x100000
	hookAddress    = gateAddress + pageSize
	familyAddress  = hookAddress + pageSize
	familyBytes    = pageSize - 128
	sandboxAddress = familyAddress + familyBytes
	guardBytes     = 192 // with room for a struct rusage
	guardAddress   = sandboxAddress - guardBytes
	roomsAddress   = ExecHook - 8

	// ExecHook is the last word of the private page. Unless it is 0, a C library's execs go to the
	// routine at that address, which takes a system call's registers, calls Vet, makes the call and sets ZF.
	ExecHook = familyAddress + pageSize - 8
)

// A hook gives up after this many naps with no sign of life from an agent. It
// counts naps, not time, so that being frozen costs it only one.
const (
	napNanoseconds = 100_000_000
	patientNaps    = 50
)

const (
	slotCount = 500
	reserved  = 1 // in a slot that is about to be filled
)

// Why no agent is expected.
const (
	gaveUp = 1 + iota // a hook waited in vain
	shut              // the agent said so
)

// shared is the gate's page.
type shared struct {
	bell   atomic.Uint32 // a futex, raised after a slot is filled
	beat   atomic.Uint32 // raised every second by a live agent
	absent atomic.Uint32 // gaveUp or shut: hooks do not wait
	forks  atomic.Uint32 // some member may fork without an exec
	// A waiting thread has pid<<32 | tid in a slot, in its own PID namespace.
	// The low half is a futex.
	slots [slotCount]atomic.Uint64
	yama  atomic.Uint32 // a process must consent to being traced
}

// routines holds the addresses of the routines in hook_linux_amd64.s.
type routines struct {
	knock, consent, installs, vet, fork, finish, execute, forking, vfork *byte
	epollWait, timedWait, finishLong, guard, end                         *byte
}

// linked is set by the assembly.
var linked routines

func offsetOf(routine *byte) uint64 { return uint64(len(x86.Between(linked.knock, routine))) }

// A knockFrame is at the stack pointer of a thread that waits in knock. Members outlive
// upgrades, so an agent relies on this and the registers, and never on where the hook's code is.
type knockFrame struct {
	_                          [4]uint64
	R13, R12, R11, R10, R9, R8 uint64
	DI, SI, DX, CX, BX, AX     uint64
	Flags, Return              uint64
}

func hookCode() []byte { return x86.Between(linked.knock, linked.end) }
