package copier

import (
	"maps"
	"os"
	"regexp"
	"slices"

	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/x86"
)

// The collector has stack maps only for calls. Between calls, a word is sound if on every path
// it was live at the last call, or has been written since.

// An instruction is what matters here of one.
type instruction struct {
	pc      uint64
	call    bool
	writes  slotRange
	sources []int // the instructions that can run just before
}

// soundSlots returns the words of the frame at pc that no collection can have made stale.
func (f function) soundSlots(pc uint64, sizes values) []slot {
	code := f.decode(sizes)
	start := slices.IndexFunc(code, func(in instruction) bool { return in.pc == pc })
	if start < 0 {
		return nil
	}
	indexes := f.mapIndexes()
	liveAt := map[int]map[slot]bool{}
	isLive := func(call int, s slot) bool {
		if liveAt[call] == nil {
			liveAt[call] = map[slot]bool{}
			index := int64(0) // of the function's entry
			if call >= 0 {
				index = indexes.at(code[call].pc)
			}
			for _, live := range f.liveSlots(index) {
				liveAt[call][live] = true
			}
		}
		return liveAt[call][s]
	}
	// Only the instructions since the last call count, and they are few.
	candidates := map[slot]bool{}
	note := func(call int) { isLive(call, 0); maps.Copy(candidates, liveAt[call]) }
	searchBack(code, start, func(i int) (further, _ bool) {
		if i < 0 || code[i].call {
			note(i)
			return false, true
		}
		for s := code[i].writes.start; s < code[i].writes.end; s++ {
			candidates[s] = true
		}
		return true, true
	})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(candidates)), func(s slot) bool {
		return !searchBack(code, start, func(i int) (further, ok bool) {
			if i < 0 || code[i].call {
				return false, isLive(i, s)
			}
			return s < code[i].writes.start || s >= code[i].writes.end, true
		})
	})
}

// searchBack visits the instructions that lead to one, and -1 for the function's entry.
// It reports whether visit found all of them ok.
func searchBack(code []instruction, start int, visit func(i int) (further, ok bool)) bool {
	seen := map[int]bool{}
	for queue := slices.Clone(code[start].sources); len(queue) > 0; queue = queue[1:] {
		i := queue[0]
		if seen[i] {
			continue
		}
		seen[i] = true
		further, ok := visit(i)
		if !ok {
			return false
		}
		if further {
			queue = append(queue, code[i].sources...)
		}
	}
	return true
}

// decode reads the code from the file, which has no traps in it. It returns nil if that fails.
func (f function) decode(sizes values) (code []instruction) {
	text := make([]byte, f.end-f.entry)
	exe, err := os.Open(proc.Path(f.pid, "exe"))
	if err == nil {
		defer exe.Close()
		_, err = exe.ReadAt(text, int64(f.entry-f.bias-f.code.Addr+f.code.Offset))
	}
	if err != nil {
		f.tables.failed = true
		return nil
	}
	jumps, sources := map[uint64][]int{}, []int{-1}
	var switches []int
	for pc := f.entry; pc < f.end; {
		in, err := x86.Decode(text[pc-f.entry:])
		if err != nil {
			return nil
		}
		i, next := len(code), pc+uint64(in.Len)
		code, sources = append(code, instruction{pc: pc, sources: sources}), []int{i}
		target, direct := in.Args[0].(x86asm.Rel)
		switch to := next + uint64(target); {
		case in.Op == x86asm.CALL:
			code[i].call = !direct || f.mayCollect(to)
		case direct && to != f.entry: // a function starts again after its stack has grown
			jumps[to] = append(jumps[to], i)
		case in.Op == x86asm.JMP && !direct:
			switches = append(switches, i)
		default:
			code[i].writes = storedSlots(in, sizes.at(pc))
		}
		if in.Op == x86asm.JMP || in.Op == x86asm.RET {
			sources = nil
		}
		pc = next
	}
	for i := range code {
		if code[i].sources = append(code[i].sources, jumps[code[i].pc]...); len(code[i].sources) == 0 {
			code[i].sources = switches
		}
	}
	return code
}

var unmappedCallee = regexp.MustCompile(`^(runtime\.)?(gcWriteBarrier|duff(zero|copy)$|wb(Zero|Move)$|memmove$|memequal$|cmpstring$|memclrNoHeapPointers$)`)

// mayCollect is false for the helpers that the compiler calls with no stack map.
func (f function) mayCollect(target uint64) bool {
	callee, found := f.functionAt(target)
	return !found || !unmappedCallee.MatchString(callee.name())
}

// storedSlots returns the words of a frame of some size that an instruction sets.
func storedSlots(in x86asm.Inst, frameSize int64) slotRange {
	to, isMemory := in.Args[0].(x86asm.Mem)
	stores := in.Op == x86asm.MOV || in.Op == x86asm.MOVUPS || in.Op == x86asm.MOVQ
	if !stores || !isMemory || to.Base != x86asm.RSP || to.Index != 0 {
		return slotRange{}
	}
	start := int((int64(int32(to.Disp))-frameSize)>>3) - 1
	return slotRange{start, start + in.MemBytes/wordSize}
}

// Registers by their DWARF numbers.
const registerSP = 7

// argumentRegisters are in the order in which Go passes the words of arguments.
var argumentRegisters = []int{0, 3, 2, 5, 4, 8, 9, 10, 11}
