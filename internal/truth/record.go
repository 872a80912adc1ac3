package truth

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"lull.example/lull/internal/truth/recorder"
)

//go:embed recorder/recorder.go
var recorderSource string

// A Record is what a program's twin noted as it ran.
type Record struct {
	Sites []Site
	// Steps are in the order in which they ran, from the statement after the one that waits for input.
	Steps []recorder.Step
	// Output is the last line that the program printed.
	Output string
	// Unsteady says that Steady has seen another run take other steps.
	Unsteady bool

	dir string
}

// SteadyEnvironment makes a sync.Pool give back the same objects in each run.
var SteadyEnvironment = []string{"GOMAXPROCS=1", "GOGC=off"}

// detailedSteps is how many of each site's steps have their values recorded.
const detailedSteps = 2

// Record builds the program's twin in an empty folder, with the go command, and runs it.
func (p Program) Record(dir string) (*Record, error) {
	twin, sites, err := p.twin()
	if err != nil {
		return nil, err
	}
	twin.Files["recorder/recorder.go"] = recorderSource
	if err := twin.Write(dir); err != nil {
		return nil, err
	}
	// Optimising the twin would only take longer.
	build := exec.Command("go", "build", "-C", dir, "-buildvcs=false", "-gcflags="+Module+"/...=-N -l -dwarf=false", "-ldflags=-s -w", "-o", "twin")
	if out, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build the twin: %w\n%s", err, out)
	}
	r := &Record{Sites: sites, dir: dir}
	return r.run(recorder.Options{Detail: detailedSteps})
}

// Steady leaves out the values that differ from run to run, as those that follow a map's order do. If the
// steps themselves differ, it leaves out the frames of each site that runs after that.
func (r *Record) Steady() (*Record, error) {
	const runs = 8
	for range runs {
		again, err := r.run(recorder.Options{Detail: detailedSteps})
		if err != nil {
			return nil, err
		}
		r.keepCommon(again)
	}
	return r, nil
}

func (r *Record) keepCommon(other *Record) {
	parted, unsteady := false, map[int]bool{}
	for i, step := range r.Steps {
		if parted = parted || i >= len(other.Steps) || other.Steps[i].Site != step.Site; parted {
			unsteady[step.Site], r.Unsteady = true, true
			continue
		}
		for j, frame := range step.Frames {
			step.Frames[j].Values = slices.DeleteFunc(frame.Values, func(v recorder.Value) bool { return !slices.Contains(other.Steps[i].Frames[j].Values, v) })
		}
	}
	for i, step := range r.Steps {
		if unsteady[step.Site] {
			r.Steps[i].Frames = nil
		}
	}
}

// With records a run in which one more assignment is made. Its steps have no frames.
func (r *Record) With(set recorder.Setting) (*Record, error) {
	return r.run(recorder.Options{Set: &set})
}

func (r *Record) run(options recorder.Options) (*Record, error) {
	options.Output = filepath.Join(r.dir, "steps.json")
	encoded, err := json.Marshal(options)
	if err != nil {
		return nil, err
	}
	var complaints strings.Builder
	twin := exec.Command(filepath.Join(r.dir, "twin"))
	twin.Env, twin.Stderr = append(slices.Concat(os.Environ(), SteadyEnvironment), recorder.OptionsVariable+"="+string(encoded)), &complaints
	out, err := twin.Output()
	if err != nil {
		return nil, fmt.Errorf("run the twin: %w\n%s", err, &complaints)
	}
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	result := &Record{Sites: r.Sites, Output: lines[len(lines)-1], dir: r.dir}
	data, err := os.ReadFile(options.Output)
	for in := json.NewDecoder(bytes.NewReader(data)); err == nil && in.More(); {
		var step recorder.Step
		err = in.Decode(&step)
		result.Steps = append(result.Steps, step)
	}
	return result, err
}
