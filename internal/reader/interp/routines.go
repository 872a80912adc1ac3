package interp

import (
	"bytes"
	"cmp"

	"lull.example/lull/internal/target"
)

// routines stand for assembly that works on many bytes at once. It loads bytes beside those that it is
// given, which a partial copy may lack, and it would be slow to interpret.
var routines = map[string]hook{
	"runtime.memmove":              moveMemory,
	"runtime.memclrNoHeapPointers": clearMemory,

	"runtime.memequal":         func(m *Machine) bool { return m.ret(bit(m.compare(m.r[ax], m.r[bx], m.r[cx]) == 0)) },
	"runtime.memequal_varlen":  func(m *Machine) bool { return m.ret(bit(m.compare(m.r[ax], m.r[bx], m.word(m.r[dx]+wordSize)) == 0)) },
	"runtime.cmpstring":        func(m *Machine) bool { return m.ret(m.order(m.r[ax], m.r[bx], m.r[cx], m.r[di])) },
	"internal/bytealg.Compare": func(m *Machine) bool { return m.ret(m.order(m.r[ax], m.r[bx], m.r[di], m.r[si])) },

	"internal/bytealg.IndexByte.abi0":           searches(sliceWords, indexByte),
	"internal/bytealg.IndexByteString.abi0":     searches(stringWords, indexByte),
	"internal/bytealg.LastIndexByte.abi0":       searches(sliceWords, lastIndexByte),
	"internal/bytealg.LastIndexByteString.abi0": searches(stringWords, lastIndexByte),
	"internal/bytealg.Count.abi0":               searches(sliceWords, countByte),
	"internal/bytealg.CountString.abi0":         searches(stringWords, countByte),

	"aeshashbody":                      padKey,
	"internal/runtime/maps.memHashAES": padKey,
}

const stringWords, sliceWords = 2, 3

// bytesPerInstruction is what a routine counts as one instruction's work.
const bytesPerInstruction = 32

// willScan counts the work on a range, and asks for all of it at once.
func (m *Machine) willScan(addr, size uint64) {
	m.spend(int(size / bytesPerInstruction))
	if size > 2*pageSize && !m.isOwn(addr) {
		m.source.Prefetch([]target.Range{{Addr: addr, Size: size}})
		_ = m.source.Read(make([]byte, 1), addr+size-1) // which sends for it; the pages say what is missing
	}
}

func moveMemory(m *Machine) bool {
	to, from, size := m.r[ax], m.r[bx], m.r[cx]
	m.willScan(from, size)
	var buf [pageSize]byte
	for done := uint64(0); done < size; {
		n := min(size-done, pageSize)
		offset := done
		if to-from < size { // so that it reads each byte before it writes there
			offset = size - done - n
		}
		m.read(buf[:n], from+offset)
		m.write(buf[:n], to+offset)
		done += n
	}
	return m.ret()
}

func clearMemory(m *Machine) bool {
	addr, size := m.r[ax], m.r[bx]
	for m.spend(int(size / bytesPerInstruction)); size > 0; {
		part := m.writable(addr, size)
		clear(part)
		addr, size = addr+uint64(len(part)), size-uint64(len(part))
	}
	return m.ret()
}

// compare needs no byte after the first that differs.
func (m *Machine) compare(x, y, size uint64) int {
	for size > 0 && x != y {
		a := m.present(x, size)
		b := m.present(y, uint64(len(a)))
		if order := bytes.Compare(a[:len(b)], b); order != 0 {
			return order
		}
		n := uint64(len(b))
		x, y, size = x+n, y+n, size-n
		m.spend(1 + len(b)/bytesPerInstruction)
	}
	return 0
}

func (m *Machine) order(x, sizeX, y, sizeY uint64) uint64 {
	return uint64(cmp.Or(m.compare(x, y, min(sizeX, sizeY)), cmp.Compare(sizeX, sizeY)))
}

// searches makes a routine whose arguments are on the stack: a string or a slice, and a byte.
func searches(words uint64, search func(m *Machine, addr, size uint64, b byte) int) hook {
	return func(m *Machine) bool {
		at := func(word uint64) uint64 { return m.r[sp] + (1+word)*wordSize }
		m.setWord(at(words+1), uint64(search(m, m.word(at(0)), m.word(at(1)), byte(m.load(at(words), 1)))))
		return m.ret()
	}
}

func indexByte(m *Machine, addr, size uint64, b byte) int {
	for done := uint64(0); done < size; {
		part := m.present(addr+done, size-done)
		if i := bytes.IndexByte(part, b); i >= 0 {
			return int(done) + i
		}
		done += uint64(len(part))
		m.spend(1 + len(part)/bytesPerInstruction)
	}
	return -1
}

func lastIndexByte(m *Machine, addr, size uint64, b byte) int {
	for ; size > 0; size-- {
		if m.spend(1); byte(m.load(addr+size-1, 1)) == b {
			break
		}
	}
	return int(size) - 1
}

func countByte(m *Machine, addr, size uint64, b byte) (count int) {
	for m.willScan(addr, size); size > 0; {
		part := m.readable(addr, size)
		count, addr, size = count+bytes.Count(part, []byte{b}), addr+uint64(len(part)), size-uint64(len(part))
	}
	return count
}

// padKey gives the hash a copy of a short key, since it loads a whole vector and then masks it.
func padKey(m *Machine) bool {
	if size := m.r[cx]; size < xmmBytes {
		// The hash is a leaf, so what is below the stack pointer is free.
		padded := (m.r[sp] - 8*xmmBytes) &^ (2*xmmBytes - 1)
		var key [xmmBytes]byte
		m.read(key[:size], m.r[ax])
		m.write(key[:], padded)
		m.r[ax] = padded
	}
	return false
}
