package weave

// A system call that a Go program makes by itself passes neither the vDSO nor libc, where lull puts the fleet's clock.

var syscallPlan = plan{
	added: []string{"syscall.go"},
	hooks: []hook{
		// Reads and writes skip the detour. This is not a function: a call costs a mispredicted return, and
		// one that is inlined under -N overflows the stack that nosplit allows. The kernel leaves r2's register as it was.
		{in: "RawSyscall6", at: entry, code: "if $0 <= SYS_WRITE { r1 = uintptr(runtime.LullDirectSyscall($0, $1, $2, $3, 0)); " +
			"if r1 >= lullFirstError { err = Errno(-r1); r1 = ^uintptr(0) } else { r2 = $3 }; return }"},
		{in: "RawSyscall6", at: entry, code: "if lullIsTimed($0) { return lullTimed($0, $1, $2, $3, $4, $5, $6) }"},
		{in: "RawSyscall6", at: after("Errno"), code: "lullAfterSyscall($0, $lhs)"},
		{in: "Syscall", at: entry, code: "lullBeforeSyscall($0)"},
		{in: "Syscall6", at: entry, code: "lullBeforeSyscall($0)"},
	},
}

// withSyscalls adds the runtime's part, if the program is for the one system on which lull runs it.
func (p plan) withSyscalls(runtime fileSet) plan {
	if runtime.has("vdso_linux_amd64.") {
		p.added = append([]string{"runtime_shortcuts.go", "runtime_syscalls.go", "runtime_timers.go"}, p.added...)
		p = p.with( // the runtime's own mark of a fork is lost when a goroutine is asked to yield
			hook{in: "m", at: lastField, code: "lullForking bool"},
			hook{in: "syscall_runtime_BeforeFork", at: entry, code: "getg().m.lullForking = true"},
			hook{in: "syscall_runtime_AfterFork", at: entry, code: "getg().m.lullForking = false"})
		p = p.with(
			hook{in: "osinit", at: entry, code: "lullShortenClock()"},
			hook{in: "netpoll", at: insteadOf("syscall.EpollWait").ifAny(), code: "lullPollNetwork"},
			hook{in: "netpoll", at: insteadOf("linux.EpollWait").ifAny(), code: "lullPollNetwork"}) // from Go 1.26
	}
	return p
}
