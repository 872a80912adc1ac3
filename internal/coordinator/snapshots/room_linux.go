package snapshots

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/statefile"
)

// checkRoom leaves some of the disk for the hits and the audit log.
func checkRoom(dir string, size int64) error {
	if err := statefile.CheckRoom(dir, size, "snapshots"); err != nil {
		return fmt.Errorf("the coordinator's %w", err)
	}
	return nil
}

// freeBytes is zero if the disk cannot be measured. The folder need not have been made yet.
func freeBytes(dir string) int64 {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil && unix.Statfs(filepath.Dir(dir), &disk) != nil {
		return 0
	}
	return int64(disk.Bavail) * disk.Bsize
}

func punchHole(file *os.File, offset, size int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
}

// allocated is a file's size without its holes.
func allocated(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }
