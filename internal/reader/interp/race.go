package interp

import (
	"bytes"
	"strings"
)

// A build with -race tells the detector, which is C, of every access, and has it do all atomic operations.

// raceHook returns nil for any other function.
func raceHook(name []byte) hook {
	if string(name) == "racecall" { // which all the reports go through
		return returns
	}
	rest, isAtomic := bytes.CutPrefix(name, []byte("sync/atomic."))
	rest, isAssembly := bytes.CutSuffix(rest, []byte(".abi0"))
	if !isAtomic || !isAssembly {
		return nil
	}
	for typ, size := range map[string]uint8{"Int32": 4, "Uint32": 4, "Int64": 8, "Uint64": 8, "Uintptr": 8, "Pointer": 8} {
		if operation, ok := strings.CutSuffix(string(rest), typ); ok && atomics[operation] != nil {
			return atomicHook(operation, size)
		}
	}
	return nil
}

// atomics give what is stored and what is returned, from what was there and the arguments after the address.
var atomics = map[string]func(old, x, y uint64) (stored, result uint64){
	"Load":  func(old, _, _ uint64) (uint64, uint64) { return old, old },
	"Store": func(_, x, _ uint64) (uint64, uint64) { return x, 0 },
	"Swap":  func(old, x, _ uint64) (uint64, uint64) { return x, old },
	"Add":   func(old, x, _ uint64) (uint64, uint64) { return old + x, old + x },
	"And":   func(old, x, _ uint64) (uint64, uint64) { return old & x, old },
	"Or":    func(old, x, _ uint64) (uint64, uint64) { return old | x, old },
	"CompareAndSwap": func(old, x, y uint64) (uint64, uint64) {
		if old == x {
			return y, 1
		}
		return old, 0
	},
}

// atomicHook takes its arguments from the stack, and puts its result after them.
func atomicHook(operation string, size uint8) hook {
	arguments, resultSize := uint64(1), size
	switch operation {
	case "Load":
		arguments = 0
	case "CompareAndSwap":
		arguments, resultSize = 2, 1
	}
	return func(m *Machine) bool {
		addr, first := m.word(m.r[sp]+wordSize), m.r[sp]+2*wordSize
		old := m.load(addr, size)
		stored, result := atomics[operation](old, m.load(first, size), m.load(first+uint64(size), size))
		if stored != old {
			m.store(addr, size, stored)
		}
		if operation != "Store" {
			m.store(first+(arguments*uint64(size)+wordSize-1)&^(wordSize-1), resultSize, result)
		}
		return m.ret()
	}
}
