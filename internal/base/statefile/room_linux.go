package statefile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ReserveVariable, in the environment, is the percentage of a disk that lull leaves free.
const ReserveVariable = "LULL_DISK_RESERVE"

// By default kubelet evicts pods when under 15% of its disk is free.
const kubeletFolder, kubeletReserve = "/var/lib/kubelet", 20

// CheckRoom fails unless some more bytes would leave a folder's disk its reserve. Its error follows the name of the disk's owner.
func CheckRoom(dir string, size int64, user string) error {
	free, reserve, err := measure(dir)
	if err != nil {
		return fmt.Errorf("disk cannot be measured: %w", err)
	}
	if free-size < reserve {
		return fmt.Errorf("disk has %.1f MiB free, and %s leave it %.1f", float64(free)/(1<<20), user, float64(reserve)/(1<<20))
	}
	return nil
}

// Room returns how much a folder's disk has free beyond its reserve, or 0 if it cannot be measured. The folder need not have been made yet.
func Room(dir string) int64 {
	free, reserve, err := measure(dir)
	if errors.Is(err, fs.ErrNotExist) {
		free, reserve, _ = measure(filepath.Dir(dir))
	}
	return free - reserve
}

// measure reserves a tenth of a disk, or 1 GiB of a large one, unless kubelet watches it or the environment says otherwise.
func measure(dir string) (free, reserve int64, _ error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return 0, 0, err
	}
	free, size := int64(disk.Bavail)*disk.Bsize, int64(disk.Blocks)*disk.Bsize
	if text := os.Getenv(ReserveVariable); text != "" {
		percent, err := strconv.ParseUint(strings.TrimSuffix(text, "%"), 10, 8)
		if err != nil || percent > 100 {
			return 0, 0, fmt.Errorf("%s is %.20q, and not a percentage such as 20%%", ReserveVariable, text)
		}
		return free, size / 100 * int64(percent), nil
	}
	var own, kubelets unix.Stat_t
	if unix.Stat(kubeletFolder, &kubelets) == nil && unix.Stat(dir, &own) == nil && own.Dev == kubelets.Dev {
		return free, size / 100 * kubeletReserve, nil
	}
	return free, min(size/10, 1<<30), nil
}
