package sharing

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// killReaders ends every reader, once there is one.
func (c counters) killReaders() {
	c.Admin.T.Helper()
	status := rig.Must(c.Until(c.Admin.T.Context(), func(status api.Status) bool { return len(status.Readers) > 0 }))
	for _, reader := range status.Readers {
		_ = syscall.Kill(reader.PID, syscall.SIGKILL) // it may be the one that was killed last
	}
}

func TestAPauseOutlivesItsReaders(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve")
	reply := sendTo(c.addresses[0]+"/"+c.addresses[1], "kept", "")
	hit := c.Admin.Wait()
	for range 3 {
		c.killReaders()
		if got := c.Admin.Print("word"); got != `"kept"` {
			t.Fatalf("word is %s", got)
		}
		c.killReaders()
		frames := rig.Ask[api.Stack](c.Admin, "stack", "--locals", "--all").Frames
		if !slices.ContainsFunc(frames, func(f api.Frame) bool { return f.Function == "main.relay" }) {
			t.Fatalf("the stack lacks its caller: %+v", frames)
		}
	}
	if state := stateOf(c.Admin); state.State != api.Paused || state.Hit.ID != hit.ID {
		t.Errorf("the fleet is %+v", state)
	}
	c.Admin.Finish()
	if got := <-reply; got != "kept" {
		t.Errorf("the reply is %q", got)
	}
}

func TestAHungReaderIsReplaced(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve")
	time.Sleep(time.Second) // one that hangs as it starts gets longer
	hung := rig.Ask[api.Status](c.Admin, "status").Readers[0].PID
	rig.Check(t, syscall.Kill(hung, syscall.SIGSTOP))
	c.awaitStatus("another reader joins", func(s api.Status) bool { return len(s.Readers) == 1 && s.Readers[0].PID != hung })
	c.stopOnce("read")
}

func TestCapturesOutliveTheirReaders(t *testing.T) {
	const requests = 12
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	for n := range requests {
		if n%4 == 0 {
			c.killReaders()
		}
		<-sendTo(c.addresses[0]+"/"+c.addresses[1], fmt.Sprint("w", n), "")
	}
	var got, want []string
	for n, hit := range awaitHits(c.Admin, requests) {
		got, want = append(got, c.Admin.Print("word", "--hit", hit.ID)), append(want, fmt.Sprintf(`"w%d"`, n))
	}
	if slices.Sort(got); len(got) != requests || !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		t.Errorf("the hits have %v", got)
	}
}

// No reader has seen the build, and its file is gone by the time that one can.
func TestANewBuildIsArmedWithTheCoordinatorAway(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "hung": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			c := startCounters(t)
			c.Admin.Do("break", "counter", "main.serve", "--capture")
			binary := filepath.Join(c.Dir, "new-build")
			rig.Check(t, os.WriteFile(binary, rig.Must(os.ReadFile(rig.Program("go", "e2e/sharing/testdata/counter", "-gcflags=-N -l"))), 0o700))
			rig.Check(t, c.Coordinator.Signal(signal))

			member, address := c.launch(c.Hosts[0], "newcomer", binary)
			if got := <-sendTo(address+"/", "first", ""); got != "first" {
				t.Fatalf("the reply is %q", got)
			}
			fleettest.Stop(member)
			rig.Check(t, os.Remove(binary))

			rig.Check(t, c.Coordinator.Restart())
			rig.Must(c.Until(t.Context(), func(status api.Status) bool { return len(status.Processes) == 2 }))
			hits := awaitHits(c.Admin, 1)
			if len(hits) != 1 || hits[0].Process != "newcomer" {
				t.Fatalf("the hits are %+v", hits)
			}
			if got := c.Admin.Print("word", "--hit", hits[0].ID); got != `"first"` {
				t.Errorf("word is %s", got)
			}
		})
	}
}

// Neither reader shares the coordinator's disk, and either can do the other's work.
func TestReadersJoinFromOtherHomes(t *testing.T) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1, CoordinatorArgs: []string{"--no-reader"}})}
	_, address := c.launch(c.Hosts[0], "counter", counterProgram())
	c.Admin.Refused("no reader is running", "break", "counter", "main.serve")
	c.Invite("dana", api.RoleDebug).Refused(`this needs "admin"`, "reader", "--listen", "127.0.0.1:0")

	operator := c.Invite("readers", api.RoleAdmin)
	var readers []*fleettest.Process
	for n := range 2 {
		readers = append(readers, rig.Must(fleettest.Background(operator.Command(t.Context(), "reader", "--listen", "127.0.0.1:0"), filepath.Join(c.Dir, fmt.Sprint("reader", n, ".log")))))
	}
	defer fleettest.Stop(readers...)
	rig.Must(c.Until(t.Context(), func(status api.Status) bool { return len(status.Readers) == 2 }))
	c.Admin.Do("break", "counter", "main.serve")
	reply := sendTo(address+"/", "shared", "")
	c.Admin.Wait()
	for _, leaving := range [][]*fleettest.Process{nil, readers[:1]} {
		fleettest.Stop(leaving...)
		if got := c.Admin.Print("word"); got != `"shared"` {
			t.Errorf("word is %s", got)
		}
	}
	c.Admin.Finish()
	<-reply
}
