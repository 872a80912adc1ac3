package tally

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
)

const (
	witnessNap    = time.Millisecond
	witnessReport = 100 * time.Millisecond
	// StopAtLeast is how much time must be erased, or missed, between two readings to count as a stop.
	StopAtLeast = 50 * time.Millisecond
)

// A witness watches its host's clock, and sends its readings to the other witnesses.
type witness struct {
	*service
	conn        *net.UDPConn
	others      []*net.UDPAddr
	behind      atomic.Int64
	retransmits atomic.Int64
}

type reading struct {
	real   record.Time
	clock  time.Time
	queued time.Duration // the thread's total wait for a core
}

func runWitness(s *service) (err error) {
	w := &witness{service: s}
	for _, host := range s.layout.Hosts {
		address, err := net.ResolveUDPAddr("udp", layout.Address(host, layout.WitnessPort))
		if err != nil {
			return err
		}
		if host != s.Host {
			w.others = append(w.others, address)
		} else if w.conn, err = net.ListenUDP("udp", address); err != nil {
			return err
		}
	}
	// Hosts on loopback addresses share one machine, which the first of them counts.
	if s.Host == s.layout.Hosts[0] || !w.conn.LocalAddr().(*net.UDPAddr).IP.IsLoopback() {
		if err := countRetransmits(&w.retransmits); err != nil {
			return err
		}
	}
	go w.listen()
	go w.stroll()
	return w.watch()
}

// listen needs no agreement on real time: a message that arrives before it was sent proves skew.
func (w *witness) listen() {
	var message [8]byte
	for {
		if n, err := w.conn.Read(message[:]); err != nil || n != len(message) {
			continue
		}
		behind := int64(binary.BigEndian.Uint64(message[:])) - time.Now().UnixNano()
		if behind > w.behind.Load() {
			w.behind.Store(behind)
		}
	}
}

// watch keeps its own thread and sleeps in the kernel, so that only the kernel's scheduler can
// delay it, and the kernel says by how much.
func (w *witness) watch() error {
	runtime.GOMAXPROCS(4)
	runtime.LockOSThread()
	schedstat, err := openSchedstat()
	if err != nil {
		return err
	}
	last := read(schedstat)
	seen := record.Clock{Since: last.real}
	report := func(r reading) {
		seen.Now, seen.Behind = r.clock.UnixNano(), time.Duration(w.behind.Swap(0))
		seen.Retransmits = w.retransmits.Swap(0)
		w.record.Write(record.Event{At: r.real, Clock: &seen})
		seen = record.Clock{Since: r.real}
	}
	for turn := 0; ; turn++ {
		queuedBefore := last.queued
		record.Nap(witnessNap)
		now := read(schedstat)
		queued := max(queuedTime(schedstat), now.queued) - queuedBefore
		moved := now.clock.Sub(last.clock)
		if now.real.Sub(last.real)-min(queued, moved) > StopAtLeast {
			report(last)
			seen.Stopped = true
		}
		seen.Gap, seen.Moved = max(seen.Gap, moved-witnessNap-queued), max(seen.Moved, moved)
		seen.Back = max(seen.Back, -moved, time.Duration(last.clock.UnixNano()-now.clock.UnixNano()))
		if seen.Stopped || now.real.Sub(seen.Since) > witnessReport {
			report(now)
		}
		if turn%2 == 0 {
			message := binary.BigEndian.AppendUint64(nil, uint64(now.clock.UnixNano()))
			_, _ = w.conn.WriteToUDP(message, w.others[turn/2%len(w.others)]) // others may be down
		}
		last = now
	}
}

func openSchedstat() (int, error) {
	schedstat, err := unix.Open("/proc/thread-self/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("read the scheduler's statistics: %w", err)
	}
	return schedstat, nil
}

// read reads the clock again if a stop came between it and real time.
func read(schedstat int) reading {
	r := reading{queued: queuedTime(schedstat)}
	for {
		before := record.Now()
		r.clock = time.Now()
		if r.real = record.Now(); r.real.Sub(before) < witnessNap {
			return r
		}
	}
}

func queuedTime(schedstat int) time.Duration {
	var text [128]byte
	n, _ := unix.Pread(schedstat, text[:], 0)
	fields := bytes.Fields(text[:max(n, 0)])
	if len(fields) < 2 {
		return 0
	}
	nanoseconds, _ := strconv.ParseInt(string(fields[1]), 10, 64)
	return time.Duration(nanoseconds)
}
