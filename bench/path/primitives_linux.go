package main

import (
	"cmp"
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"lull.example/lull/internal/fleettest"
)

// primitives are median costs on this machine, in ms.
type primitives struct {
	trip             float64 // to another process and back, on loopback
	handshake        float64 // of TLS 1.3
	exec             float64 // of an empty Go program
	stopOne, thawOne float64 // one idle process with as many threads as a service has, by signals
	stopAll, thawAll float64 // as many of those as the fleet has
	sync             float64 // a page written to the fleet's disk
	sendBinary       float64 // a service's, from another process
	inflate          float64 // that binary's largest DWARF section
}

func (p primitives) String() string {
	return fmt.Sprintf("primitives: trip %.2f, handshake %.1f, exec %.1f, stop and thaw one %.2f, all %.1f, sync %.2f, send binary %.0f, inflate %.0f",
		p.trip, p.handshake, p.exec, p.stopOne+p.thawOne, p.stopAll+p.thawAll, p.sync, p.sendBinary, p.inflate)
}

// A timer keeps the first error of what it times.
type timer struct{ err error }

// medians runs some actions in turn, and returns the time of each. The cores go idle before each, as they do before a person's command.
func (t *timer) medians(repeats int, actions ...func() error) []float64 {
	const idleTime = 3 * time.Millisecond
	times := make([][]float64, len(actions))
	for i := 0; i < repeats*len(actions) && t.err == nil; i++ {
		time.Sleep(idleTime)
		began, turn := time.Now(), i%len(actions)
		t.err = actions[turn]()
		times[turn] = append(times[turn], milliseconds(time.Since(began)))
	}
	medians := make([]float64, len(actions))
	for i := range times {
		medians[i] = fleettest.SpreadOf(times[i]).Median
	}
	return medians
}

func (t *timer) median(repeats int, action func() error) float64 {
	return t.medians(repeats, action)[0]
}

func measurePrimitives(ctx context.Context, fernhill fleettest.Fernhill, processes int) (p primitives, err error) {
	folder, err := os.MkdirTemp("", "lull-bench")
	if err != nil {
		return p, err
	}
	defer os.RemoveAll(folder)
	err = fleettest.Build(ctx, "go", "bench/path/testdata", "-o", folder+"/", "./empty", "./peer")
	if err != nil {
		return p, err
	}
	peers, err := startPeers(ctx, filepath.Join(folder, "peer"), processes)
	defer peers.end()
	if err != nil {
		return p, err
	}
	var t timer
	p.exec = t.median(30, func() error { return exec.CommandContext(ctx, filepath.Join(folder, "empty")).Run() })
	one, all := t.medians(30, peers[:1].stop, peers[:1].thaw), t.medians(10, peers.stop, peers.thaw)
	p.stopOne, p.thawOne, p.stopAll, p.thawAll = one[0], one[1], all[0], all[1]
	p.sync = t.median(20, func() error { return syncPage(filepath.Join(fernhill.Dir, "page")) })
	p.handshake = t.median(30, func() error { return peers[0].with(ctx, func(net.Conn) error { return nil }) })
	binary := filepath.Join(fernhill.Bin, "service")
	p.inflate = t.median(3, func() error { return inflate(binary) })
	info, err := os.Stat(binary)
	if err != nil {
		return p, err
	}
	err = peers[0].with(ctx, func(conn net.Conn) error {
		p.trip = t.median(100, func() error { return fetch(conn, 1) })
		p.sendBinary = t.median(3, func() error { return fetch(conn, info.Size()) })
		return nil
	})
	return p, cmp.Or(err, t.err)
}

func fetch(conn net.Conn, size int64) error {
	_, err := fmt.Fprintln(conn, size)
	if err == nil {
		_, err = io.CopyN(io.Discard, conn, size)
	}
	return err
}

func syncPage(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, os.Getpagesize()))
	return errors.Join(err, file.Close())
}

func inflate(binary string) error {
	file, err := elf.Open(binary)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, file.Section(".debug_info").Open())
	return err
}
