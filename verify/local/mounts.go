package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/fleettest"
)

// mountDisk gives a coordinator's home a file system of its own, which can fill and stall.
func (r *run) mountDisk(name string) error {
	const script = `truncate -s 3G "$0.disk"; mkfs.ext4 -q -m 0 "$0.disk"; mkdir "$0"; mount -o loop,discard "$0.disk" "$0"; chmod 700 "$0"`
	return shell(script, filepath.Join(r.Dir, name))
}

func (s scene) fill(c *fleettest.Daemon) error {
	const script = `mountpoint -q "$0"; fallocate -l 3G "$0/filler" || cat /dev/zero >>"$0/filler" || true`
	return errors.Join(shell(script, c.Home), s.wait(), s.wait(), os.Remove(filepath.Join(c.Home, "filler")))
}

// stall makes every write to a coordinator's disk hang.
func (s scene) stall(c *fleettest.Daemon) error {
	if err := shell(`mountpoint -q "$0"; fsfreeze --freeze "$0"`, c.Home); err != nil {
		return err
	}
	return errors.Join(s.wait(), s.wait(), shell(`fsfreeze --unfreeze "$0"`, c.Home))
}

// cutPower kills coordinators, and has their disks lose all that was not synced.
func (s scene) cutPower(all ...*fleettest.Daemon) (err error) {
	const remount = `for try in $(seq 100); do umount "$0" && break; sleep 0.1; done; mount -o loop,discard "$0.disk" "$0"` // a reader ends a little later
	for _, c := range all {
		err = errors.Join(err, c.Kill())
	}
	for _, c := range all {
		c.Wait()
		err = errors.Join(err, shutDownDisk(c.Home), shell(remount, c.Home))
	}
	err = errors.Join(err, s.wait())
	for _, c := range all {
		err = errors.Join(err, c.Restart())
	}
	return err
}

// shutDownDisk stops the file system that is mounted at a folder, and never the one that holds that folder.
func shutDownDisk(folder string) error {
	const shutDown, withoutFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	if err := shell(`mountpoint -q "$0"; test -f "$0.disk"`, folder); err != nil {
		return err
	}
	root, err := os.Open(folder)
	if err != nil {
		return err
	}
	defer root.Close()
	return unix.IoctlSetPointerInt(int(root.Fd()), shutDown, withoutFlush)
}

// shell runs a script with one argument, as $0. The script ends at its first failure.
func shell(script, argument string) error {
	if output, err := exec.Command("sh", "-ec", script, argument).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, output)
	}
	return nil
}
