package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const flushPeriod = 250 * time.Millisecond

// A Recorder writes one process's record. It is safe for concurrent use, and
// only Flush waits for the disk.
type Recorder struct {
	calls, requests, depth atomic.Int64

	mu        sync.Mutex
	pending   []Entry
	incidents map[Kind]*Incident // those in pending
	tracer    tracer

	fileMu sync.Mutex
	file   *os.File
}

// Open starts a new record in dir, and samples the clock once each period for
// the rest of the process's life.
func Open(dir, name, group, host string, period time.Duration) (*Recorder, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	machine, err := Machine()
	if err != nil {
		return nil, err
	}
	now := RealTime()
	start := &Start{
		Name: name, Group: group, Host: host, PID: os.Getpid(),
		Machine: machine, Epoch: kernelUnixTime() - now, Period: int64(period),
	}
	file, err := os.Create(filepath.Join(dir, fmt.Sprintf("%s.%d%s", name, start.Epoch+now, Extension)))
	if err != nil {
		return nil, err
	}
	ticks, err := newRealTicker(period)
	if err != nil {
		return nil, err
	}
	r := &Recorder{
		file:      file,
		pending:   []Entry{{Real: now, Start: start}},
		incidents: map[Kind]*Incident{},
		tracer:    tracer{period: int64(period)},
	}
	r.Flush()
	go r.probe(ticks)
	go func() {
		for range time.Tick(flushPeriod) {
			r.Flush()
		}
	}()
	return r, nil
}

// Add records an entry at the present time.
func (r *Recorder) Add(e Entry) {
	e.Real = RealTime()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pending = append(r.pending, e)
}

// Incident records something that should not have happened.
func (r *Recorder) Incident(kind Kind, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.incidents[kind] == nil {
		r.incidents[kind] = &Incident{Kind: kind, Detail: fmt.Sprintf(format, args...)}
		r.pending = append(r.pending, Entry{Real: RealTime(), Incident: r.incidents[kind]})
	}
	r.incidents[kind].Count++
}

// Served counts a call that this process served.
func (r *Recorder) Served() { r.calls.Add(1) }

// Calls returns how many calls this process has served.
func (r *Recorder) Calls() int64 { return r.calls.Load() }

// Answered counts a front-door request that went depth services deep.
func (r *Recorder) Answered(depth int) {
	r.requests.Add(1)
	r.depth.Add(int64(depth))
}

// Flush writes out everything so far. A process that cannot keep its record
// exits, since a record with holes would pass for a clean one.
func (r *Recorder) Flush() {
	r.fileMu.Lock()
	defer r.fileMu.Unlock()

	r.mu.Lock()
	entries, trace := r.pending, r.tracer.take()
	r.pending = nil
	clear(r.incidents)
	r.mu.Unlock()

	counts := &Counts{Calls: r.calls.Load(), Requests: r.requests.Load(), Depth: r.depth.Load()}
	now := RealTime()
	entries = append(entries, Entry{Real: now, Counts: counts})
	if len(trace) > 0 {
		entries = append(entries, Entry{Real: now, Trace: trace})
	}
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, e := range entries {
		if err := encoder.Encode(e); err != nil {
			log.Fatalf("encode the record: %v", err)
		}
	}
	if _, err := r.file.Write(lines.Bytes()); err != nil {
		log.Fatalf("write the record: %v", err)
	}
}
