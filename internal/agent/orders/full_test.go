package orders

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/hostapi"
)

// setWithNoRoom sets breakpoint 1. The run folder has room again once it returns.
func setWithNoRoom(t *testing.T) *Copy {
	dir := members.RunDir(filepath.Join(t.TempDir(), "run"))
	agent := must.Get(Open(storetest.Open(t), dir))
	go func() { _ = agent.KeepFiled(t.Context()) }()
	synctest.Wait()
	must.Succeed(t, dir.Create())
	must.Succeed(t, os.Symlink("/dev/full", dir.OrdersFile()+".new"))
	agent.Set(hostapi.Orders{Intents: hostapi.Registry[hostapi.Intent]{}.With(1, hostapi.Intent{})})
	return agent
}

func TestOrdersReachTheRunFolderOnceItHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent := setWithNoRoom(t)
		time.Sleep(2 * refilePause)
		if _, known := must.Get(Open(storetest.Open(t), agent.dir)).Intent(1); !known {
			t.Error("the next agent does not know the breakpoint")
		}
	})
}

func TestAnAgentKnowsWhetherItsDiskHasWhatTheRunFolderRefused(t *testing.T) {
	dir := members.RunDir(filepath.Join(t.TempDir(), "run"))
	disks := []*store.DB{storetest.Open(t)} // by the last orders that each has
	for changed := int64(1); changed <= 4; changed++ {
		disk := storetest.Open(t)
		if changed > 2 {
			must.Succeed(t, os.Symlink("/dev/full", dir.OrdersFile()+".new"))
		}
		must.Get(Open(disk, dir)).Set(hostapi.Orders{Changed: changed, Fleet: strings.Repeat("f", int(changed)*os.Getpagesize())}) // too large for the last one's room
		disk.Settle()
		disks = append(disks, disk)
	}
	for has, disk := range disks {
		if next := must.Get(Open(disk, dir)); next.Get().Changed != int64(max(has, 2)) || next.BeganBehind != (has < 4) {
			t.Errorf("with orders %d on its disk, an agent has %d; behind: %v", has, next.Get().Changed, next.BeganBehind)
		}
	}
	must.Get(Open(disks[0], dir)).Set(hostapi.Orders{Changed: 5})
	if _, err := os.Stat(outdatedFile(dir)); err == nil {
		t.Error("the outdated copy stays once there is room")
	}
}

func TestOrdersTakeTheRoomOfTheLastOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := members.RunDir(filepath.Join(t.TempDir(), "run"))
		agent := must.Get(Open(storetest.Open(t), dir))
		go func() { _ = agent.KeepFiled(t.Context()) }()
		agent.Set(hostapi.Orders{Changed: 1, Fleet: "a longer name"})
		must.Succeed(t, os.MkdirAll(filepath.Join(dir.OrdersFile()+".new", "full"), 0o700))
		agent.Set(hostapi.Orders{Changed: 2})
		time.Sleep(2 * refilePause)
		if next := must.Get(Open(storetest.Open(t), dir)); next.Get().Changed != 2 || next.BeganBehind {
			t.Errorf("the next agent has orders %d; behind: %v", next.Get().Changed, next.BeganBehind)
		}
	})
}
