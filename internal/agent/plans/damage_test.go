package plans

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
)

func TestADamagedPlanIsMadeAgain(t *testing.T) {
	dir, goal := t.TempDir(), hostapi.Goal{Location: "main.serve"}
	get := func() *hostapi.Plan {
		produce := func([]hostapi.Goal) ([]hostapi.Plan, error) { return []hostapi.Plan{{Function: "right"}}, nil }
		return must.Get(Open(dir).Get("a", []hostapi.Goal{goal}, produce))[goal]
	}
	get()
	path := filepath.Join(dir, "a"+suffix)
	must.Succeed(t, os.WriteFile(path, bytes.Replace(must.Get(os.ReadFile(path)), []byte("right"), []byte("sight"), 1), 0o600))
	if plan := get(); plan.Function != "right" {
		t.Errorf("the plan is %+v", plan)
	}
}
