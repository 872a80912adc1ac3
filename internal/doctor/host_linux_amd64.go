package doctor

import (
	"errors"
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/inject/tracee"
)

// Host checks whether this machine can run services, as the calling user.
func Host() []api.Finding {
	var name unix.Utsname
	_ = unix.Uname(&name) // only for the message
	kernel := Findingf(api.Fine, CheckKernel, "Linux %s", unix.ByteSliceToString(name.Release[:]))
	if err := launch.CheckKernel(); err != nil {
		return []api.Finding{Findingf(api.Failure, CheckKernel, "%v", err)}
	}
	return []api.Finding{kernel, permissions()}
}

func permissions() api.Finding {
	if err := rehearse(); err != nil {
		return Findingf(api.Failure, CheckPermissions, "cannot put a stub into a process: %v; lull needs ptrace (kernel.yama.ptrace_scope 0 or 1, or CAP_SYS_PTRACE) and executable memory", err)
	}
	if mayTraceAll() {
		return Findingf(api.Fine, CheckPermissions, "may debug services of any user")
	}
	return Findingf(api.Fine, CheckPermissions, "may debug services of user %d", os.Geteuid())
}

// rehearse does to a child, which is killed before it runs, what an agent does to
// each service.
func rehearse() error {
	dir, err := os.MkdirTemp("", "lull-doctor")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	gate, err := family.Open(dir + "/gate")
	if err != nil {
		return err
	}
	defer gate.Close()
	passed := errors.New("passed")
	err = tracee.Start(exec.Command("/proc/self/exe"), func(t *tracee.Tracee) error {
		if err := gate.Enrol(t, family.Family{}); err != nil {
			return err
		}
		if !gate.Has(t.Pid()) {
			return errors.New("/proc does not show its mappings")
		}
		return passed
	})
	if errors.Is(err, passed) {
		return nil
	}
	return err
}

func mayTraceAll() bool {
	caps, err := proc.Status(os.Getpid(), "CapEff")
	if err != nil {
		return false
	}
	bits, _ := strconv.ParseUint(caps[0], 16, 64)
	return bits&(1<<unix.CAP_SYS_PTRACE) != 0
}
