package tcptimer

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
)

func TestOnlyBusySocketsAreBorrowedFromAnEventLoopThatRuns(t *testing.T) {
	idle, full, h := newPushedStream(t, 0), newPushedStream(t, 0), newHost(t)
	full.fill()
	h.sendersAreOutside = true
	h.setRate(0.25)
	g := h.guard()
	g.IsGo = func(proc.ID) bool { return false }
	must.Succeed(t, g.load())
	inodeOf := func(fd int) uint64 {
		var file unix.Stat_t
		must.Succeed(t, unix.Fstat(fd, &file))
		return file.Ino
	}
	if g.borrowable(g.Members())(self())(inodeOf(idle.fd)) {
		t.Error("an idle socket is borrowed")
	}
	control(t, full.sender, func(sender int) {
		must.Succeed(t, unix.SetsockoptInt(sender, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 3_600_000))
		pressures, _, err := g.survey()
		for _, fd := range []int{sender, full.fd} {
			if !slices.ContainsFunc(pressures, func(p pressure) bool { return p.Inode == inodeOf(fd) }) {
				t.Errorf("nothing presses on descriptor %d of a full connection: %v", fd, err)
			}
		}
	})
}
