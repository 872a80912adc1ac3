package probe

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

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

// withoutEarlierPorts leaves out the probes whose ports an earlier `lull run` of the same process has opened.
func (r Request) withoutEarlierPorts() []string {
	probes := slices.Clone(r.Probes)
	for _, run := range Remembered(r.Dir, r.Service) {
		if slices.Equal(run, probes) { // it is this one
			break
		}
		for _, earlier := range run {
			port, _, _ := strings.Cut(earlier, "=")
			probes = slices.DeleteFunc(probes, func(probe string) bool { return strings.HasPrefix(probe, port+"=") })
		}
	}
	return probes
}
