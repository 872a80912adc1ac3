package local

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/drive"
	"lull.example/lull/verify/layout"
)

// readers waits until there is one.
func (s scene) readers() ([]api.Reader, error) {
	status, err := s.fleet.Until(s.ctx, func(status api.Status) bool { return len(status.Readers) > 0 })
	return status.Readers, err
}

// killReaders kills every reader, and those that take their place.
func (s scene) killReaders() error {
	for range 4 {
		readers, err := s.readers()
		for _, reader := range readers {
			_ = syscall.Kill(reader.PID, syscall.SIGKILL) // it may be the one that was killed last
		}
		if err := errors.Join(err, fleettest.Sleep(s.ctx, time.Second)); err != nil {
			return err
		}
	}
	return nil
}

func (s scene) stopReaders() error {
	readers, err := s.readers()
	for _, reader := range readers {
		err = errors.Join(err, syscall.Kill(reader.PID, syscall.SIGSTOP))
		defer syscall.Kill(reader.PID, syscall.SIGCONT) //nolint:errcheck // lull may have replaced it
	}
	return errors.Join(err, fleettest.Sleep(s.ctx, 6*time.Second))
}

// otherTally is a build with other addresses, which runs only in startUnseenBuild.
func (r *run) otherTally() string { return filepath.Join(r.Dir, "other-tally") }

// startUnseenBuild runs a member from start to end while neither the coordinator nor a reader is there.
func (s scene) startUnseenBuild() error {
	readers, err := s.readers()
	if err != nil {
		return err
	}
	s.fleet.Coordinator.Crash()
	for _, reader := range readers {
		_ = syscall.Kill(reader.PID, syscall.SIGKILL) // it may have ended with the coordinator
	}
	member := layout.Member(layout.Late, s.layout.Hosts[s.victim], 1_000_000+s.random.IntN(1_000_000))
	if _, err = s.host().Run(s.ctx, drive.RunArgs(s.layout, s.otherTally(), member)...); err != nil {
		err = fmt.Errorf("the new member: %w", err)
	}
	return errors.Join(err, s.fleet.Coordinator.Restart())
}
