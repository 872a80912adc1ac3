package doctor

import (
	"errors"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/inject/tracee"
)

// Host checks whether this machine can run services, as the calling user and as the given ones.
func Host(users ...int) []api.Finding {
	var name unix.Utsname
	_ = unix.Uname(&name) // only for the message
	kernel := Findingf(api.Fine, CheckKernel, "Linux %s", unix.ByteSliceToString(name.Release[:]))
	if err := launch.CheckKernel(); err != nil {
		return []api.Finding{Findingf(api.Failure, CheckKernel, "%v", err)}
	}
	return []api.Finding{kernel, permissions(users)}
}

func permissions(users []int) api.Finding {
	if err := rehearse(); err != nil {
		return Findingf(api.Failure, CheckPermissions, "cannot put a stub into a process: %v; lull needs ptrace (kernel.yama.ptrace_scope 0 or 1, or CAP_SYS_PTRACE) and executable memory", err)
	}
	mayTrace, mayOpen := proc.HasCapability(unix.CAP_SYS_PTRACE), proc.HasCapability(unix.CAP_DAC_OVERRIDE)
	const fix = "give the agent both CAP_SYS_PTRACE and CAP_DAC_OVERRIDE"
	switch other := slices.IndexFunc(users, func(uid int) bool { return uid != os.Geteuid() }); {
	case mayTrace && mayOpen:
		return Findingf(api.Fine, CheckPermissions, "may debug services of any user")
	case other >= 0:
		return Findingf(api.Failure, CheckPermissions, "user %d is allowed, but its services cannot start; %s", users[other], fix)
	case mayTrace:
		return Findingf(api.Warning, CheckPermissions, "may debug services of user %d only; for other users', %s", os.Geteuid(), fix)
	}
	return Findingf(api.Fine, CheckPermissions, "may debug services of user %d", os.Geteuid())
}

// rehearse does to a child, which is killed before it runs, what an agent does to
// each service.
func rehearse() error {
	dir, err := os.MkdirTemp("/dev/shm", "lull-doctor") // as an agent does; an image may have no /tmp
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
