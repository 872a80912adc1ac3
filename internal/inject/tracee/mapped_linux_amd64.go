package tracee

import (
	"os"

	"lull.example/lull/internal/base/proc"
)

// Open opens the file of one of a process's mappings, and no other.
func (m Mapping) Open(pid int) (*os.File, error) {
	return proc.MappedFile{Start: m.Start, End: m.End, Device: m.Device, Inode: m.Inode, Path: m.Path}.Open(pid)
}
