package inspect

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/regnum"
	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/inject/x86"
)

// A cell is a register or a place in the frame. The zero cell is neither.
type cell struct {
	kind cellKind
	at   int64 // a register's DWARF number, or an offset from the frame's CFA
}

type cellKind uint8

const (
	register cellKind = iota + 1
	slot
)

// isHome reports whether a cell is among the slots that the caller reserves, each
// for one argument alone.
func (c cell) isHome() bool { return c.kind == slot && c.at >= 0 }

// An instruction is what one machine instruction does to cells.
type instruction struct {
	pc      uint64
	next    []int // the instructions that may follow
	reached bool  // from the function's entry
	joins   bool  // from more than one instruction

	to, from           cell   // what it writes, and what it copies there if it is a plain move
	size               int64  // of its slot
	spoils             uint64 // a bit for each other register that it changes
	setsFlags, selects bool   // it is a comparison; it is a conditional move
	comparison         string // its encoding, if it is one
	isCall             bool
	returns            bool
	callee             string // of a direct call or jump
	isBarrier          bool   // it calls the collector's write barrier
	isCheck            bool   // it panics for a check that the compiler added
	stores             bool   // outside the frame
	width              int64  // the bytes that it copies or loads
	onlyMoves          bool   // among registers and slots, or on to another instruction
	isFixed            bool   // it loads a number, or an address, that is the same each time
	fixed              int64
	lowers             bool // it takes a constant away from a register's value
	alternative        cell // what a conditional move may copy
	exposes            cell // the slot whose address it takes

	uses   uint64 // a bit for each register that it may read
	loads  cell   // the slot that it reads
	global uint64 // the address that it names, if any
}

// writes reports whether the instruction changes any of the size bytes at a cell.
func (in *instruction) writes(c cell, size int64) bool {
	if c.kind == register {
		return in.to == c || in.spoils>>c.at&1 != 0
	}
	return in.to.kind == slot && c.at < in.to.at+in.size && in.to.at < c.at+size
}

// code is one function's instructions.
type code []instruction

// surroundings is what decoding needs from the rest of the program.
type surroundings interface {
	pointerAt(addr uint64) uint64
	functionAt(pc uint64) string
}

var panics = regexp.MustCompile(`^runtime\.(gopanic|throw|block|goPanic\w+|panic(Bounds|divide|dottype.|nildottype|shift|wrap|rangestate|makeslice(len|cap)|unsafe\w+|Index.?|Slice\w+))$`)

// callee returns the name of the function that an instruction calls directly or jumps to, if any.
func (c code) callee(inst x86.Inst, i int, around surroundings) string {
	if distance, direct := inst.Args[0].(x86asm.Rel); direct && (inst.Op == x86asm.CALL || inst.Op == x86asm.JMP && !c.holds(c[i].pc+uint64(inst.Len+int(distance)))) {
		return around.functionAt(c[i].pc + uint64(inst.Len+int(distance)))
	}
	return ""
}

func (c code) holds(pc uint64) bool { return c[0].pc <= pc && pc <= c[len(c)-1].pc }

// decodeFunction returns nil if it cannot decode all of the function.
func decodeFunction(bytes []byte, entry uint64, around surroundings) (c code) {
	var insts []x86.Inst
	for at := 0; at < len(bytes); at += insts[len(insts)-1].Len {
		inst, err := x86.Decode(bytes[at:])
		if err != nil {
			return nil
		}
		insts, c = append(insts, inst), append(c, instruction{pc: entry + uint64(at)})
	}
	for i, inst := range insts { // also those that only a recovered panic leads to
		c[i].callee, c[i].returns = c.callee(inst, i, around), inst.Op == x86asm.RET
	}
	type visit struct {
		index int
		depth int64 // from the CFA down to the stack pointer
	}
	for work := []visit{{0, wordSize}}; len(work) > 0 && len(c) > 0; {
		v := work[len(work)-1]
		work = work[:len(work)-1]
		if in := &c[v.index]; in.reached {
			in.joins = true
		} else {
			in.reached, in.next = true, c.successors(insts, v.index, around)
			depth := in.describe(insts[v.index], v.depth)
			switch callee := in.callee; {
			case strings.HasPrefix(callee, "runtime.gcWriteBarrier"):
				in.isBarrier, in.isCall, in.spoils = true, false, 1<<regnum.AMD64_R11|^(uint64(1)<<regnum.AMD64_XMM0-1) // it keeps the other integers
			case callee == "runtime.wbMove", callee == "runtime.wbZero":
				in.isBarrier = true
			case in.next == nil:
				in.isCheck = strings.HasPrefix(callee, "runtime.panic") || strings.HasPrefix(callee, "runtime.goPanic")
			}
			if at := in.pc - entry; in.setsFlags {
				in.comparison = string(bytes[at:][:insts[v.index].Len])
			}
			in.noteSource(insts[v.index], v.depth)
			in.lowers = lowers(insts[v.index])
			in.noteReads(insts[v.index], v.depth)
			for _, next := range in.next {
				work = append(work, visit{next, depth})
			}
		}
	}
	return c
}

// find returns the index of the instruction that holds pc.
func (c code) find(pc uint64) int {
	i, exact := slices.BinarySearchFunc(c, pc, func(in instruction, pc uint64) int { return int(int64(in.pc - pc)) })
	if exact {
		return i
	}
	return i - 1
}

func (c code) successors(insts []x86.Inst, i int, around surroundings) (next []int) {
	ends := func(inst x86.Inst) bool {
		return inst.Op == x86asm.JMP || inst.Op == x86asm.RET || inst.Op == x86asm.INT
	}
	inst := insts[i]
	if panics.MatchString(c[i].callee) {
		return nil
	}
	if !ends(inst) && i+1 < len(c) {
		next = append(next, i+1)
	}
	if distance, direct := inst.Args[0].(x86asm.Rel); direct && inst.Op != x86asm.CALL {
		// A jump to the entry starts the function afresh on a larger stack.
		target := c[i].pc + uint64(inst.Len+int(distance))
		if j := c.find(target); j > 0 && c[j].pc == target {
			next = append(next, j)
		}
	} else if inst.Op == x86asm.JMP {
		if next = c.cases(insts, i, around); next != nil {
			return next
		}
		// Failing that, any code that nothing falls into.
		for j := 1; j < len(insts); j++ {
			if ends(insts[j-1]) || insts[j-1].Op == x86asm.CALL && c.successors(insts, j-1, around) == nil {
				next = append(next, j)
			}
		}
	}
	return next
}

// cases returns where a jump through a table leads, or nil if the table cannot be read.
func (c code) cases(insts []x86.Inst, jump int, around surroundings) (next []int) {
	const fewestCases = 8 // for which the compiler makes a table
	through, _ := insts[jump].Args[0].(x86asm.Mem)
	load := jump - 1
	for load > 0 && insts[load].Args[0] != through.Base {
		load--
	}
	table, _ := insts[max(load, 0)].Args[1].(x86asm.Mem)
	if load <= 0 || insts[load].Op != x86asm.LEA || table.Base != x86asm.RIP {
		return nil
	}
	for at := c[load+1].pc + uint64(int32(table.Disp)); ; at += wordSize {
		target := around.pointerAt(at)
		if j := c.find(target); j > 0 && c[j].pc == target {
			next = append(next, j)
		} else if len(next) < fewestCases {
			return nil
		} else {
			return slices.Compact(slices.Sorted(slices.Values(next)))
		}
	}
}

// describe fills in the instruction's effects, and returns the stack's depth after it.
func (in *instruction) describe(inst x86.Inst, depth int64) int64 {
	const all, ax, cx, dx, si, di = ^uint64(0), 1 << regnum.AMD64_Rax, 1 << regnum.AMD64_Rcx, 1 << regnum.AMD64_Rdx, 1 << regnum.AMD64_Rsi, 1 << regnum.AMD64_Rdi
	to, from := cellOf(inst.Args[0], depth), cellOf(inst.Args[1], depth)
	in.size, in.selects = int64(inst.MemBytes), strings.HasPrefix(inst.Op.String(), "CMOV")
	switch amount, _ := inst.Args[1].(x86asm.Imm); inst.Op {
	case x86asm.CMP, x86asm.TEST, x86asm.BT, x86asm.UCOMISD, x86asm.UCOMISS:
		in.setsFlags = true
	case x86asm.NOP, x86asm.JMP:
	case x86asm.PUSH:
		return depth + wordSize
	case x86asm.POP:
		in.to = to
		return depth - wordSize
	case x86asm.CALL:
		in.isCall, in.spoils = true, all
	case x86asm.MOV, x86asm.MOVZX, x86asm.MOVSD_XMM, x86asm.MOVSS, x86asm.MOVUPS:
		in.to, in.from = to, from
	case x86asm.MOVSQ, x86asm.STOSQ:
		in.spoils = cx | si | di
	case x86asm.XCHG, x86asm.XADD, x86asm.CMPXCHG:
		in.to, in.spoils = to, ax|1<<uint64(max(from.at, 0))
	case x86asm.CQO, x86asm.CDQ, x86asm.CWD:
		in.spoils = dx
	case x86asm.MUL, x86asm.DIV, x86asm.IDIV:
		in.spoils = ax | dx
	default:
		switch {
		case inst.Op == x86asm.IMUL && inst.Args[1] == nil:
			in.spoils = ax | dx
		case inst.Args[0] == x86asm.RSP && inst.Op == x86asm.SUB:
			return depth + int64(amount)
		case inst.Args[0] == x86asm.RSP && inst.Op == x86asm.ADD:
			return depth - int64(amount)
		case inst.Args[0] == nil && inst.Op == 0: // known only by its length
			in.spoils = all
		default:
			in.to = to
		}
	}
	return depth
}

// noteSource fills in where a move or a load takes its value from.
func (in *instruction) noteSource(inst x86.Inst, depth int64) {
	const frameAddresses = 1 << 62 // apart from the numbers that code loads
	source := cellOf(inst.Args[1], depth)
	number, isNumber := inst.Args[1].(x86asm.Imm)
	switch mem, _ := inst.Args[1].(x86asm.Mem); {
	case in.selects:
		in.alternative = source
	case in.from != cell{}:
		in.width = cmp.Or(in.size, widthOf(inst.Args[1]))
	case inst.Op == x86asm.MOV && isNumber:
		in.isFixed, in.fixed, in.width = true, int64(number), cmp.Or(in.size, wordSize)
		if widthOf(inst.Args[0]) == 4 {
			in.fixed = int64(uint32(number))
		}
	case (inst.Op == x86asm.XOR || inst.Op == x86asm.XORPS) && inst.Args[0] == inst.Args[1]:
		in.isFixed, in.width = true, wordSize
	case inst.Op == x86asm.LEA && mem.Base == x86asm.RIP:
		in.isFixed, in.fixed, in.width = true, int64(in.pc)+int64(inst.Len)+int64(int32(mem.Disp)), wordSize
	case inst.Op == x86asm.LEA && source.kind == slot:
		in.isFixed, in.fixed, in.width, in.exposes = true, frameAddresses+source.at, wordSize, source
	}
	_, toMemory := inst.Args[0].(x86asm.Mem)
	in.stores = toMemory && in.to == cell{} && !in.setsFlags && inst.Op != x86asm.NOP
	in.onlyMoves = in.width > 0 && in.to != cell{} || inst.Op == x86asm.NOP || inst.Op == x86asm.JMP
}

// widthOf returns a register's size in bytes, up to a word.
func widthOf(arg x86asm.Arg) int64 {
	switch r, _ := arg.(x86asm.Reg); {
	case r == 0 || r >= x86asm.RAX:
		return wordSize
	case r >= x86asm.EAX:
		return 4
	case r >= x86asm.AX:
		return 2
	}
	return 1
}

func (in *instruction) noteReads(inst x86.Inst, depth int64) {
	replaces := in.from != cell{} || inst.Op == x86asm.LEA || inst.Op == x86asm.MOV || inst.Args[0] == inst.Args[1] && inst.Op == x86asm.XOR
	for i, arg := range inst.Args {
		operands := []cell{cellOf(arg, depth)}
		if i == 0 && replaces || inst.Op == x86asm.XOR && replaces {
			operands = nil
		}
		if mem, ok := arg.(x86asm.Mem); ok {
			operands = append(operands, cellOf(mem.Base, depth), cellOf(mem.Index, depth))
			if mem.Base == x86asm.RIP {
				in.global = in.pc + uint64(inst.Len) + uint64(int32(mem.Disp))
			}
		}
		for _, c := range operands {
			switch c.kind {
			case register:
				in.uses |= 1 << c.at
			case slot:
				in.loads = c
			}
		}
	}
}

// willRead reports whether the code from instruction i on may read what a cell holds.
func (c code) willRead(held cell, i int) bool {
	seen := make([]bool, len(c))
	for work := []int{i}; len(work) > 0; {
		i, work = work[len(work)-1], work[:len(work)-1]
		switch in := &c[i]; {
		case seen[i]:
		case in.loads == held || held.kind == register && in.uses>>held.at&1 != 0:
			return true
		case !in.writes(held, 1):
			seen[i], work = true, append(work, in.next...)
		}
	}
	return false
}

func cellOf(arg x86asm.Arg, depth int64) cell {
	if mem, ok := arg.(x86asm.Mem); ok && mem.Base == x86asm.RSP && mem.Index == 0 {
		return cell{slot, int64(int32(mem.Disp)) - depth}
	}
	dwarf := [...]int64{0, 2, 1, 3, 7, 6, 4, 5, 8, 9, 10, 11, 12, 13, 14, 15}
	switch r, _ := arg.(x86asm.Reg); {
	case x86asm.AL <= r && r <= x86asm.BL:
		return cell{register, dwarf[r-x86asm.AL]}
	case x86asm.AH <= r && r <= x86asm.R15B: // AH to BH, then SPB and the rest
		return cell{register, dwarf[r-x86asm.AH]}
	case x86asm.AX <= r && r <= x86asm.R15:
		return cell{register, dwarf[int(r-x86asm.AX)%len(dwarf)]}
	case x86asm.X0 <= r && r <= x86asm.X15:
		return cell{register, regnum.AMD64_XMM0 + int64(r-x86asm.X0)}
	}
	return cell{}
}
