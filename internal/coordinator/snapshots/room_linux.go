package snapshots

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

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

func setTime(file *os.File, to time.Time) error {
	at := unix.NsecToTimeval(to.UnixNano())
	return unix.Futimes(int(file.Fd()), []unix.Timeval{at, at})
}

func punchHole(file *os.File, offset, size int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
}

// allocated is a file's size without its holes.
func allocated(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }
