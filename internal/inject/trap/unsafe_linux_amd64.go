package trap

import (
	"bytes"
	"debug/buildinfo"
	"encoding/binary"
	"os"
	"slices"
	"strings"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/token"
)

// signalPath lists the prefixes of functions that may run with signals blocked,
// where a trap kills the process: the runtime, what it imports, and the hashers
// that conditions call.
var signalPath = []string{
	"runtime.", "runtime/cgo.", "runtime/internal/", "internal/runtime/",
	"internal/abi.", "internal/bytealg.", "internal/byteorder.", "internal/chacha8rand.", "internal/cpu.",
	"internal/godebugs.", "internal/strconv.", "internal/stringslite.", "math/bits.", "time.now",
	"type:.hash.", "type:.eq.runtime.", "type:.eq.internal/",
	"syscall.runtime_", "syscall.raw", "syscall.RawSyscall", "syscall.forkAndExecInChild", "syscall.doCheckClonePidfd",
}

// ordinaryRuntime lists the runtime's functions through which a program panics, traps
// or dies, and those at which a step can end. They run with signals open.
var ordinaryRuntime = append([]string{
	"runtime.gopanic", "runtime.deferreturn", "runtime.fatalpanic", "runtime.Goexit", "runtime.goexit", "runtime.goexit1", "runtime.main", "runtime.Breakpoint", "runtime.breakpoint",
	token.StepFunction, token.ReplyFunction, token.PanicFunction, token.ErrorFunction,
}, fatalRuntime...)

// fatalRuntime lists those that a signal handler may call too. Once one has a trap,
// the stub opens SIGTRAP for the handler.
var fatalRuntime = []string{"runtime.throw", "runtime.fatal", "runtime.fatalthrow", "runtime.fatalsignal", "runtime.raisebadsignal"}

// unsafeToTrap says why a function may have no trap, or returns "". A function can
// have several names, and any of them counts.
func (r *codeReader) unsafeToTrap(f *function) (string, error) {
	onSignalPath := func(name string) bool {
		return slices.ContainsFunc(signalPath, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}
	switch start := f.start - r.bias; {
	case f.isAny(ordinaryRuntime):
		return "", nil
	case !strings.Contains(f.names[0], ".") && !strings.HasPrefix(f.names[0], "_cgoexp_"): // which is Go
		return "it is C or the runtime's assembly, which may run with signals blocked", nil
	// The linker puts the runtime first, with the functions that it defines under other packages' names.
	case start <= r.sigtramp, slices.ContainsFunc(f.names, onSignalPath):
		return "the Go runtime may run it with signals blocked, where a trap is fatal", nil
	case start >= r.fipsStart && start < r.fipsEnd && r.inFIPSMode():
		return "the program runs in FIPS 140 mode, and would not start if this code were changed", nil
	}
	if forks, err := r.runsInFork(f); forks || err != nil {
		return "it may run during a fork, with signals blocked, where a trap is fatal", err
	}
	return "", nil
}

// inFIPSMode reads GODEBUG as the runtime does: the last setting wins, and the build's come first.
func (r *codeReader) inFIPSMode() bool {
	info, errBuild := buildinfo.Read(r.exe)
	environment, err := os.ReadFile(proc.Path(r.pid, "environ"))
	if errBuild != nil || err != nil {
		return true
	}
	var settings string
	for _, s := range info.Settings {
		if s.Key == "DefaultGODEBUG" {
			settings = s.Value
		}
	}
	_, rest, _ := strings.Cut("\x00"+string(environment), "\x00GODEBUG=")
	own, _, _ := strings.Cut(rest, "\x00")
	mode := ""
	for setting := range strings.SplitSeq(settings+","+own, ",") {
		if value, ok := strings.CutPrefix(setting, "fips140="); ok {
			mode = value
		}
	}
	return mode != "" && mode != "off"
}

// runsInFork reports whether a function calls the runtime's hook before a fork, as
// package syscall's and some libraries' do, or can run after that. The hook makes
// any stack check fail, so what runs then has none.
func (r *codeReader) runsInFork(f *function) (bool, error) {
	if slices.ContainsFunc(f.targets, func(target uint64) bool { return slices.Contains(r.beforeFork, target-r.bias) }) {
		return true, nil
	}
	if f.body != f.start || len(r.beforeFork) == 0 {
		return false, nil
	}
	forkCode, err := r.forkCode.Get(nil, r.findForkCode)
	return forkCode[f.start-r.bias], err
}

// findForkCode returns the functions with no stack check that the hook's callers lead to.
func (r *codeReader) findForkCode() (map[uint64]bool, error) {
	next, err := r.callersOfBeforeFork()
	found := map[uint64]bool{}
	for callers := len(next); len(next) > 0; callers, next = callers-1, next[1:] {
		f, err := r.read(next[0])
		if err != nil || found[f.start-r.bias] || callers <= 0 && (f.body != f.start || f.start-r.bias <= r.sigtramp) {
			continue
		}
		found[f.start-r.bias] = true
		next = append(next, slices.DeleteFunc(f.targets, f.holds)...)
	}
	return found, err
}

func (r *codeReader) callersOfBeforeFork() (calls []uint64, err error) {
	const call, callBytes, chunk = 0xE8, 5, 1 << 20
	for at, end := r.sigtramp, r.text.Addr+r.text.Size; at < end; at += chunk {
		code, err := r.code(r.exe, at, min(chunk+callBytes, end-at))
		if err != nil {
			return nil, err
		}
		for i := 0; ; i++ {
			n := bytes.IndexByte(code[i:], call)
			if i += n; n < 0 || i+callBytes > len(code) {
				break
			}
			if slices.Contains(r.beforeFork, at+uint64(i+callBytes)+uint64(int32(binary.LittleEndian.Uint32(code[i+1:])))) {
				calls = append(calls, at+uint64(i)+r.bias)
			}
		}
	}
	return calls, nil
}
