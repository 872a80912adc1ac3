package probe

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/statefile"
)

// permit refuses a port that the service could not open itself, since the agent may have more rights.
func permit(service proc.ID, spec Spec) error {
	_, digits, _ := net.SplitHostPort(spec.Listen) // Parse has checked it
	port, _ := strconv.Atoi(digits)
	first := firstUnprivilegedPort()
	if port >= first {
		return nil
	}
	file := spec.Memo + ".permit"
	if isVouchedFor(service, file) {
		return nil
	}
	if !mayBindAnyPort(service.Pid) {
		return fmt.Errorf("cannot answer probes: the service's user may not open port %d; choose one from %d up for --probe", port, first)
	}
	return vouchFor(service, file)
}

// vouchFor tells the next agent that a service had some right, since it may give that up after it has started.
func vouchFor(service proc.ID, file string) error {
	return statefile.Write(file, fmt.Append(nil, service.Pid, service.Start))
}

func isVouchedFor(service proc.ID, file string) bool {
	holder, _ := os.ReadFile(file)
	return string(holder) == fmt.Sprint(service.Pid, service.Start)
}

func firstUnprivilegedPort() int {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_unprivileged_port_start")
	if port, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
		return port
	}
	return 1024
}

// mayBindAnyPort counts no capability in another user namespace, since anyone can have those.
func mayBindAnyPort(pid int) bool {
	its, _ := os.Readlink(proc.Path(pid, "ns/user"))
	ours, _ := os.Readlink("/proc/self/ns/user")
	sets, err := proc.Status(pid, "CapEff")
	if err != nil || its != ours {
		return false
	}
	effective, _ := strconv.ParseUint(sets[0], 16, 64)
	return effective&(1<<unix.CAP_NET_BIND_SERVICE) != 0
}
