package dump

import (
	"fmt"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/budget"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

// A shared page that the kernel has swapped out or written back leaves no trace in the page tables.
// Only its file can tell it from a hole, which must not be read, since that would allocate it.

// A medium is what a file lies on.
type medium int

const (
	elsewhere medium = iota // even a look at it may wait, perhaps for a server that is frozen too
	inMemory
	onDisk
)

// sharedMemoryDevice is that of anonymous shared mappings, System V segments and memfds.
var sharedMemoryDevice = sync.OnceValue(func() string {
	var stat unix.Stat_t
	file, err := proc.MemoryFile("lull")
	if err != nil {
		return ""
	}
	defer file.Close()
	if unix.Fstat(int(file.Fd()), &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%02x:%02x", unix.Major(stat.Dev), unix.Minor(stat.Dev))
})

// readMedia returns those of a process's mounts that have no block device, by the device that maps shows.
func readMedia(pid int) map[string]medium {
	known := map[string]medium{"tmpfs": inMemory, "btrfs": onDisk, "overlay": onDisk, "zfs": onDisk}
	media := map[string]medium{}
	mounts, _ := procfs.GetProcMounts(pid) // with none, only the pages that are present are copied
	for _, mount := range mounts {
		var major, minor int
		if _, err := fmt.Sscanf(mount.MajorMinorVer, "%d:%d", &major, &minor); err == nil {
			media[fmt.Sprintf("%02x:%02x", major, minor)] = known[mount.FSType]
		}
	}
	return media
}

func (m mapping) medium(media func() map[string]medium) medium {
	switch {
	case m.file.device == sharedMemoryDevice():
		return inMemory
	case !strings.HasPrefix(m.file.device, "00:"):
		return onDisk
	default:
		return media()[m.file.device]
	}
}

// stored returns the pages of a mapping for which its file has data, as far as that can be told.
func (m mapping) stored(pid int, limit *budget.Budget) (pages []image.Range) {
	file, err := proc.MappedFile{Start: m.Addr, End: m.End(), Device: m.file.device, Inode: fmt.Sprint(m.file.inode), Path: m.name}.Open(pid)
	if err != nil {
		return nil
	}
	defer file.Close()
	for at, end := m.offset, m.offset+m.Size; at < end && limit.Work(2*budget.ReadSteps) && limit.Hold(rangeBytes); {
		data, errData := file.Seek(int64(at), unix.SEEK_DATA)
		hole, errHole := file.Seek(data, unix.SEEK_HOLE)
		if errData != nil || errHole != nil || uint64(data) >= end {
			break
		}
		start := max(at, uint64(data)&^(snapshot.PageSize-1))
		at = min(end, max(start+snapshot.PageSize, (uint64(hole)+snapshot.PageSize-1)&^(snapshot.PageSize-1)))
		pages = add(pages, image.Range{Addr: m.Addr + start - m.offset, Size: at - start})
	}
	return pages
}
