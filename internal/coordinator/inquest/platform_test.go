//go:build unix

package inquest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
)

func TestOnlyExitZeroSaysThatABootHasEnded(t *testing.T) {
	script := filepath.Join(t.TempDir(), "check")
	must.Succeed(t, os.WriteFile(script, []byte(`[ "$1/$2/$3/$4" = "zone/a;b//old" ] || { echo first; echo "$4 runs"; exit 3; }`), 0o600))
	check := must.Get(Program("sh " + script + " zone"))
	must.Succeed(t, check(t.Context(), hostapi.Member{Name: "a;b", Boot: hostapi.Boot{ID: "old"}}))
	if err := check(t.Context(), hostapi.Member{Name: "a;b", Boot: hostapi.Boot{ID: "new"}}); err == nil || !strings.HasSuffix(err.Error(), `"new runs"`) {
		t.Errorf("a boot that runs gives %v", err)
	}
	for _, command := range []string{" ", script + "-missing"} {
		if _, err := Program(command); err == nil {
			t.Errorf("%q was accepted", command)
		}
	}
}
