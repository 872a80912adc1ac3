package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A Process is the record of one process.
type Process struct {
	Start
	Began   int64   // the real time of the first entry
	Entries []Entry // without the start and the trace
	Trace   []Knot
}

// ReadAll reads every record under dir, at any depth. The processes may still be
// running, or may have been killed in the middle of a line.
func ReadAll(dir string) ([]*Process, error) {
	var paths []string
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == Extension {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	processes := make([]*Process, len(paths))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		readers.Go(func() (err error) {
			processes[i], err = read(path)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	processes = slices.DeleteFunc(processes, func(p *Process) bool { return p == nil })
	if holdsTwoRuns(processes) {
		return nil, fmt.Errorf("%s holds more than one run: stop the fleet, empty its data and record folders, and start it again", dir)
	}
	return processes, nil
}

// holdsTwoRuns reports whether a process began again after every record had ended.
func holdsTwoRuns(processes []*Process) bool {
	began := func(p *Process) int64 { return p.Epoch + p.Began }
	seen, ended := map[string]bool{}, int64(0)
	for _, p := range slices.SortedFunc(slices.Values(processes), func(a, b *Process) int { return cmp.Compare(began(a), began(b)) }) {
		if seen[p.Name] && began(p) > ended+int64(2*flushPeriod) {
			return true
		}
		seen[p.Name], ended = true, max(ended, began(p))
		if n := len(p.Entries); n > 0 {
			ended = max(ended, p.Epoch+p.Entries[n-1].Real)
		}
	}
	return false
}

// read returns nil for a record that has no whole line yet.
func read(path string) (*Process, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var p *Process
	number := 0
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		number++
		var e Entry
		if err := json.Unmarshal(line, &e); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, number, err)
		}
		switch {
		case p == nil && e.Start == nil:
			return nil, fmt.Errorf("%s is not a Fernhill record: move it out of the folder", path)
		case p == nil:
			p = &Process{Start: *e.Start, Began: e.Real}
		case e.Trace != nil:
			p.Trace = append(p.Trace, e.Trace...)
		default:
			p.Entries = append(p.Entries, e)
		}
	}
	return p, nil
}

// Reached returns the real time at which the process entered a phase.
func (p *Process) Reached(phase Phase) (real int64, ok bool) {
	for _, e := range p.Entries {
		if e.Phase == phase {
			return e.Real, true
		}
	}
	return 0, false
}
