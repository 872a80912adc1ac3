package tracee

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"lull.example/lull/internal/base/proc"
)

// Keys of the auxiliary vector.
const (
	AtBase        = 7  // the dynamic loader; 0 in a static program
	AtEntry       = 9  // the program's entry point
	atExecFn      = 31 // the name that was passed to execve
	AtSysinfoEhdr = 33 // the vDSO
)

const wordSize = 8

type auxEntry struct {
	key, value uint64
	addr       uint64 // of the value, on the stack
}

// Auxv returns a value of the auxiliary vector, and whether it is there.
func (t *Tracee) Auxv(key uint64) (uint64, bool) {
	if e := t.aux(key); e != nil {
		return e.value, true
	}
	return 0, false
}

// SetAuxv changes a value of the auxiliary vector that the program will read.
// The kernel's own copy, in /proc, keeps the old value.
func (t *Tracee) SetAuxv(key, value uint64) error {
	e := t.aux(key)
	if e == nil {
		return fmt.Errorf("process %d has no auxiliary vector entry %d", t.pid, key)
	}
	e.value = value
	_, err := t.WriteAt(binary.LittleEndian.AppendUint64(nil, value), int64(e.addr))
	return err
}

func (t *Tracee) aux(key uint64) *auxEntry {
	for i := range t.auxv {
		if t.auxv[i].key == key {
			return &t.auxv[i]
		}
	}
	return nil
}

// readAuxv reads the kernel's copy.
func (t *Tracee) readAuxv() error {
	pairs, err := proc.Read(t.pid, "auxv")
	for t.auxv = nil; len(pairs) >= 2*wordSize; pairs = pairs[2*wordSize:] {
		t.auxv = append(t.auxv, auxEntry{key: binary.LittleEndian.Uint64(pairs), value: binary.LittleEndian.Uint64(pairs[wordSize:])})
	}
	return t.failed("read the auxiliary vector", err)
}

// locateAuxv finds the program's copy on the first stack, after argc, argv, 0, envp and 0.
func (t *Tracee) locateAuxv() error {
	addr := t.regs.Rsp + wordSize
	stack := bufio.NewReader(io.NewSectionReader(t, int64(addr), math.MaxInt32))
	for zeros := 0; zeros < 2; addr += wordSize {
		var word [wordSize]byte
		if _, err := io.ReadFull(stack, word[:]); err != nil {
			return err
		}
		if binary.LittleEndian.Uint64(word[:]) == 0 {
			zeros++
		}
	}
	for i := range t.auxv {
		t.auxv[i].addr = addr + uint64(2*i+1)*wordSize
	}
	return nil
}
