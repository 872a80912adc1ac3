package trap

import (
	"bytes"

	"lull.example/lull/internal/inject/x86"
)

// A program may patch its own code, as mocking and hot-fix libraries do. A trap in the middle of such a
// patch would corrupt it, and so would the build's byte in place of a trap. So each write first reads what is there.

const changedReason = "the program has patched its own code there"

// noteCodeBefore records the bytes of a site's function that lead up to the site, back to any that lull has diverted.
func (s *site) noteCodeBefore(f *function, program *codeReader) {
	for pc := s.pc - 1; pc >= f.start && int(s.beforeBytes) < len(s.before) && !program.isDiverted(pc-program.bias); pc-- {
		s.beforeBytes++
		s.before[len(s.before)-int(s.beforeBytes)] = f.code[pc-f.start]
	}
}

// isIntact reports whether the process has the build's code at a site, but for traps.
// The bytes before the site count too, since a patch that covers a short instruction may have the same bytes there by chance.
func (p *Process) isIntact(s *site) (bool, error) {
	before := s.before[len(s.before)-min(int(s.beforeBytes), len(s.before)):]
	length := 1
	inst, err := x86.Decode(s.original[:])
	if err == nil {
		length = inst.Len
	}
	now := make([]byte, len(before)+length)
	err = p.read(now, s.pc-uint64(len(before)))
	if err != nil {
		return false, err
	}
	for i, built := range before {
		if now[i] != built && now[i] != int3 {
			return false, nil
		}
	}
	now = now[len(before):]
	return (now[0] == s.original[0] || now[0] == int3) && bytes.Equal(now[1:], s.original[1:length]), nil
}

// hasForeignTrap reports whether an address that has no site has a trap that the build lacks.
func (p *Process) hasForeignTrap(pc uint64, built []byte) bool {
	var now [1]byte
	err := p.read(now[:], pc) // if it fails, so does the next read
	return err == nil && now[0] == int3 && built[0] != int3
}
