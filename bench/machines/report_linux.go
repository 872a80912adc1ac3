package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"lull.example/lull/internal/fleettest"
)

// A phase lies between two times, in nanoseconds since the Unix epoch.
type phase struct{ since, until int64 }

func (p phase) has(time int64) bool { return p.since <= time && time <= p.until }

func report(out io.Writer, phasesFile, dir string) error {
	text, err := os.ReadFile(phasesFile)
	if err != nil {
		return err
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for line := range strings.Lines(string(text)) {
		var p phase
		_, err := fmt.Sscan(line, &p.since, &p.until)
		if err != nil {
			return fmt.Errorf("%s: %w", phasesFile, err)
		}
		fmt.Fprintf(w, "\n%s, %.0f s\n", strings.Join(strings.Fields(line)[2:], " "), float64(p.until-p.since)/1e9)
		err = cmp.Or(p.printUsage(w, dir), p.printCalls(w, dir))
		if err != nil {
			return err
		}
	}
	return w.Flush()
}

// printUsage has a row for each role and measure, with its spread over that role's machines.
func (p phase) printUsage(w io.Writer, dir string) error {
	files, err := filepath.Glob(filepath.Join(dir, "*", "*.usage"))
	if err != nil {
		return err
	}
	rows := map[string]map[string]float64{} // by role and measure, and then by machine
	for _, file := range files {
		role, measures, err := p.usageOf(file)
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		for measure, value := range measures {
			row := role + "\t" + measure
			if rows[row] == nil {
				rows[row] = map[string]float64{}
			}
			rows[row][filepath.Base(filepath.Dir(file))] = value
		}
	}
	fmt.Fprintln(w, "role\tin a second, or at most\tmachines\tmedian\tp90\tmost\ton")
	for _, row := range slices.Sorted(maps.Keys(rows)) {
		byMachine := rows[row]
		s := fleettest.SpreadOf(slices.Collect(maps.Values(byMachine)))
		most := slices.MaxFunc(slices.Sorted(maps.Keys(byMachine)), func(a, b string) int { return cmp.Compare(byMachine[a], byMachine[b]) })
		fmt.Fprintf(w, "%s\t%d\t%.2f\t%.2f\t%.2f\t%s\n", row, s.Count, s.Median, s.P90, s.Max, most)
	}
	return nil
}

// usageOf has no measures for a machine with under two samples in the phase.
func (p phase) usageOf(file string) (role string, measures map[string]float64, _ error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return "", nil, err
	}
	var samples []sample
	for line := range bytes.Lines(wholeLines(text)) {
		var s sample
		err := json.Unmarshal(line, &s)
		if err != nil {
			return "", nil, err
		}
		if p.has(s.Time) {
			samples = append(samples, s)
		}
	}
	if len(samples) < 2 {
		return "", nil, nil
	}
	first, last := samples[0], samples[len(samples)-1]
	measures = map[string]float64{}
	for name, total := range last.Totals {
		measures[name] = (total - first.Totals[name]) / (float64(last.Time-first.Time) / 1e9)
	}
	for _, s := range samples {
		for name, level := range s.Levels {
			measures[name] = max(measures[name], level)
		}
	}
	return first.Role, measures, nil
}

// wholeLines leaves out a last line that was still being written.
func wholeLines(text []byte) []byte { return text[:bytes.LastIndexByte(text, '\n')+1] }

// printCalls has a row for each kind of daemon and call. A call that waits for an event counts that wait.
func (p phase) printCalls(w io.Writer, dir string) error {
	files, err := filepath.Glob(filepath.Join(dir, "*", "*.calls"))
	if err != nil {
		return err
	}
	milliseconds, replied := map[string][]float64{}, map[string]float64{}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		daemon, _, _ := strings.Cut(filepath.Base(file), "-")
		for line := range strings.Lines(string(wholeLines(text))) {
			var began, took, size int64
			var name string
			_, err := fmt.Sscan(line, &began, &took, &size, &name)
			if err != nil {
				return fmt.Errorf("%s: %w", file, err)
			}
			if row := daemon + "\t" + name; p.has(began) {
				milliseconds[row] = append(milliseconds[row], float64(took)/1e6)
				replied[row] += float64(size)
			}
		}
	}
	fmt.Fprintln(w, "\ndaemon\tcall\tcount\tmedian, ms\tp90\tp99\tmost\tMB of replies")
	for _, row := range slices.Sorted(maps.Keys(milliseconds)) {
		s := fleettest.SpreadOf(milliseconds[row])
		fmt.Fprintf(w, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n", row, s.Count, s.Median, s.P90, s.P99, s.Max, replied[row]/1e6)
	}
	return nil
}
