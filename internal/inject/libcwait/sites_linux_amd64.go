package libcwait

import (
	"slices"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/callsite"
	"lull.example/lull/internal/inject/x86"
)

// mayWait reports whether a call may be one that the hook handles.
func mayWait(call callsite.Call) bool {
	number, known := call.Number()
	if known && number == unix.SYS_FUTEX { // most are wakes and locks, with no timeout
		timeout, known := call.FourthArgument()
		return !known || timeout != 0
	}
	return !known || number >= 0 && number < callCount && rules[number].handler != 0 && !slices.Contains(onlyByNumber, number)
}

// detour returns the code, to be put at addr, that stands in for the site at from.
func detour(s callsite.Site, from, addr, hook uint64) []byte {
	code := slices.Clone(s.Code[:s.Call])
	here := func() uint64 { return addr + uint64(len(code)) }
	code = append(code, x86.SkipRedZone...)
	code = append(code, x86.Branch(here(), hook, 0xe8)...)
	code = append(code, x86.UnskipRedZone...)
	resume := from + uint64(len(s.Code))
	if s.Call == len(s.Code) {
		code = append(code, x86.Branch(here(), resume+uint64(len(callsite.Syscall)), 0x0f, 0x84)...) // JEQ
	} else {
		code = append(code, 0x74, byte(len(callsite.Syscall))) // JEQ
		code = append(code, s.Code[s.Call:]...)
	}
	return append(code, x86.Jump(here(), resume)...)
}
