package statefile

import (
	"bytes"
	"cmp"
	"io"
	"time"

	"golang.org/x/sys/unix"
)

// Fill makes an empty draft the copy of a file that was last changed at a time. Blocks of zeros take no room in it.
func (d *Draft) Fill(from io.Reader, changed time.Time) (size int64, err error) {
	size, err = io.CopyBuffer(&sparseWriter{to: d.File}, from, make([]byte, 1<<20))
	if err != nil {
		return 0, err
	}
	return size, cmp.Or(d.Truncate(size), d.SetTime(changed))
}

// SetTime sets when the draft was last changed, to the microsecond.
func (d *Draft) SetTime(changed time.Time) error {
	at := unix.NsecToTimeval(changed.UnixNano())
	return unix.Futimes(int(d.Fd()), []unix.Timeval{at, at})
}

const blockBytes = 4096

var zeroBlock [blockBytes]byte

type sparseWriter struct {
	to     io.WriterAt
	offset int64
}

func (w *sparseWriter) Write(data []byte) (int, error) {
	unwritten := 0
	for end := 0; end < len(data); {
		start := end
		end = min(len(data), start+blockBytes-int((w.offset+int64(start))%blockBytes))
		if !bytes.Equal(data[start:end], zeroBlock[:end-start]) {
			continue
		}
		if _, err := w.to.WriteAt(data[unwritten:start], w.offset+int64(unwritten)); err != nil {
			return 0, err
		}
		unwritten = end
	}
	_, err := w.to.WriteAt(data[unwritten:], w.offset+int64(unwritten))
	w.offset += int64(len(data))
	return len(data), err
}
