// Package grace counts containers' grace periods on their node, in fleet time. It imports no Kubernetes library.
//
// Kubelet counts real time, so the webhook lengthens each period, and lull must end a container when its own period is over.
// Kubelet cannot be asked to: once it has begun to stop a container, it ignores a shorter period.
// Nor can the container's hook, since the first process of a PID namespace takes no SIGKILL from inside.
// So the hook leaves a note, and the node's Ender reads it.
package grace

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"lull.example/lull/internal/base/proc"
)

const deepestChroot = 32

// Notes is a folder of short texts. Each is the target of a symbolic link, so the node reads one without opening a pod's file.
type Notes string

// Write replaces a note.
func (n Notes) Write(name string, values ...any) error {
	n.Remove(name)
	return os.Symlink(fmt.Sprintln(values...), string(n)+"/"+name)
}

// Read reports whether there is a note with such values.
func (n Notes) Read(name string, values ...any) (found bool) {
	text, err := os.Readlink(string(n) + "/" + name)
	if err == nil {
		_, err = fmt.Sscanln(text, values...)
	}
	return err == nil
}

// Remove drops a note, if there is one.
func (n Notes) Remove(name string) { _ = os.Remove(string(n) + "/" + name) }

// EndAfter asks the node to kill the caller's container after this much fleet time.
func (n Notes) EndAfter(left time.Duration) error {
	self, err := proc.Identify(os.Getpid())
	if err != nil {
		return err
	}
	container, err := containerOf(self.Pid)
	if err != nil {
		return err
	}
	boot, err := thisBoot()
	if err != nil {
		return err
	}
	return n.Write(container, self.Start, int64(left), boot)
}

// Started returns a number that differs for each start of the caller's container, which a pod's notes outlast.
// It goes by cgroups, since the caller may not read the namespaces of another user's process.
func Started() (uint64, error) {
	cgroupOf := func(pid int) (string, error) {
		text, err := proc.Read(pid, "cgroup")
		return string(text), err
	}
	own, ownErr := cgroupOf(os.Getpid())
	firsts, err := firstProcesses(cgroupOf)
	return firsts[own].Start, errors.Join(ownErr, err)
}

// asked returns the time that EndAfter gave the container of a process.
// The kernel gives a namespace's number out again, so a note counts only for a process that is as old as its writer.
// A pod's notes outlast a reboot, after which ages count from zero again.
func (n Notes) asked(container string, process proc.ID) (left time.Duration, found bool) {
	var writerStart uint64
	var writerBoot string
	top := "root" + strings.Repeat("/..", deepestChroot) // which stops at the container's own root
	found = Notes(proc.Path(process.Pid, top+string(n))).Read(container, &writerStart, &left, &writerBoot)
	boot, err := thisBoot()
	return left, found && err == nil && writerBoot == boot && process.Start <= writerStart
}

func thisBoot() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id)), err
}

// containerOf names a process's mount namespace. That is the one namespace which a pod's containers never share.
func containerOf(pid int) (string, error) { return os.Readlink(proc.Path(pid, "ns/mnt")) }
