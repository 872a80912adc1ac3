package sharing

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/segment"
)

// loseLeader empties the leader's disk, and returns once it has caught up again.
func (c counters) loseLeader() {
	leader := c.leader()
	rig.Check(c.T, leader.LoseDisk())
	c.leader()
	rig.Check(c.T, leader.Restart())
	rig.Check(c.T, c.AwaitCoordinators(c.T.Context()))
}

// stripHosts ends every service, and leaves no host a binary or the knowledge of where its source was.
func (c counters) stripHosts() {
	for _, host := range c.Hosts {
		rig.Check(c.T, host.LoseMemory())
		rig.Check(c.T, os.RemoveAll(home.Home(host.Home).AgentBuilds()))
		rig.Check(c.T, host.Restart())
	}
}

// awaitOnFollowers waits until each has so many files in a folder of its home.
func (c counters) awaitOnFollowers(folder string, files int) {
	for _, follower := range c.followers() {
		rig.Until(c.T, "a follower has its "+folder, func() bool { return len(rig.Must(filepath.Glob(filepath.Join(follower.Home, folder, "*")))) >= files })
	}
}

func snapshotsOn(d *fleettest.Daemon) []string {
	return rig.Must(filepath.Glob(filepath.Join(home.Home(d.Home).Snapshots(), "*")))
}

// keepAsFile turns a lone coordinator's snapshot into a file in its folder, as earlier releases kept each one.
func (c counters) keepAsFile(hit string) (path string) {
	saved := filepath.Join(c.Dir, hit+".lull")
	c.Admin.Do("save", "--hit", hit, saved)
	c.Admin.Do("discard", "--hit", hit)
	archive := rig.Must(zip.OpenReader(saved))
	defer archive.Close()
	path = filepath.Join(home.Home(c.Coordinator.Home).Snapshots(), hit+".snapshot")
	rig.Check(c.T, statefile.Write(path, rig.Must(fs.ReadFile(archive, "snapshot"))))
	return path
}

// blockSecondCopies puts a file in the way of every folder of segments but the first host's. The followers' come first.
func (c counters) blockSecondCopies() (blocked []string) {
	for _, d := range append(c.followers(), c.leader()) {
		blocked = append(blocked, home.Home(d.Home).Segments())
	}
	for _, host := range c.Hosts[1:] {
		blocked = append(blocked, home.Home(host.Home).AgentSegments())
	}
	for _, file := range blocked {
		rig.Check(c.T, os.WriteFile(file, nil, 0o600))
	}
	return blocked
}

// loseSegments restarts a host with none of its segments and services.
func (c counters) loseSegments(host *fleettest.Host) {
	rig.Check(c.T, host.LoseMemory())
	rig.Check(c.T, os.RemoveAll(home.Home(host.Home).AgentSegments()))
	rig.Check(c.T, host.Restart())
}

func (c counters) snapshots() []api.Snapshot {
	return wholeList[api.SnapshotList](c, "snapshots").Snapshots
}

// One follower is away, so the snapshot is on just two disks when the first is lost. Each of the others is then lost in turn.
func TestASnapshotOutlivesEveryCoordinatorsDisk(t *testing.T) {
	c := startThree(t)
	leader, away := c.leader(), c.followers()[0]
	away.Crash()
	id := c.takeSnapshot("word")
	want := c.snapshots()[0]
	rig.Check(t, leader.LoseDisk())
	c.stripHosts()
	rig.Check(t, away.Restart())
	rig.Check(t, leader.Restart())
	for _, next := range c.Coordinators {
		rig.Check(t, c.AwaitCoordinators(t.Context()))
		if next != leader {
			rig.Check(t, next.LoseDisk())
			rig.Check(t, next.Restart())
		}
	}
	if got := c.snapshots(); len(got) != 1 || !got[0].Expires.Equal(want.Expires) || got[0].Hit.Storing {
		t.Fatalf("the snapshots are %+v, and not %+v", got, want)
	}
	c.awaitPrint(id, "word")
}

func TestASnapshotIsStoringUntilASecondMachineHasIt(t *testing.T) {
	c := startThree(t)
	blocked := c.blockSecondCopies()
	c.Admin.Do("break", "counter", "main.serve", "--snapshot")
	<-c.send(0, "word", "")
	id := awaitHits(c.Admin, 1)[0].ID
	c.awaitStatus("the cause is named", func(s api.Status) bool { return strings.Contains(s.Storage, "only copy") })
	if hit := awaitHits(c.Admin, 1)[0]; !hit.Storing || c.Admin.Print("word", "--hit", id) != `"word"` {
		t.Errorf("with one copy, the hit is %+v", hit)
	}
	rig.Check(t, os.Remove(blocked[0]))
	rig.Until(t, "it is stored", func() bool { return !awaitHits(c.Admin, 1)[0].Storing })
	rig.Check(t, c.leader().LoseDisk())
	c.loseSegments(c.Hosts[0])
	rig.Check(t, os.Remove(blocked[1]))
	c.snapshots()
	c.awaitPrint(id, "word")
}

func TestASnapshotThatWasReadWhileStoringOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 1)
	leader := c.leader()
	blocked := c.blockSecondCopies()
	c.Admin.Do("break", "counter", "main.serve", "--snapshot")
	<-c.send(0, "word", "")
	hit := awaitHits(c.Admin, 1)[0]
	shown := rig.Ask[api.Stack](c.Admin, "stack", "--hit", hit.ID)
	if len(shown.Frames) == 0 || !shown.Hit.Storing {
		t.Fatalf("with no second copy, its stack is %+v, of the hit %+v", shown.Frames, shown.Hit)
	}
	rig.Check(t, leader.LoseDisk())
	for _, file := range blocked {
		rig.Check(t, os.RemoveAll(file))
	}
	rig.Until(t, "it is stored, or says why it is lost and leaves its breakpoint", func() bool {
		list, err := fleettest.Ask[api.HitList](t.Context(), c.Admin.Client, "hits") // it fails until another leads
		if err != nil || len(list.Hits) == 0 {
			return false
		}
		hit = list.Hits[0]
		return hit.Kept && !hit.Storing || hit.LetGo && hit.Note != ""
	})
	c.awaitPrint(hit.ID, "word")
	if got := rig.Ask[api.Stack](c.Admin, "stack", "--hit", hit.ID); !reflect.DeepEqual(got.Frames, shown.Frames) {
		t.Errorf("its stack was %+v, and is %+v", shown.Frames, got.Frames)
	}
}

func TestADiscardedSnapshotDoesNotComeBack(t *testing.T) {
	c := startThree(t)
	kept, discarded := c.takeSnapshot("kept"), c.takeSnapshot("discarded") // in this order, since a later one may need the earlier one's heap
	old, copies := c.followers()[0], len(c.Segments(segment.Heaps))
	putBack := rig.Must(old.CopyDisk())
	c.Admin.Do("discard", "--hit", discarded)
	rig.Check(t, putBack())
	rig.Check(t, old.Restart())
	rig.Check(t, c.AwaitCoordinators(t.Context()))
	c.loseLeader()
	if got := c.snapshots(); len(got) != 1 || got[0].Hit.ID != kept {
		t.Errorf("the snapshots are %+v", got)
	}
	rig.Until(t, "no disk has it", func() bool { return len(c.Segments(segment.Heaps)) == copies/2 })
}

// The snapshot is older than the other coordinators, which are ready only once they have it.
func TestAddedCoordinatorsGetTheFoundersSnapshots(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	id := c.takeSnapshot("alone")
	c.keepAsFile(id)
	c.Coordinator.Crash()
	rig.Check(t, c.Coordinator.Restart())
	c.awaitProcesses(1)
	inSegments := c.takeSnapshot("segments")
	c.stripHosts()
	rig.Check(t, c.AddCoordinators(t.Context(), 2))
	c.Admin.Client = c.Client
	rig.Check(t, c.Coordinator.LoseDisk())
	c.snapshots()
	c.awaitPrint(id, "alone")
	c.awaitPrint(inSegments, "segments")
}

func TestCapturesOfAHostThatLeftOutliveTheLeadersDisk(t *testing.T) {
	for _, way := range []string{"dies", "leaves"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			c := threeOn(t, 1)
			host := c.Hosts[0]
			c.Admin.Do("break", "counter", "main.serve", "--capture")
			<-c.send(0, way, "")
			id := awaitHits(c.Admin, 1)[0].ID
			c.Admin.Print("word", "--hit", id)
			if way == "dies" {
				rig.Check(t, host.LoseMemory())
			} else {
				c.killMembers(host)
				fleettest.Stop(host.Process)
			}
			c.awaitOnFollowers("builds", 1)
			c.loseLeader()
			c.awaitPrint(id, way)
		})
	}
}

func TestALoneCoordinatorSaysThatALostSnapshotIsGone(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	id := c.takeSnapshot("word")
	rig.Check(t, c.Coordinator.Signal(syscall.SIGKILL))
	c.Coordinator.Wait()
	rig.Check(t, os.RemoveAll(home.Home(c.Coordinator.Home).Segments()))
	c.loseSegments(c.Hosts[0])
	rig.Check(t, c.Coordinator.Restart())
	rig.Until(t, "its hit says so", func() bool {
		list, _ := fleettest.Ask[api.HitList](t.Context(), c.Admin.Client, "hits") // it fails until the coordinator answers
		return len(list.Hits) == 1 && !list.Hits[0].Kept && strings.Contains(list.Hits[0].Note, "every copy of it is lost")
	})
	c.Admin.Refused("every copy of it is lost", "print", "word", "--hit", id)
}

func TestACaptureIsStoringUntilASecondCoordinatorHasItsBinary(t *testing.T) {
	t.Parallel()
	c := threeOn(t, 0)
	var blocked []string
	for _, follower := range c.followers() { // a file is in the way of their folders
		blocked = append(blocked, home.Home(follower.Home).Builds())
		rig.Check(t, os.WriteFile(blocked[len(blocked)-1], nil, 0o600))
	}
	host := rig.Must(c.AddHost(t.Context()))
	_, address := c.launch(host, "counter", counterProgram())
	c.awaitProcesses(1)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	<-sendTo(address+"/", "word", "")
	hit := awaitHits(c.Admin, 1)[0]
	if stack := rig.Ask[api.Stack](c.Admin, "stack", "--hit", hit.ID); !hit.Storing || !stack.Hit.Storing {
		t.Errorf("with one copy of its binary, the hit is %+v, and its stack's is %+v", hit, stack.Hit)
	}
	rig.Check(t, os.Remove(blocked[0]))
	rig.Until(t, "it is stored", func() bool { return !awaitHits(c.Admin, 1)[0].Storing })
	rig.Check(t, c.leader().LoseDisk())
	c.stripHosts()
	rig.Check(t, os.Remove(blocked[1]))
	c.awaitPrint(hit.ID, "word")
}
