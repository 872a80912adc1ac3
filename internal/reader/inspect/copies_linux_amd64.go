package inspect

import (
	"os"

	"golang.org/x/sys/unix"
)

// The kernel lets nobody write to a binary while a process runs it. After that, cp or scp
// may put another build in the same file, while other processes still run a copy of the
// first. So a build always reads from a copy that is in use, if there is one.

type fileID struct{ device, inode uint64 }

// A fileCopy is one file that holds a build.
type fileCopy struct {
	id    fileID
	file  *os.File
	users int
}

// useCopy notes that a process runs the build from file. The caller holds Cache.mu.
func (b *build) useCopy(file *os.File) (*fileCopy, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return nil, err
	}
	id := fileID{stat.Dev, stat.Ino}
	if b.copies[id] == nil {
		fd, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		b.copies[id] = &fileCopy{id: id, file: os.NewFile(uintptr(fd), file.Name())}
		b.readFromUsedCopy()
	}
	b.copies[id].users++
	return b.copies[id], nil
}

// leaveCopy undoes useCopy. The caller holds Cache.mu.
func (b *build) leaveCopy(used *fileCopy) {
	if used.users--; used.users == 0 {
		delete(b.copies, used.id)
		used.file.Close()
		b.readFromUsedCopy()
	}
}

// readFromUsedCopy changes the file behind the build's descriptor, which readers do not notice.
func (b *build) readFromUsedCopy() {
	for _, used := range b.copies {
		_ = unix.Dup3(int(used.file.Fd()), int(b.file.Fd()), unix.O_CLOEXEC) // both are open
		return
	}
}
