package memo

import (
	"io"
	"os"
	"syscall"
)

type fileVersion struct {
	device, inode uint64
	size          int64
	changed       syscall.Timespec
}

// OfFile is Get for what is read from an open file, until that file changes.
func (c *Cache[Value]) OfFile(file *os.File, read func(io.ReaderAt) (Value, error)) (value Value, err error) {
	info, err := file.Stat()
	if err != nil {
		return value, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	return c.Get(fileVersion{stat.Dev, stat.Ino, stat.Size, stat.Ctim}, func() (Value, error) { return read(file) })
}
