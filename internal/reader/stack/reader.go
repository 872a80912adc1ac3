package stack

import (
	"io"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/target"
)

// A Reader reads the goroutines of one process at one moment. It is as safe for concurrent use as its Memory.
type Reader struct {
	Table   *symbols.Table
	Layout  *goruntime.Layout
	Memory  Memory
	Threads Threads
}

// Memory is a process's. It takes the addresses of the process, and those of the symbols.
type Memory interface {
	// ReadAt reads all that is asked for as the process has it, or fails.
	io.ReaderAt
	// Word returns one as the symbols would have it, if it is an address in the build.
	Word(addr uint64) (uint64, error)
	// ToSymbols converts such an address, and leaves any other number as it is.
	ToSymbols(addr uint64) uint64
	// Prefetch says that some memory is about to be read.
	Prefetch([]target.Range)
	// Renew says that a walk with a limit of its own has begun another part, which may take as long as a whole reading.
	Renew()
}

// Threads is the part of a target.Process that says where its threads are.
type Threads interface {
	Parked() []target.Thread
	Frozen() ([]target.Frozen, error)
	Original(pc, sp uint64) (uint64, uint64)
}

// A Span is a range of addresses, without its end.
type Span struct{ Start, End uint64 }

// Contains reports whether an address is in the span.
func (s Span) Contains(addr uint64) bool { return s.Start <= addr && addr < s.End }

// Size is its length in bytes.
func (s Span) Size() uint64 { return s.End - s.Start }
