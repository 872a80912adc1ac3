package probe

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/statefile"
)

// A file tells the next agent of a service's probes. The service's own memory goes with an exec, and may not be readable.

func probesFile(dir string, service proc.ID) string {
	return filepath.Join(dir, fmt.Sprintf("probes-%d-%d", service.Pid, service.Start))
}

// Remembered returns the probes of each `lull run` that a process has been through.
func Remembered(dir string, service proc.ID) (runs [][]string) {
	text, _ := os.ReadFile(probesFile(dir, service)) // most have none
	_ = json.Unmarshal(text, &runs)
	return runs
}

func remember(r Request) error {
	runs := Remembered(r.Dir, r.Service)
	if slices.ContainsFunc(runs, func(probes []string) bool { return slices.Equal(probes, r.Probes) }) {
		return nil
	}
	text, err := json.Marshal(append(runs, r.Probes))
	if err != nil {
		return err
	}
	return statefile.Write(probesFile(r.Dir, r.Service), text)
}
