package launch

import (
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// A Mark tells a supervisor which of its launches a process came from, even if it may not read that process's memory.
// It is the soft RLIMIT_LOCKS, which every descendant inherits, anyone may read, and the kernel ignores. Zero is no mark.
type Mark uint64

// Above its serial, a mark has a hash of its group, and then a bit that no real limit has.
const (
	serialBits = 32
	hashBits   = 30
)

// markVariable carries the mark in the environment, where a lowered hard limit has no room for it.
const markVariable = "LULL_LAUNCH"

// NewMark returns a mark for one launch of a group's member.
func NewMark(group string) Mark { return groupBits(group)<<serialBits | Mark(rand.Uint32()) }

func groupBits(group string) Mark {
	return 1<<hashBits | Mark(crc32.ChecksumIEEE([]byte(group)))%(1<<hashBits)
}

// Wear gives the mark to the children that this process starts until remove is called. It may add to their environment.
func (m Mark) Wear(env *[]string) (remove func()) {
	var old unix.Rlimit
	if m == 0 {
		return func() {}
	}
	if unix.Getrlimit(unix.RLIMIT_LOCKS, &old) != nil || unix.Setrlimit(unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: uint64(m), Max: old.Max}) != nil {
		*env = append(slices.DeleteFunc(*env, func(setting string) bool { return strings.HasPrefix(setting, markVariable+"=") }), m.setting())
		return func() {}
	}
	return func() { _ = unix.Setrlimit(unix.RLIMIT_LOCKS, &old) } // it was allowed a moment ago
}

func (m Mark) setting() string { return markVariable + "=" + strconv.FormatUint(uint64(m), 10) }

// IsOn reports whether a process has the mark.
func (m Mark) IsOn(pid int) bool {
	limits, _ := proc.Read(pid, "limits") // it may have ended
	_, rest, _ := strings.Cut(string(limits), "Max file locks")
	limit := strings.Fields(rest) // the soft one, and then the hard one
	if m == 0 || len(limit) < 2 {
		return false
	}
	if isInLimit := limit[0] == strconv.FormatUint(uint64(m), 10); isInLimit || limit[1] == "unlimited" {
		return isInLimit
	}
	environment, _ := proc.Read(pid, "environ")
	return slices.Contains(strings.Split(string(environment), "\x00"), m.setting())
}

// dropMark sheds another group's mark. What an autoscaler starts is no part of the autoscaler.
func dropMark(group string) {
	if m, err := strconv.ParseUint(os.Getenv(markVariable), 10, 64); err == nil && Mark(m)>>serialBits != groupBits(group) {
		_ = os.Unsetenv(markVariable) // it never fails
	}
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_LOCKS, &limit) != nil {
		return
	}
	if bits := Mark(limit.Cur) >> serialBits; bits>>hashBits == 1 && bits != groupBits(group) {
		_ = unix.Setrlimit(unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: limit.Max, Max: limit.Max}) // anyone may
	}
}
