package proc

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Tracer returns the thread that traces a thread, or 0.
func Tracer(tid int) int {
	values, err := Status(tid, "TracerPid")
	if err != nil {
		return 0
	}
	tracer, _ := strconv.Atoi(values[0])
	return tracer
}

var partner atomic.Int64

// SetPartner names the process with which the caller shares its tracing: an agent's holder of stops, or the reverse.
func SetPartner(pid int) { partner.Store(int64(pid)) }

// TracedByCaller reports whether some thread of this process, or of its partner, traces a thread.
func TracedByCaller(tid int) bool {
	tracer := "task/" + strconv.Itoa(Tracer(tid))
	return slices.ContainsFunc([]int{os.Getpid(), int(partner.Load())}, func(pid int) bool {
		_, err := os.Stat(Path(pid, tracer))
		return err == nil
	})
}

// YamaScope returns kernel.yama.ptrace_scope, or 0 on a kernel without Yama.
func YamaScope() int {
	text, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	scope, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return scope
}

// CheckMemory reports why the caller may not open a process's memory. For another
// user's, the right to trace it is not enough.
func CheckMemory(pid int) error {
	fd, err := unix.Open(Path(pid, "mem"), unix.O_RDWR|unix.O_CLOEXEC, 0)
	switch {
	case err == nil:
		return unix.Close(fd)
	case !errors.Is(err, os.ErrPermission):
		return goneOr(err)
	case HasCapability(unix.CAP_SYS_PTRACE) && !HasCapability(unix.CAP_DAC_OVERRIDE):
		return errors.New("the agent may not open this process's memory; give the agent CAP_DAC_OVERRIDE as well as CAP_SYS_PTRACE")
	}
	return fmt.Errorf("the agent may not open this process's memory: %w", WhyUntraceable(pid))
}

// HasCapability reports whether the caller has a capability in effect.
func HasCapability(capability int) bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[capability/32].Effective&(1<<(capability%32)) != 0
}

// WhyUntraceable gives the likely cause, and its fix, after the kernel has
// refused to let the caller trace a thread.
func WhyUntraceable(tid int) error {
	if tracer := Tracer(tid); tracer != 0 {
		stat, _ := ReadStat(tracer)
		return fmt.Errorf("%q (pid %d) is tracing it; detach that first", stat.Command, tracer)
	}
	if uids, err := Status(tid, "Uid"); err == nil && os.Geteuid() != 0 && uids[0] != strconv.Itoa(os.Geteuid()) {
		return fmt.Errorf("it runs as user %s; run the agent as that user, or with CAP_SYS_PTRACE and CAP_DAC_OVERRIDE", uids[0])
	}
	if scope := YamaScope(); scope > 0 {
		return fmt.Errorf("kernel.yama.ptrace_scope is %d; lower it, or run the agent with CAP_SYS_PTRACE", scope)
	}
	return errors.New("it is not dumpable, or a security policy forbids ptrace; run the agent with CAP_SYS_PTRACE")
}
