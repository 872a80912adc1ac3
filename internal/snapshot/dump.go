// Package snapshot is the form in which a request's processes are kept, and the code that
// reads one back as a target.Process. Package dump makes the copies.
//
// A snapshot is one file of blocks, each compressed and checksummed, and then a Manifest.
// It has a Moment for its hit and for each recorded step, and a Dump for each process in those.
package snapshot

import (
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/target"
)

const (
	// PageSize is the unit in which memory is copied.
	PageSize = 4096
	// ChunkSize is how much of it is compressed together.
	ChunkSize = 16 * PageSize
)

// A Dump is one frozen process. Its lists of ranges are of whole pages.
type Dump struct {
	Identity target.Identity `json:"identity"`
	Parked   []target.Thread `json:"parked"`
	Threads  []target.Frozen `json:"threads"`
	Detours  image.Detours   `json:"detours"`
	// Copied has the pages in the order in which the chunks have them.
	Copied []image.Range `json:"copied"`
	// These are in order. A page that is only Mapped was not captured.
	Same   []image.Range `json:"same"` // as in Base
	Zero   []image.Range `json:"zero"`
	Mapped []image.Range `json:"mapped"`
	// Lacks says why it does not have all that the process has written.
	Lacks string `json:"lacks,omitempty"`
	// NeedsPause says that a copy in a pause would have more.
	NeedsPause bool `json:"needs_pause,omitempty"`

	// IsShrunk says that each chunk went through Shrink before Compress. Files of format 1 have none that did.
	IsShrunk bool `json:"is_shrunk,omitempty"`

	// These are set as it is stored.
	Chunks []Block `json:"chunks"`
	Base   Block   `json:"base"` // the process's Dump at an earlier step
}

// A Sum stands for the bytes of a chunk, while that is on its host. No file has it.
type Sum [2]uint64

// Size counts the bytes that were copied.
func (d *Dump) Size() int { return int(SizeOf(d.Copied)) }

// ChunkCount counts the chunks that hold them.
func (d *Dump) ChunkCount() int { return (d.Size() + ChunkSize - 1) / ChunkSize }

// SizeOf adds up ranges.
func SizeOf(ranges []image.Range) (size uint64) {
	for _, r := range ranges {
		size += r.Size
	}
	return size
}
