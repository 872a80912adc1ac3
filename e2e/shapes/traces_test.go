//go:build linux

package shapes

// Only a reader can prove the trace id of a goroutine that has just a request's context.

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/hostapi"
)

func (o *owners) sendDetached() (id int, sent <-chan error) {
	id, done := slices.Index(o.ways, "detached"), make(chan error, 1)
	go func() { done <- o.send(id) }()
	return id, done
}

func (o *owners) firstHit() api.Hit {
	var hits []api.Hit
	rig.Until(o.t, "a hit is listed", func() bool {
		hits = rig.Ask[api.HitList](o.Admin, "hits").Hits
		return len(hits) > 0
	})
	return hits[0]
}

func TestAStopHasItsTraceThoughItsReaderIsSlow(t *testing.T) {
	t.Parallel()
	o := startOwners(t, rig.Program(rig.Lull(), source+"/owners"))
	o.Admin.Do("break", "front", "main.leaf", "--times", "1")
	reader := rig.Ask[api.Status](o.Admin, "status").Readers[0].PID
	rig.Halt(t, reader)
	id, sent := o.sendDetached()
	time.Sleep(time.Second) // the stall itself
	rig.Check(t, syscall.Kill(reader, syscall.SIGCONT))
	if hit := o.Admin.Wait(); hit.Trace != traceOf(id) {
		t.Errorf("the hit has the trace %q, and the warning %q", hit.Trace, hit.Warning)
	}
	o.Admin.Do("continue")
	rig.Check(t, <-sent)
}

func TestASnapshotSaysThatItsTraceIsUnknown(t *testing.T) {
	for name, options := range map[string][]string{"running": {"--snapshot"}, "paused": {"--snapshot", "--pause"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := startOwners(t, rig.Program(rig.Lull(), source+"/owners"))
			o.Admin.Do(append([]string{"break", "front", "main.leaf"}, options...)...)
			reader := rig.Ask[api.Status](o.Admin, "status").Readers[0].PID
			rig.Halt(t, reader)
			id, sent := o.sendDetached()
			time.Sleep(pause.TestLimit)               // the stall itself
			_ = syscall.Kill(reader, syscall.SIGCONT) // it may have been replaced
			rig.Check(t, <-sent)
			if hit := o.firstHit(); hit.Kind == api.HitSnapshot && hit.Trace != traceOf(id) && !strings.Contains(hit.Warning, "trace id is unknown") {
				t.Errorf("the hit is %+v", hit)
			}
		})
	}
}

func TestAStopHasItsTraceAfterAnEarlierOneLackedIt(t *testing.T) {
	t.Parallel()
	o := startOwners(t, rig.Program(rig.Lull(), source+"/owners"))
	o.Admin.Do("break", "front", "main.leaf")
	reader := rig.Ask[api.Status](o.Admin, "status").Readers[0].PID
	rig.Halt(t, reader)
	_, sent := o.sendDetached()
	o.Admin.Wait()
	_ = syscall.Kill(reader, syscall.SIGCONT) // it may have been replaced
	o.Admin.Do("stack")
	o.Admin.Do("continue")
	rig.Check(t, <-sent)

	id, sent := o.sendDetached()
	if hit := o.Admin.Wait(); hit.Trace != traceOf(id) {
		t.Errorf("the hit has the trace %q, and the warning %q", hit.Trace, hit.Warning)
	}
	o.Admin.Do("continue")
	rig.Check(t, <-sent)
}

func TestAStopHasItsTraceThoughItsAgentRestarts(t *testing.T) {
	t.Parallel()
	o := startOwnersIn(t, rig.Start(t, fleettest.Config{Hosts: 3, Proxies: true}), rig.Program(rig.Lull(), source+"/owners"))
	o.Admin.Do("break", "front", "main.leaf")
	rig.Must(o.Until(t.Context(), func(s api.Status) bool { return s.Clock.Engaged }))
	agent := rig.Must(o.Hosts[1].AgentPID(t.Context()))
	rig.Halt(t, agent)
	id, sent := o.sendDetached()
	time.Sleep(30 * time.Millisecond)        // the stall itself
	o.Network.CutCalls("h2")                 // so that the next agent meets the hit before it has joined
	_ = syscall.Kill(agent, syscall.SIGKILL) // its watchdog may have been first
	time.Sleep(400 * time.Millisecond)
	o.Network.Heal()
	if hit := o.firstHit(); hit.Kind == api.HitStop {
		if hit.Trace != traceOf(id) {
			t.Errorf("the hit is %+v", hit)
		}
		o.Admin.Do("continue")
	}
	rig.Check(t, <-sent)
}

func TestAHostThatCannotCallDoesNotHoldTheFleetForATrace(t *testing.T) {
	t.Parallel()
	o := startOwnersIn(t, rig.Start(t, fleettest.Config{Hosts: 3, Proxies: true}), rig.Program(rig.Lull(), source+"/owners"))
	o.Admin.Do("break", "front", "main.leaf")
	rig.Must(o.Until(t.Context(), func(s api.Status) bool { return s.Clock.Engaged }))
	o.Network.CutCalls("h2")
	began := time.Now()
	_, sent := o.sendDetached()
	rig.Check(t, <-sent)
	if took := time.Since(began); took >= hostapi.TestLimit+pause.AnswerLimit {
		t.Errorf("the request was held for %v, where %v are promised", took, pause.AnswerLimit)
	}
}
