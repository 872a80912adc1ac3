package lend

import (
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/must"
)

func ownMember() *members.Member {
	m := new(members.Member)
	m.PID = os.Getpid()
	return m
}

func TestAProcessWithLargePageTablesIsNotForked(t *testing.T) {
	const perTable = 2 << 20
	table := must.Get(unix.Mmap(-1, 0, 5000*perTable, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer func() { must.Succeed(t, unix.Munmap(table)) }()
	for i := 0; i < len(table); i += perTable {
		if table[i] != 0 {
			t.Fatal("a new page is not zero")
		}
	}
	var a Copies
	m := ownMember()
	a.fitness.byMember = map[*members.Member]fitness{m: {spare: 1 << 40, machineSpare: 1 << 40, spareTasks: 100, found: time.Now().Add(time.Hour)}}
	if a.whyUnforked(m) == nil {
		t.Error("it is forked before any collapse")
	}
	a.heaps.update(m, func(h *heapState) { h.hasFailed = true })
	if err := a.whyUnforked(m); err == nil || !strings.Contains(err.Error(), "page tables") {
		t.Errorf("got %v", err)
	}
}

func TestAProcessRestsAfterASlowFork(t *testing.T) {
	var a Copies
	m, now := new(members.Member), time.Now()
	a.slowForks.note(m.Incarnation, time.Second, now)
	if err := a.whyUnforked(m); err == nil || !strings.Contains(err.Error(), "took 1000 ms") {
		t.Errorf("just after it: %v", err)
	}
	now = now.Add(shortestRest)
	must.Succeed(t, a.slowForks.check(m.Incarnation, now))
	a.slowForks.note(m.Incarnation, time.Second, now)
	if a.slowForks.check(m.Incarnation, now.Add(3*shortestRest)) == nil {
		t.Error("its second rest is no longer")
	}
}
