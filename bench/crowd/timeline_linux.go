package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// writeTimeline writes a row for each second of the clock, each part of a snapshot and each step, to be plotted or searched for the slowest.
func (r *result) writeTimeline(name string) error {
	rows := [][]string{{"unix_seconds", "what", "value", "detail"}}
	add := func(at time.Time, what string, value float64, detail ...string) {
		rows = append(rows, []string{fmt.Sprintf("%.3f", float64(at.UnixMilli())/1000), what, fmt.Sprintf("%.4f", value), strings.Join(detail, " ")})
	}
	for i := 1; i < len(r.clock); i++ {
		lost, of := r.clock[i-1 : i+1].loss()
		add(r.clock[i].Time, "clock rate", 1-lost/of)
	}
	for _, a := range r.attempts {
		for _, part := range parts {
			if took := part.of(a); took > 0 {
				add(a.began, part.name, took.Seconds(), a.hit, a.host)
			}
		}
	}
	for _, w := range r.walks {
		for i, s := range w.steps {
			add(s.began, "step", s.took.Seconds(), w.start.hit, fmt.Sprint(i+1), string(s.basis))
		}
	}
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(csv.NewWriter(file).WriteAll(rows), file.Close())
}
