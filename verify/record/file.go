package record

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A Writer appends events, each in one write, so a killed process loses none.
// It is safe for concurrent use.
type Writer struct{ file *os.File }

// Create starts a process's file in a folder.
func Create(dir string, who Start) (*Writer, error) {
	who.Clock = time.Now().UnixNano()
	began := Now()
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s-%d.jsonl", who.Process, began)
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_EXCL|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	w := &Writer{file}
	w.Write(Event{At: began, Start: &who})
	return w, nil
}

// Write appends an event, by default with the present time. A run with a hole in its record
// proves nothing, so a failure ends the process.
func (w *Writer) Write(e Event) {
	if e.At == 0 {
		e.At = Now()
	}
	if err := json.NewEncoder(w.file).Encode(e); err != nil {
		log.Fatalf("write the record: %v", err)
	}
}

// Close closes the file.
func (w *Writer) Close() error { return w.file.Close() }

// Read returns the events of all files in a folder, in order of time.
func Read(dir string) ([]Event, error) { return ReadGroup(dir, "") }

// ReadGroup is Read for the members of one group.
func ReadGroup(dir, group string) ([]Event, error) {
	paths, err := filepath.Glob(filepath.Join(dir, group+"*.jsonl"))
	if err != nil {
		return nil, err
	}
	var events []Event
	for _, path := range paths {
		if events, err = readFile(events, path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return events, nil
}

func readFile(events []Event, path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var who Start
	for decoder := json.NewDecoder(bufio.NewReader(file)); ; {
		var e Event
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return events, nil // a copy of a growing file may end in mid-line
		} else if err != nil {
			return nil, err
		}
		if e.Start != nil {
			who = *e.Start
		}
		e.Process, e.Host, e.Group = who.Process, who.Host, who.Group
		events = append(events, e)
	}
}
