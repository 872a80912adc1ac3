package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"

	"lull.example/lull/internal/base/knownbug"
)

// modulePath is left out of packages' names, which makes them folders of the repository.
const modulePath = "lull.example/lull/"

// A run is what the events of `go test -json` say.
type run struct {
	skips   []skip
	idle    []string            // the folders in which -run matched no test
	folders map[string][]string // by test, those that have a test of that name
}

// logLine matches the first line of a test's message, and captures the text after its file and line.
var logLine = regexp.MustCompile(`^\s+\S+\.go:\d+: (.*)`)

func readRun(files []string) (run, error) {
	r := run{folders: map[string][]string{}}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return r, err
		}
		r.add(string(text))
	}
	return r, nil
}

func (r *run) add(events string) {
	lastMessage := map[[2]string]string{} // by folder and test
	for line := range strings.Lines(events) {
		var event struct{ Action, Package, Test, Output string }
		err := json.Unmarshal([]byte(line), &event)
		folder := strings.TrimPrefix(event.Package, modulePath)
		if event.Test == "" && strings.HasSuffix(event.Output, "[no tests to run]\n") {
			r.idle = append(r.idle, folder)
		}
		if err != nil || event.Test == "" { // build errors are not JSON, and `go test` has failed for them already
			continue
		}
		key := [2]string{folder, event.Test}
		switch event.Action {
		case "run":
			r.folders[event.Test] = append(r.folders[event.Test], folder)
		case "output":
			match := logLine.FindStringSubmatch(event.Output)
			if match != nil {
				lastMessage[key] = strings.TrimSpace(match[1])
			}
		case "skip":
			r.skips = append(r.skips, skip{folder, event.Test, lastMessage[key]})
		}
	}
}

// repeat runs a test again, which adds its outcome to the report of known bugs.
func (r *run) repeat(test, report string) error {
	test, _, _ = strings.Cut(test, "/")
	for _, folder := range r.folders[test] {
		cmd := exec.Command("go", "test", "-C", folder, "-count", "1", "-run", "^"+test+"$")
		cmd.Env = append(os.Environ(), knownbug.ReportVariable+"="+report)
		output, err := cmd.CombinedOutput()
		if err != nil {
			return fmt.Errorf("repeating %s in %s: %w\n%s", test, folder, err, output)
		}
	}
	return nil
}
