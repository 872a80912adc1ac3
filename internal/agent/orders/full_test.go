package orders

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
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

func checkWithEmptyDisk(t *testing.T, dir members.RunDir) error {
	if _, known := must.Get(Open(storetest.Open(t), dir)).Intent(1); !known {
		return errors.New("the next agent does not know the breakpoint, and so would drop its hits")
	}
	return nil
}

func TestOrdersReachTheRunFolderOnceItHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent := setWithNoRoom(t)
		knownbug.Expect(t, "full-shm-and-lost-disk-drop-hits", checkWithEmptyDisk(t, agent.dir))
		time.Sleep(2 * refilePause)
		must.Succeed(t, checkWithEmptyDisk(t, agent.dir))
	})
}
