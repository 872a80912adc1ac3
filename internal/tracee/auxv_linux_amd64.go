package tracee

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
)

// Keys of the auxiliary vector.
const (
	AtPhdr        = 3  // the program's headers
	AtBase        = 7  // the dynamic loader; 0 in a static program
	AtEntry       = 9  // the program's entry point
	AtSysinfoEhdr = 33 // the vDSO
)

type auxEntry struct {
	key, value uint64
	initial    uint64 // the value that the kernel gave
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

func (t *Tracee) kernelVDSO() uint64 {
	if e := t.aux(AtSysinfoEhdr); e != nil {
		return e.initial
	}
	return 0
}

// readAuxv walks the first stack: argc, argv, 0, envp, 0, then pairs up to key 0.
func (t *Tracee) readAuxv() (err error) {
	addr := t.regs.Rsp
	stack := bufio.NewReader(io.NewSectionReader(t.mem, int64(addr), math.MaxInt32))
	next := func() (word uint64) {
		if err == nil {
			err = binary.Read(stack, binary.LittleEndian, &word)
		}
		addr += 8
		return word
	}
	next()
	for zeros := 0; zeros < 2; {
		if next() == 0 {
			zeros++
		}
	}
	for key := next(); key != 0; key = next() {
		at := addr
		value := next()
		t.auxv = append(t.auxv, auxEntry{key: key, value: value, initial: value, addr: at})
	}
	return t.failed("read the auxiliary vector", err)
}
