package cputicks

import (
	"bytes"
	"debug/elf"
	"errors"
	"io"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/x86"
)

// Both functions are in assembly, take nothing and return an int64 on the stack. They
// are known by their code, so that a stripped program needs nothing else.
var (
	ticksEnd      = []byte("\x0f\x01\xf9\x48\xc1\xe2\x20\x48\x01\xd0\x48\x89\x44\x24\x08\xc3") // RDTSCP; SHLQ $32, DX; ADDQ DX, AX; MOVQ AX, ret; RET
	ticksStart    = []byte("\x80\x3d")                                                         // CMPB hasRDTSCP, $1; and then JNE
	nanotimeEnd   = []byte("\x48\x69\xc0\x00\xca\x9a\x3b\x48\x01\xd0\x48\x89\x44\x24\x20")     // IMULQ $1e9, AX; ADDQ DX, AX; MOVQ AX, ret
	nanotimeStart = []byte("\x55\x48\x89\xe5\x48\x83\xec\x10\x49\x89\xe4")                     // PUSHQ BP; MOVQ SP, BP; SUBQ $16, SP; MOVQ SP, R12
)

const (
	ticksHead = 9
	// The runtime is near the start of the text, so that is read a piece at a time.
	piece, overlap = 1 << 20, 512
)

// A build has the two functions' distances from the entry point. Both are 0 if it is not in Go.
type build struct {
	ticks, nanotime uint64
	poll            []patch
}

var builds memo.Cache[build]

// Install patches a Go program at its exec stop, and leaves any other alone.
func Install(t *tracee.Tracee) error {
	exe, err := t.OpenExecutable()
	if err != nil {
		return err
	}
	defer exe.Close()
	b, err := builds.OfFile(exe, readBuild)
	if err != nil || b.ticks == 0 {
		return err
	}
	entry, _ := t.Auxv(tracee.AtEntry)
	_, err = t.WriteAt(x86.Jump(b.ticks, b.nanotime), int64(entry+b.ticks))
	for i := 0; err == nil && i < len(b.poll); i++ {
		_, err = t.WriteAt(b.poll[i].code, int64(entry+b.poll[i].at))
	}
	return err
}

func readBuild(exe io.ReaderAt) (b build, err error) {
	file, err := elf.NewFile(exe)
	if err != nil {
		return b, err
	}
	text := file.Section(".text")
	if text == nil || file.Section(".go.buildinfo") == nil {
		return b, nil
	}
	code := make([]byte, piece+overlap)
	for from := uint64(0); from < text.Size; from += piece {
		n, _ := text.ReadAt(code, int64(from)) // the last is short
		if at := find(code[:n], ticksStart, ticksEnd, ticksHead); at >= 0 {
			b.ticks = text.Addr + from + uint64(at) - file.Entry
		}
		if at := find(code[:n], nanotimeStart, nanotimeEnd, overlap/2); at >= 0 {
			b.nanotime = text.Addr + from + uint64(at) - file.Entry
		}
		if b.poll == nil {
			b.poll = shortenPoll(code[:n], text.Addr+from-file.Entry)
		}
		if b.ticks != 0 && b.nanotime != 0 {
			return b, nil
		}
	}
	return build{}, errors.New("this Go release's runtime.cputicks is not known")
}

// find returns the first start that has an end within reach, or -1.
func find(code, start, end []byte, reach int) int {
	for at := 0; ; at++ {
		skip := bytes.Index(code[at:], end)
		if skip < 0 {
			return -1
		}
		at += skip
		from := max(0, at-reach)
		if i := bytes.Index(code[from:at], start); i >= 0 {
			return from + i
		}
	}
}
