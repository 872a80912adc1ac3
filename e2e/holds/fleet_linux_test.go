package holds

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestMain(m *testing.M) { rig.Main(m) }

var here = func() string {
	before, _, _ := strings.Cut(string(rig.Must(os.ReadFile("testdata/metronome/main.go"))), "// HERE")
	return "main.go:" + strconv.Itoa(1+strings.Count(before, "\n"))
}()

// A band is a player on the second host, and a bystander on the first that passes no breakpoint.
type band struct {
	rig.Fleet
	player, bystander metronome
}

type metronome struct {
	testing.TB
	log string
}

func startBand(t *testing.T) band {
	t.Parallel()
	b := band{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	program := rig.Program(rig.Lull(), "e2e/holds/testdata/metronome", "--debug-main")
	start := func(host int, group string) metronome {
		m := metronome{t, filepath.Join(b.Dir, group+".beats")}
		h := b.Hosts[host]
		h.Adopt(rig.Must(fleettest.Background(h.Command(t.Context(), "run", "--group", group, "--", program, filepath.Join(b.Dir, group)), m.log)))
		m.awaitBeats(0, 1)
		return m
	}
	b.bystander, b.player = start(0, "bystander"), start(1, "player")
	return b
}

// play has the player pass its marked line from now on.
func (b band) play() { rig.Check(b.T, os.WriteFile(filepath.Join(b.Dir, "player"), nil, 0o600)) }

func (b band) status() api.Status { return rig.Ask[api.Status](b.Admin, "status") }

// awaitJob waits for a job of some kind to be at a stage.
func (b band) awaitJob(kind api.JobKind, stage api.JobStage) (job api.Job) {
	b.T.Helper()
	rig.Until(b.T, "status shows the job", func() bool {
		jobs := b.status().Jobs
		i := slices.IndexFunc(jobs, func(j api.Job) bool { return j.Kind == kind && j.Stage == stage })
		if i >= 0 {
			job = jobs[i]
		}
		return i >= 0
	})
	return job
}

// stall stops a process until resume is called, or the test ends.
func (b band) stall(pid int) (resume func()) {
	rig.Halt(b.T, pid)
	resume = func() { _ = syscall.Kill(pid, syscall.SIGCONT) } // a hung reader may have been replaced
	b.T.Cleanup(resume)
	return resume
}

func (m metronome) beats() (beats []time.Duration) {
	for line := range strings.Lines(string(rig.Must(os.ReadFile(m.log)))) {
		if beat, err := time.ParseDuration(strings.TrimSpace(line)); err == nil {
			beats = append(beats, beat)
		}
	}
	return beats
}

// awaitBeats returns the first few after some number of them.
func (m metronome) awaitBeats(after, count int) (beats []time.Duration) {
	m.Helper()
	rig.Until(m.TB, "the service runs", func() bool {
		beats = m.beats()
		return len(beats) >= after+count
	})
	return beats[after : after+count]
}

func awaitHit(u rig.User, wanted func(api.Hit) bool) (hit api.Hit) {
	u.T.Helper()
	rig.Until(u.T, "the hit is listed", func() bool {
		hits := rig.Ask[api.HitList](u, "hits").Hits
		i := slices.IndexFunc(hits, wanted)
		if i >= 0 {
			hit = hits[i]
		}
		return i >= 0
	})
	return hit
}
