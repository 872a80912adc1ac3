package tracee

import (
	"encoding/binary"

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

// Auxv returns a value of the auxiliary vector, and whether it is there.
func (t *Tracee) Auxv(key uint64) (uint64, bool) {
	for pairs := t.auxv; len(pairs) >= 2*wordSize; pairs = pairs[2*wordSize:] {
		if binary.LittleEndian.Uint64(pairs) == key {
			return binary.LittleEndian.Uint64(pairs[wordSize:]), true
		}
	}
	return 0, false
}

func (t *Tracee) readAuxv() (err error) {
	t.auxv, err = proc.Read(t.pid, "auxv")
	return t.failed("read the auxiliary vector", err)
}
