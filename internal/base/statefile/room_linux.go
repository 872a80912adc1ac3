package statefile

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// CheckRoom fails unless some more bytes would leave a tenth of a folder's disk free, or 1 GiB of a large one.
// Its error follows the name of the disk's owner.
func CheckRoom(dir string, size int64, user string) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return fmt.Errorf("disk cannot be measured: %w", err)
	}
	if free, spare := int64(disk.Bavail)*disk.Bsize, min(int64(disk.Blocks)*disk.Bsize/10, 1<<30); free-size < spare {
		return fmt.Errorf("disk has %.1f MiB free, and %s leave it %.1f", float64(free)/(1<<20), user, float64(spare)/(1<<20))
	}
	return nil
}
