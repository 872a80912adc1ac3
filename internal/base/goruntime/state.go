package goruntime

import (
	"encoding/binary"
	"fmt"
	"io"
)

// StateNames has the addresses of the runtime's names for each status, and for each reason to wait.
type StateNames struct{ Statuses, Reasons uint64 }

// Read returns the words that a Go traceback has for a goroutine.
func (n StateNames) Read(mem io.ReaderAt, status uint64, reason uint8) string {
	table, index := n.Statuses, status
	if (status == StatusWaiting || status == StatusLeaked) && reason != 0 {
		table, index = n.Reasons, uint64(reason)
	}
	const longest = 64
	var header [2 * wordSize]byte
	_, errHeader := mem.ReadAt(header[:], int64(table+2*wordSize*index))
	name := make([]byte, min(binary.LittleEndian.Uint64(header[wordSize:]), longest))
	_, err := mem.ReadAt(name, int64(binary.LittleEndian.Uint64(header[:])))
	if err != nil || errHeader != nil {
		return fmt.Sprint("status ", status)
	}
	return string(name)
}

// IsAlive is false for the status of a g that has yet to be used, or is kept for reuse.
func IsAlive(status uint64) bool {
	return status != StatusIdle && status != StatusDead && status != StatusDeadExtra
}
