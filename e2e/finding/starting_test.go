//go:build linux

package finding

import (
	"slices"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestAnAgentThatIsEndingLetsNoMemberStartUnarmed(t *testing.T) {
	f := start(t)
	program := rig.Program("go", "e2e/cost/testdata/nothing")
	f.Admin.Do("break", "*", "main.main", "--log", "began")
	reader := rig.Must(f.Until(t.Context(), func(s api.Status) bool { return len(s.Readers) > 0 })).Readers[0].PID
	rig.Halt(t, reader) // so the new build's plan is not made
	job := rig.Must(f.Hosts[0].Launch("job", "job", program))
	rig.Must(f.Until(t.Context(), func(s api.Status) bool {
		return slices.ContainsFunc(s.Processes, func(p api.Process) bool { return p.Name == "job" })
	}))

	rig.Check(t, f.Hosts[0].Signal(syscall.SIGTERM))
	f.Hosts[0].Wait()
	_ = syscall.Kill(reader, syscall.SIGCONT) // it may have been replaced
	rig.Check(t, f.Hosts[0].Restart())
	job.Wait()
	rig.Until(t, "its pass is listed", func() bool { return len(rig.Ask[api.HitList](f.Admin, "hits").Hits) == 1 })
}
