package machine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/regnum"
	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/inject/x86"
	"lull.example/lull/internal/reader/symbols"
)

// A Cell is a register or a place in the frame. The zero Cell is neither.
type Cell struct {
	Kind CellKind
	At   int64 // a register's DWARF number, or an offset from the frame's CFA
}

// A CellKind tells registers from slots.
type CellKind uint8

// The kinds of cell.
const (
	Register CellKind = iota + 1
	Slot
)

// IsHome reports whether a cell is among the slots that the caller reserves, each
// for one argument alone.
func (c Cell) IsHome() bool { return c.Kind == Slot && c.At >= 0 }

// An Instruction is what one machine instruction does to cells.
type Instruction struct {
	PC      uint64
	Next    []int // the instructions that may follow
	Reached bool  // from the function's entry
	Joins   bool  // from more than one instruction
	// HasLeftFrame says that it is on the way to a return, with the stack pointer already above the frame's slots.
	HasLeftFrame bool
	// IsEpilogue says that it only gives up the frame, or returns. It may bear the line of any call that is inlined before it.
	IsEpilogue bool

	To, From           Cell   // what it writes, and what it copies there if it is a plain move
	Size               int64  // of its slot
	Spoils             uint64 // a bit for each other register that it changes
	SetsFlags, Selects bool   // it is a comparison; it is a conditional move
	Comparison         string // its encoding, if it is one
	IsCall             bool
	Returns            bool
	Callee             string // of a direct call or jump
	Transfer           Call   // zero unless it calls a function, or jumps to one
	IsBarrier          bool   // it calls the collector's write barrier
	IsCheck            bool   // it panics for a check that the compiler added
	Stores             bool   // outside the frame
	Width              int64  // the bytes that it copies or loads
	OnlyMoves          bool   // among registers and slots, or on to another instruction
	IsFixed            bool   // it loads a number, or an address, that is the same each time
	Fixed              int64
	Lowers             bool // it takes a constant away from a register's value
	Alternative        Cell // what a conditional move may copy
	Exposes            Cell // the slot whose address it takes

	Uses    uint64 // a bit for each register that it may read
	Loads   Cell   // the slot that it reads
	Global  uint64 // the address that it names, if any
	Operand Operand
}

// Writes reports whether the instruction changes any of the size bytes at a cell.
func (in *Instruction) Writes(c Cell, size int64) bool {
	if c.Kind == Register {
		return in.To == c || in.Spoils>>c.At&1 != 0
	}
	return in.To.Kind == Slot && c.At < in.To.At+in.Size && in.To.At < c.At+size
}

// Code is one function's instructions.
type Code []Instruction

var panics = lazy.Regexp(`^runtime\.(gopanic|throw|block|goPanic\w+|panic(Bounds|divide|dottype.|nildottype|shift|wrap|rangestate|makeslice(len|cap)|unsafe\w+|Index.?|Slice\w+))$`)

// transferOf describes an instruction of a function, if it leads to another.
func transferOf(inst x86.Inst, pc uint64, fn *symbols.Func) Call {
	if inst.Op != x86asm.CALL && inst.Op != x86asm.JMP {
		return Call{}
	}
	call := Call{PC: pc, IsTail: inst.Op == x86asm.JMP}
	switch to := inst.Args[0].(type) {
	case x86asm.Rel:
		if call.Target = pc + uint64(inst.Len+int(to)); !call.IsTail || call.Target < fn.Entry || call.Target >= fn.End {
			return call
		}
	case x86asm.Reg:
		if through := cellOf(to, 0); !call.IsTail || fn.Unit.Name != "" { // assembly jumps within itself that way too
			call.Through = cond.Register(through.At)
			return call
		}
	}
	return Call{}
}

// addressLoaded returns the fixed address that an instruction puts in a register, or zero.
func addressLoaded(inst x86.Inst, pc uint64) uint64 {
	if mem, _ := inst.Args[1].(x86asm.Mem); inst.Op == x86asm.LEA && mem.Base == x86asm.RIP {
		return pc + uint64(inst.Len) + uint64(int32(mem.Disp))
	}
	return 0
}

// decode returns nil if it cannot decode all of the function.
func (p *Program) decode(fn *symbols.Func) (c Code) {
	bytes, entry := p.bytesOf(fn), fn.Entry
	file, _ := p.table.LineAt(entry)
	isAssembly := strings.HasSuffix(file, ".s")
	var insts []x86.Inst
	for at := 0; at < len(bytes); {
		inst, err := x86.Decode(bytes[at:])
		if err != nil {
			return nil
		}
		insts, c = append(insts, inst), append(c, Instruction{PC: entry + uint64(at)})
		if at += inst.Len; isAssembly { // only assembly has data among its code
			at += dataAfter(inst, bytes[at:])
		}
	}
	for i, inst := range insts { // also those that only a recovered panic leads to
		c[i].Transfer, c[i].Returns = transferOf(inst, c[i].PC, fn), inst.Op == x86asm.RET
		if callee := p.Callee(c[i].Transfer); callee != nil {
			c[i].Callee = callee.Name
		}
		if c[i].Returns {
			markEpilogue(c, insts, i)
		}
	}
	type visit struct {
		index int
		depth int64 // from the CFA down to the stack pointer
	}
	for work := []visit{{0, wordSize}}; len(work) > 0 && len(c) > 0; {
		v := work[len(work)-1]
		work = work[:len(work)-1]
		if in := &c[v.index]; in.Reached {
			in.Joins = true
		} else {
			in.Reached, in.Next = true, c.successors(insts, v.index, p)
			depth := in.describe(insts[v.index], v.depth)
			switch callee := in.Callee; {
			case strings.HasPrefix(callee, "runtime.gcWriteBarrier"):
				in.IsBarrier, in.IsCall, in.Spoils = true, false, 1<<regnum.AMD64_R11|^(uint64(1)<<regnum.AMD64_XMM0-1) // it keeps the other integers
			case callee == "runtime.wbMove", callee == "runtime.wbZero":
				in.IsBarrier = true
			case in.Next == nil:
				in.IsCheck = strings.HasPrefix(callee, "runtime.panic") || strings.HasPrefix(callee, "runtime.goPanic")
			}
			if at := in.PC - entry; in.SetsFlags {
				in.Comparison = string(bytes[at:][:insts[v.index].Len])
			}
			in.noteSource(insts[v.index], v.depth)
			in.Lowers = lowers(insts[v.index])
			in.noteReads(insts[v.index], v.depth)
			for _, next := range in.Next {
				work = append(work, visit{next, depth})
			}
		}
	}
	return c
}

// dataAfter returns how many of the bytes that follow an instruction are data that it jumps over: bytes that are no whole instructions.
func dataAfter(inst x86.Inst, following []byte) int {
	distance, isDirect := inst.Args[0].(x86asm.Rel)
	if inst.Op != x86asm.JMP || !isDirect || distance <= 0 || int(distance) >= len(following) {
		return 0
	}
	for skipped := following[:distance]; len(skipped) > 0; {
		next, err := x86.Decode(skipped)
		if err != nil {
			return int(distance)
		}
		skipped = skipped[next.Len:]
	}
	return 0
}

// markEpilogue takes a return. Just before, Go's code gives up the frame and pops the frame pointer: in one instruction, or in two.
func markEpilogue(c Code, insts []x86.Inst, ret int) {
	first, hasFrame := ret, false
	for first > 0 && (insts[first-1].Op == x86asm.NOP || insts[first-1].Op == x86asm.POP) {
		first--
		hasFrame = hasFrame || insts[first].Op == x86asm.POP
	}
	hasFrame = hasFrame || first > 0 && insts[first-1].Op == x86asm.LEAVE
	for i := first; i <= ret; i++ {
		c[i].HasLeftFrame, c[i].IsEpilogue = hasFrame, true
	}
	if hasFrame && first > 0 && (insts[first-1].Op == x86asm.LEAVE || insts[first-1].Args[0] == x86asm.RSP) {
		c[first-1].IsEpilogue = true
	}
}

// Find returns the index of the instruction that holds pc.
func (c Code) Find(pc uint64) int {
	i, exact := slices.BinarySearchFunc(c, pc, func(in Instruction, pc uint64) int { return int(int64(in.PC - pc)) })
	if exact {
		return i
	}
	return i - 1
}

func (c Code) successors(insts []x86.Inst, i int, p *Program) (next []int) {
	ends := func(inst x86.Inst) bool {
		return inst.Op == x86asm.JMP || inst.Op == x86asm.RET || inst.Op == x86asm.INT
	}
	inst := insts[i]
	if c[i].Transfer.IsTail || strings.HasPrefix(c[i].Callee, "runtime.") && panics().MatchString(c[i].Callee) {
		return nil
	}
	if !ends(inst) && i+1 < len(c) {
		next = append(next, i+1)
	}
	if distance, direct := inst.Args[0].(x86asm.Rel); direct && inst.Op != x86asm.CALL {
		// A jump to the entry starts the function afresh on a larger stack.
		target := c[i].PC + uint64(inst.Len+int(distance))
		if j := c.Find(target); j > 0 && c[j].PC == target {
			next = append(next, j)
		}
	} else if inst.Op == x86asm.JMP {
		if next = c.cases(insts, i, p); next != nil {
			return next
		}
		// Failing that, any code that nothing falls into.
		for j := 1; j < len(insts); j++ {
			if ends(insts[j-1]) || insts[j-1].Op == x86asm.CALL && c.successors(insts, j-1, p) == nil {
				next = append(next, j)
			}
		}
	}
	return next
}

// cases returns where a jump through a table leads, or nil if the table cannot be read.
func (c Code) cases(insts []x86.Inst, jump int, p *Program) (next []int) {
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
	for at := c[load+1].PC + uint64(int32(table.Disp)); ; at += wordSize {
		target := p.file.PointerAt(at)
		if j := c.Find(target); j > 0 && c[j].PC == target {
			next = append(next, j)
		} else if len(next) < fewestCases {
			return nil
		} else {
			return slices.Compact(slices.Sorted(slices.Values(next)))
		}
	}
}

// describe fills in the instruction's effects, and returns the stack's depth after it.
func (in *Instruction) describe(inst x86.Inst, depth int64) int64 {
	const all, ax, cx, dx, si, di = ^uint64(0), 1 << regnum.AMD64_Rax, 1 << regnum.AMD64_Rcx, 1 << regnum.AMD64_Rdx, 1 << regnum.AMD64_Rsi, 1 << regnum.AMD64_Rdi
	to, from := cellOf(inst.Args[0], depth), cellOf(inst.Args[1], depth)
	in.Size, in.Selects = int64(inst.MemBytes), strings.HasPrefix(inst.Op.String(), "CMOV")
	switch amount, _ := inst.Args[1].(x86asm.Imm); inst.Op {
	case x86asm.CMP, x86asm.TEST, x86asm.BT, x86asm.UCOMISD, x86asm.UCOMISS:
		in.SetsFlags = true
	case x86asm.NOP, x86asm.JMP:
	case x86asm.PUSH:
		return depth + wordSize
	case x86asm.POP:
		in.To = to
		return depth - wordSize
	case x86asm.CALL:
		in.IsCall, in.Spoils = true, all
	case x86asm.MOV, x86asm.MOVZX, x86asm.MOVSD_XMM, x86asm.MOVSS, x86asm.MOVUPS:
		in.To, in.From = to, from
	case x86asm.MOVSQ, x86asm.STOSQ:
		in.Spoils = cx | si | di
	case x86asm.XCHG, x86asm.XADD, x86asm.CMPXCHG:
		in.To, in.Spoils = to, ax|1<<uint64(max(from.At, 0))
	case x86asm.CQO, x86asm.CDQ, x86asm.CWD:
		in.Spoils = dx
	case x86asm.MUL, x86asm.DIV, x86asm.IDIV:
		in.Spoils = ax | dx
	default:
		switch {
		case inst.Op == x86asm.IMUL && inst.Args[1] == nil:
			in.Spoils = ax | dx
		case inst.Args[0] == x86asm.RSP && inst.Op == x86asm.SUB:
			return depth + int64(amount)
		case inst.Args[0] == x86asm.RSP && inst.Op == x86asm.ADD:
			return depth - int64(amount)
		case inst.Args[0] == nil && inst.Op == 0: // known only by its length
			in.Spoils = all
		default:
			in.To = to
		}
	}
	return depth
}

// noteSource fills in where a move or a load takes its value from.
func (in *Instruction) noteSource(inst x86.Inst, depth int64) {
	const frameAddresses = 1 << 62 // apart from the numbers that code loads
	source := cellOf(inst.Args[1], depth)
	number, isNumber := inst.Args[1].(x86asm.Imm)
	switch {
	case in.Selects:
		in.Alternative = source
	case in.From != Cell{}:
		in.Width = cmp.Or(in.Size, widthOf(inst.Args[1]))
	case inst.Op == x86asm.MOV && isNumber:
		in.IsFixed, in.Fixed, in.Width = true, int64(number), cmp.Or(in.Size, wordSize)
		if widthOf(inst.Args[0]) == 4 {
			in.Fixed = int64(uint32(number))
		}
	case (inst.Op == x86asm.XOR || inst.Op == x86asm.XORPS) && inst.Args[0] == inst.Args[1]:
		in.IsFixed, in.Width = true, wordSize
	case addressLoaded(inst, in.PC) != 0:
		in.IsFixed, in.Fixed, in.Width = true, int64(addressLoaded(inst, in.PC)), wordSize
	case inst.Op == x86asm.LEA && source.Kind == Slot:
		in.IsFixed, in.Fixed, in.Width, in.Exposes = true, frameAddresses+source.At, wordSize, source
	}
	in.Operand = operandOf(inst)
	_, toMemory := inst.Args[0].(x86asm.Mem)
	in.Stores = toMemory && in.To == Cell{} && !in.SetsFlags && inst.Op != x86asm.NOP
	in.OnlyMoves = in.Width > 0 && in.To != Cell{} || inst.Op == x86asm.NOP || inst.Op == x86asm.JMP
}

// An Operand is an address outside the frame that an instruction works out from registers.
type Operand struct {
	Base, Index Cell
	Scale       uint8
	Offset      int32
	// IsLoaded says that the instruction only loads the word there, and IsResult that it only works the address out.
	IsLoaded, IsResult bool
}

func operandOf(inst x86.Inst) Operand {
	for i, arg := range inst.Args {
		if mem, ok := arg.(x86asm.Mem); ok && cellOf(mem, 0) == (Cell{}) {
			isLoaded := inst.Op == x86asm.MOV && i == 1 && inst.MemBytes == wordSize
			return Operand{cellOf(mem.Base, 0), cellOf(mem.Index, 0), mem.Scale, int32(mem.Disp), isLoaded, inst.Op == x86asm.LEA}
		}
	}
	return Operand{}
}

// Address reports false unless the registers that it needs are among those given.
func (o Operand) Address(registers map[Cell]uint64) (uint64, bool) {
	base, hasBase := registers[o.Base]
	index, hasIndex := registers[o.Index]
	return base + index*uint64(o.Scale) + uint64(o.Offset), hasBase && (hasIndex || o.Index == Cell{})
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

func (in *Instruction) noteReads(inst x86.Inst, depth int64) {
	replaces := in.From != Cell{} || inst.Op == x86asm.LEA || inst.Op == x86asm.MOV || inst.Args[0] == inst.Args[1] && inst.Op == x86asm.XOR
	for i, arg := range inst.Args {
		operands := []Cell{cellOf(arg, depth)}
		if i == 0 && replaces || inst.Op == x86asm.XOR && replaces {
			operands = nil
		}
		if mem, ok := arg.(x86asm.Mem); ok {
			operands = append(operands, cellOf(mem.Base, depth), cellOf(mem.Index, depth))
			if mem.Base == x86asm.RIP {
				in.Global = in.PC + uint64(inst.Len) + uint64(int32(mem.Disp))
			}
		}
		for _, c := range operands {
			switch c.Kind {
			case Register:
				in.Uses |= 1 << c.At
			case Slot:
				in.Loads = c
			}
		}
	}
}

// WillRead reports whether the code from instruction i on may read what a cell holds.
func (c Code) WillRead(held Cell, i int) bool {
	seen := make([]bool, len(c))
	for work := []int{i}; len(work) > 0; {
		i, work = work[len(work)-1], work[:len(work)-1]
		switch in := &c[i]; {
		case seen[i]:
		case in.Loads == held || held.Kind == Register && in.Uses>>held.At&1 != 0:
			return true
		case !in.Writes(held, 1):
			seen[i], work = true, append(work, in.Next...)
		}
	}
	return false
}

func cellOf(arg x86asm.Arg, depth int64) Cell {
	if mem, ok := arg.(x86asm.Mem); ok && mem.Base == x86asm.RSP && mem.Index == 0 {
		return Cell{Slot, int64(int32(mem.Disp)) - depth}
	}
	dwarf := [...]int64{0, 2, 1, 3, 7, 6, 4, 5, 8, 9, 10, 11, 12, 13, 14, 15}
	switch r, _ := arg.(x86asm.Reg); {
	case x86asm.AL <= r && r <= x86asm.BL:
		return Cell{Register, dwarf[r-x86asm.AL]}
	case x86asm.AH <= r && r <= x86asm.R15B: // AH to BH, then SPB and the rest
		return Cell{Register, dwarf[r-x86asm.AH]}
	case x86asm.AX <= r && r <= x86asm.R15:
		return Cell{Register, dwarf[int(r-x86asm.AX)%len(dwarf)]}
	case x86asm.X0 <= r && r <= x86asm.X15:
		return Cell{Register, regnum.AMD64_XMM0 + int64(r-x86asm.X0)}
	}
	return Cell{}
}
func lowers(inst x86.Inst) bool {
	amount, _ := inst.Args[1].(x86asm.Imm)
	sum, _ := inst.Args[1].(x86asm.Mem)
	switch inst.Op {
	case x86asm.ADD:
		return int32(amount) < 0
	case x86asm.SUB:
		return int32(amount) > 0
	case x86asm.LEA:
		return sum.Index == 0 && sum.Base != x86asm.RIP && int32(sum.Disp) < 0
	}
	return inst.Op == x86asm.DEC
}

// Decides returns a condition that holds at a conditional jump if that will be taken, or if it will not. It is nil for any other instruction.
func (p *Program) Decides(jump *Instruction, taken bool) *cond.Expr {
	var opcode [2]byte
	if _, err := p.file.ReadMemory(opcode[:], jump.PC); err != nil || len(jump.Next) != 2 {
		return nil
	}
	code := opcode[0] - 0x70
	if opcode[0] == 0x0F {
		code = opcode[1] - 0x80
	}
	if code > 15 {
		return nil
	}
	flag := func(bit uint64) *cond.Expr {
		return cond.BitAnd(cond.Shr(cond.Reg(cond.Flags), cond.Const(bit)), cond.Const(1))
	}
	carry, parity, zero, sign, overflow := flag(0), flag(2), flag(6), flag(7), flag(11)
	less := cond.BitXor(sign, overflow)
	holds := [...]*cond.Expr{overflow, carry, zero, cond.BitOr(carry, zero), sign, parity, less, cond.BitOr(less, zero)}[code/2]
	if negated := code%2 == 1; negated == taken {
		return cond.Not(holds)
	}
	return holds
}

// The registers in which Go passes the first word of a call's receiver or arguments, the second, and a closure's object.
const (
	FirstArgument  cond.Register = regnum.AMD64_Rax
	SecondArgument cond.Register = regnum.AMD64_Rbx
	Closure        cond.Register = regnum.AMD64_Rdx
)
