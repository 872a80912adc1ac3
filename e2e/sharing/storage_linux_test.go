package sharing

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/segment"
)

// A shelf has the snapshots that lull has called stored, and the word that each one's request had.
type shelf struct {
	counters
	mu    sync.Mutex
	words map[string]string // by hit
}

// take makes one attempt, which any fault may spoil.
func (l *shelf) take(ctx context.Context, address, word string) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	b, err := fleettest.Ask[api.Breakpoint](ctx, l.Admin.Client, "break", "counter", "main.serve", "--snapshot", "--if", fmt.Sprintf("word == %q", word))
	if err != nil {
		return
	}
	defer l.Run(ctx, "clear", fmt.Sprint(b.ID)) //nolint:errcheck // it is gone if it was used up
	if reply := <-sendTo(address+"/", word, ""); strings.Contains(reply, "dial tcp") {
		return
	}
	for ctx.Err() == nil {
		list, _ := fleettest.Ask[api.HitList](ctx, l.Admin.Client, "hits", "--breakpoint", fmt.Sprint(b.ID))
		if len(list.Hits) > 0 && !list.Hits[0].Storing {
			if l.mu.Lock(); list.Hits[0].Kept {
				l.words[list.Hits[0].ID] = word
			}
			l.mu.Unlock()
			return
		}
	}
}

func (l *shelf) stored() map[string]string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.words)
}

// load has some users take snapshots of each member, until stop is called.
func (l *shelf) load(addresses []string) (stop func()) {
	ctx, cancel := context.WithCancel(l.T.Context())
	var users sync.WaitGroup
	for user, address := range addresses {
		users.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				l.take(ctx, address, fmt.Sprint("u", user, "n", n))
				time.Sleep(time.Second) // its pace
			}
		})
	}
	return func() { cancel(); users.Wait() }
}

// copies counts the files of each heap on the disks of daemons that run.
func (l *shelf) copies(running []*fleettest.Daemon) map[string]int {
	counts := map[string]int{}
	for _, d := range running {
		for _, file := range d.Segments(segment.Heaps) {
			counts[filepath.Base(file)]++
		}
	}
	return counts
}

// readAll reads every stored snapshot whole. One that cannot be is an error, unless mayBeLost, and then its hit must say so.
func (l *shelf) readAll(after string, mayBeLost bool) {
	stored, lost := l.stored(), 0
	client, notes := l.Admin.API(), map[string]string{}
	for _, hit := range wholeList[api.HitList](l.counters, "hits").Hits {
		notes[hit.ID] = hit.Note
	}
	for hit, word := range stored {
		got, err := l.Run(l.T.Context(), "print", "word", "--hit", hit)
		if err == nil && strings.TrimSpace(got) != fmt.Sprintf("%q", word) {
			l.T.Errorf("after %s, hit %s has %s, and its request had %q", after, hit, got, word)
		}
		for offset := int64(0); err == nil; { // which reads every block
			var part api.SavedPart
			if part, err = api.GetSaved.Call(l.T.Context(), client, api.SavedRequest{Hit: hit, Offset: offset}); len(part.Data) == 0 {
				break
			}
			offset += int64(len(part.Data))
		}
		switch saysSo := strings.Contains(notes[hit], "is lost") || strings.Contains(notes[hit], "no machine that has it answers"); {
		case err == nil && !saysSo:
		case mayBeLost && saysSo:
			lost++
		default:
			l.T.Errorf("after %s, hit %s gives %v, and its note is %q", after, hit, err, notes[hit])
		}
	}
	l.T.Logf("after %s, %d of %d stored snapshots were read whole", after, len(stored)-lost, len(stored))
}

// awaitRepair returns once some heaps all have two copies again, and the leader knows that.
func (l *shelf) awaitRepair(heaps map[string]int, running []*fleettest.Daemon) {
	rig.Until(l.T, "each heap has two copies", func() bool {
		now := l.copies(running)
		status, err := l.Status(l.T.Context())
		return err == nil && !strings.Contains(status.Storage, "only copy") && !slices.ContainsFunc(slices.Collect(maps.Keys(heaps)), func(name string) bool { return now[name] == 1 })
	})
}

func daemonsOf(hosts ...*fleettest.Host) (daemons []*fleettest.Daemon) {
	for _, host := range hosts {
		daemons = append(daemons, host.Daemon)
	}
	return daemons
}

func (c counters) destroy(host *fleettest.Host) {
	rig.Check(c.T, host.LoseMemory())
	rig.Check(c.T, host.LoseDisk())
}

func TestStoredSnapshotsOutliveFaultsUnderLoad(t *testing.T) {
	t.Parallel()
	l := &shelf{counters: threeOn(t, 5), words: map[string]string{}}
	h := l.Hosts
	awaitMore := func(count int) {
		before := len(l.stored())
		rig.Until(t, "more snapshots are stored", func() bool { time.Sleep(50 * time.Millisecond); return len(l.stored()) >= before+count })
	}
	stop := l.load(l.addresses)
	defer stop()
	awaitMore(5)
	oldDisk := filepath.Join(l.Dir, "old-segments")
	rig.Check(t, os.CopyFS(oldDisk, os.DirFS(home.Home(h[1].Home).AgentSegments())))
	awaitMore(5)

	heaps, began := l.copies(daemonsOf(h...)), time.Now()
	l.destroy(h[0])
	leader := l.leader()
	leader.Crash()
	l.leader()
	rig.Check(t, leader.Restart())
	l.awaitRepair(heaps, daemonsOf(h[1:]...))
	t.Logf("the repair took %v, with a new leader", time.Since(began))
	l.readAll("the loss of a host and the leader", false)

	heaps = l.copies(daemonsOf(h[1:]...))
	rig.Check(t, h[1].LoseMemory())
	rig.Check(t, os.RemoveAll(home.Home(h[1].Home).AgentSegments()))
	rig.Check(t, os.Rename(oldDisk, home.Home(h[1].Home).AgentSegments()))
	rig.Check(t, h[1].RestartWith("--disk", "1KB"))
	l.readAll("an old disk that is full", false)
	l.awaitRepair(heaps, daemonsOf(h[2:]...))

	sound := map[string][]byte{}
	for _, file := range h[2].Segments(segment.Heaps) {
		if data, err := os.ReadFile(file); err == nil && heaps[filepath.Base(file)] > 1 {
			sound[file] = data
			disk := rig.Must(os.OpenFile(file, os.O_WRONLY, 0))
			rig.Must(disk.WriteAt([]byte("damage"), int64(len(data)/2)))
			rig.Check(t, disk.Close())
		}
	}
	l.readAll("damage to every heap on a disk", false)
	crashAgent(t, h[2])
	rig.Check(t, h[2].Restart())
	rig.Until(t, "its next agent has found the damage, and it is mended", func() bool {
		maps.DeleteFunc(sound, func(file string, want []byte) bool {
			got, err := os.ReadFile(file)
			return err != nil || slices.Equal(got, want) // or else its copy has moved
		})
		return len(sound) == 0
	})
	awaitMore(2)
	stop()

	for _, host := range h[2:] {
		l.killMembers(host)
	}
	fleettest.Stop(h[1].Process, h[2].Process, h[3].Process, h[4].Process)
	for _, host := range h[1:] {
		rig.Check(t, host.LoseDisk())
	}
	l.readAll("every host left at once", false)
	heaps = l.copies(l.Coordinators)
	fresh := []*fleettest.Host{rig.Must(l.AddHost(t.Context())), rig.Must(l.AddHost(t.Context())), rig.Must(l.AddHost(t.Context()))}
	rig.Until(t, "the coordinators have passed everything on", func() bool { return len(l.copies(l.Coordinators)) == 0 })
	l.readAll("new hosts came", false)

	// The two that joined first may have got everything.
	slices.SortFunc(fresh, func(a, b *fleettest.Host) int { return len(b.Segments(segment.Heaps)) - len(a.Segments(segment.Heaps)) })
	before := len(fresh[2].Segments(segment.Heaps))
	l.destroy(fresh[0])
	rig.Until(t, "the repair has begun", func() bool { return len(fresh[2].Segments(segment.Heaps)) > before })
	l.destroy(fresh[1])
	rig.Until(t, "the leader has given up on both", func() bool {
		status := rig.Must(l.Status(t.Context()))
		return len(l.copies(l.Coordinators)) >= len(fresh[2].Segments(segment.Heaps)) && !strings.Contains(status.Storage, "only copy")
	})
	isDamaging := strings.Contains(rig.Must(l.Status(t.Context())).Storage, "sound copy")
	if len(l.copies(daemonsOf(fresh[2]))) < len(heaps) && !isDamaging {
		t.Error("heaps are gone, and the status does not say so")
	}
	l.readAll("a second loss during the repair", isDamaging)
}

func TestOnlyAnIndexOfASnapshotIsOnTheCoordinators(t *testing.T) {
	c := startThree(t)
	id := c.takeSnapshot("a-word-that-only-its-heap-has")
	for _, d := range c.Coordinators {
		if files := slices.Concat(d.Segments(segment.Heaps), d.Segments(segment.Requests), snapshotsOn(d)); len(files) > 0 {
			t.Errorf("a coordinator has %q", files)
		}
	}
	backup := c.saveBackup()
	for _, host := range c.Hosts {
		if len(host.Segments(segment.Heaps)) == 0 {
			t.Errorf("%s has no copy", host.Name)
		}
		c.destroy(host)
	}
	rig.Until(t, "its hit names the hosts", func() bool { return strings.Contains(awaitHits(c.Admin, 1)[0].Note, "it is on host h1 and host h2") })
	c.Admin.Refused("no machine that has it answers", "print", "word", "--hit", id)
	for _, d := range c.Coordinators {
		rig.Check(t, d.LoseDisk())
	}
	rig.Check(t, c.Coordinator.RestartInPlaceOfTicket("--restore", backup))
	c.awaitStatus("it has a reader", func(s api.Status) bool { return len(s.Readers) > 0 })
	c.awaitPrint(id, "a-word-that-only-its-heap-has")
}

func TestABinaryThatRunsNoMoreMovesToTheHostsAndComesBack(t *testing.T) {
	t.Parallel()
	c := countersIn(t, fleettest.Config{Hosts: 2, Coordinators: 3, CoordinatorArgs: []string{"--builds-disk", "1KB"}})
	snapshot := c.takeSnapshot("word")
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	<-c.send(0, "captured", "")
	capture := awaitHits(c.Admin, 2)[1].ID
	rig.Until(t, "it is stored", func() bool { return !awaitHits(c.Admin, 2)[1].Storing })
	c.stripHosts()
	rig.Until(t, "only the hosts have the binary", func() bool {
		return len(c.Hosts[0].Segments(segment.Builds)) == 1 && len(c.Hosts[1].Segments(segment.Builds)) == 1 &&
			!slices.ContainsFunc(c.followers(), func(d *fleettest.Daemon) bool { return len(rig.Must(os.ReadDir(home.Home(d.Home).Builds()))) > 0 })
	})
	if packed := rig.Must(os.Stat(c.Hosts[0].Segments(segment.Builds)[0])).Size(); packed >= rig.Must(os.Stat(counterProgram())).Size() {
		t.Errorf("it takes %d bytes", packed)
	}
	c.loseLeader()
	for _, hit := range wholeList[api.HitList](c, "hits").Hits {
		if hit.Storing {
			t.Errorf("hit %s is storing again", hit.ID)
		}
	}
	c.awaitPrint(snapshot, "word")
	c.awaitPrint(capture, "captured")
	c.Admin.Do("save", "--hit", snapshot, filepath.Join(c.Dir, "saved.lull"))
}
