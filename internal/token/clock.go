package token

import (
	"encoding/binary"
	"io"
	"unsafe"

	"lull.example/lull/internal/token/abi"
)

// A Clock describes the clock stub's short path, which a program from `lull build` takes in its own code.
type Clock = abi.LullClock

// ConnectClock gives a process that description. Call it at the exec stop.
func ConnectClock(mem io.WriterAt, core uint64, clock Clock) error {
	return binary.Write(io.NewOffsetWriter(mem, int64(core)+int64(unsafe.Offsetof(abi.LullCore{}.Clock))), binary.LittleEndian, clock)
}

// ConnectFilters tells a process where to see which system calls it must not make. Call it at the exec stop.
func ConnectFilters(mem io.WriterAt, core, forbidden uint64) error {
	return writeWord(mem, core+uint64(unsafe.Offsetof(abi.LullCore{}.Forbidden)), forbidden)
}
