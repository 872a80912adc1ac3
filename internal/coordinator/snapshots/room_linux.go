package snapshots

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// checkRoom leaves a tenth of a folder's disk free, or 1 GiB of a large one, for the hits and the audit log.
func checkRoom(dir string, size int64) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return err
	}
	if free, spare := int64(disk.Bavail)*disk.Bsize, min(int64(disk.Blocks)*disk.Bsize/10, 1<<30); free-size < spare {
		return fmt.Errorf("the coordinator's disk has %.1f MiB free, and snapshots leave it %.1f", float64(free)/(1<<20), float64(spare)/(1<<20))
	}
	return nil
}

func punchHole(file *os.File, offset, size int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
}

// allocated is a file's size without its holes.
func allocated(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }
