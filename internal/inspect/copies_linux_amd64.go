package inspect

import (
	"bytes"
	"encoding/binary"
	"maps"

	"github.com/go-delve/delve/pkg/dwarf/op"
	"github.com/go-delve/delve/pkg/dwarf/regnum"
	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/trap/reloc"
)

// Even unoptimised code goes on using a register that it has loaded from a stack
// slot, or stored to one. The DWARF names only the slot, so setting the variable
// there would have no effect. This file finds those registers.

// A slot is a part of the frame, by its offset from the stack pointer.
type slot struct {
	offset int64
	size   int
}

// copies says which slot each register, by DWARF number, is sure to equal.
type copies map[uint64]slot

// copiesAt returns the copies that hold on every path through code to an offset.
func copiesAt(code []byte, offset int) copies {
	var insts []reloc.Inst
	var starts []int
	index := map[int]int{}
	for at := 0; at < len(code); at += insts[len(insts)-1].Len {
		inst, err := reloc.Decode(code[at:])
		if err != nil {
			return nil
		}
		index[at] = len(insts)
		insts, starts = append(insts, inst), append(starts, at)
	}
	before := map[int]copies{0: {}}
	for work := []int{0}; len(work) > 0; {
		i := work[len(work)-1]
		work = work[:len(work)-1]
		after := before[i].after(insts[i])
		for _, at := range successors(insts, starts, i) {
			next, inside := index[at]
			known, seen := before[next]
			if !inside {
				continue
			}
			count := len(known)
			if seen {
				maps.DeleteFunc(known, func(register uint64, s slot) bool { return after[register] != s })
			} else {
				before[next] = maps.Clone(after)
			}
			if !seen || len(known) < count {
				work = append(work, next)
			}
		}
	}
	return before[index[offset]]
}

// successors returns the offsets at which control may go on after instruction i.
func successors(insts []reloc.Inst, starts []int, i int) (offsets []int) {
	ends := func(inst reloc.Inst) bool { return inst.Op == x86asm.JMP || inst.Op == x86asm.RET }
	inst, next := insts[i], starts[i]+insts[i].Len
	if !ends(inst) {
		offsets = append(offsets, next)
	}
	if distance, direct := inst.Args[0].(x86asm.Rel); direct && inst.Op != x86asm.CALL {
		return append(offsets, next+int(distance))
	}
	if inst.Op == x86asm.JMP { // through a table, to cases that nothing falls into
		for j := 1; j < len(insts); j++ {
			if ends(insts[j-1]) {
				offsets = append(offsets, starts[j])
			}
		}
	}
	return offsets
}

// after returns the copies that hold once an instruction has run.
func (c copies) after(inst reloc.Inst) copies {
	c = maps.Clone(c)
	to, toRegister := registerNumber(inst.Args[0])
	from, fromRegister := registerNumber(inst.Args[1])
	switch inst.Op {
	case x86asm.CMP, x86asm.TEST, x86asm.BT, x86asm.UCOMISD, x86asm.UCOMISS, x86asm.NOP:
		return c
	case x86asm.CALL, x86asm.PUSH, x86asm.POP, x86asm.XCHG, x86asm.XADD, x86asm.CMPXCHG, x86asm.MOVSQ, x86asm.STOSQ:
		return copies{}
	case x86asm.MUL, x86asm.IMUL, x86asm.DIV, x86asm.IDIV, x86asm.CQO, x86asm.CDQ, x86asm.CWD:
		if inst.Args[1] == nil {
			delete(c, regnum.AMD64_Rax)
			delete(c, regnum.AMD64_Rdx)
			return c
		}
	}
	source, moved := c[from], fromRegister && isMove(inst.Op)
	if s, stored := slotOf(inst, 0); stored {
		maps.DeleteFunc(c, func(_ uint64, other slot) bool {
			return other.offset < s.offset+int64(s.size) && s.offset < other.offset+int64(other.size)
		})
		if moved && s.size <= wordSize {
			c[from] = s
		}
	}
	if toRegister {
		delete(c, to)
		if s, loaded := slotOf(inst, 1); loaded && isMove(inst.Op) && s.size <= wordSize {
			c[to] = s
		} else if moved && source.size > 0 {
			c[to] = source
		}
	}
	return c
}

func isMove(op x86asm.Op) bool {
	return op == x86asm.MOV || op == x86asm.MOVZX || op == x86asm.MOVSD_XMM || op == x86asm.MOVSS || op == x86asm.MOVUPS
}

func slotOf(inst reloc.Inst, arg int) (slot, bool) {
	mem, ok := inst.Args[arg].(x86asm.Mem)
	return slot{mem.Disp, inst.MemBytes}, ok && mem.Base == x86asm.RSP && mem.Index == 0
}

// registerNumber returns the DWARF number of the register that an operand is part of.
func registerNumber(arg x86asm.Arg) (uint64, bool) {
	dwarf := [...]uint64{0, 2, 1, 3, 7, 6, 4, 5, 8, 9, 10, 11, 12, 13, 14, 15}
	switch r, _ := arg.(x86asm.Reg); {
	case x86asm.AL <= r && r <= x86asm.BL:
		return dwarf[r-x86asm.AL], true
	case x86asm.AH <= r && r <= x86asm.R15B: // AH to BH, then SPB and the rest
		return dwarf[r-x86asm.AH], true
	case x86asm.AX <= r && r <= x86asm.R15:
		return dwarf[int(r-x86asm.AX)%len(dwarf)], true
	case x86asm.X0 <= r && r <= x86asm.X15:
		return regnum.AMD64_XMM0 + uint64(r-x86asm.X0), true
	}
	return 0, false
}

// keepingCopies runs change, which may write to the stack, and then updates the
// registers that held copies of what it changed.
func (st *still) keepingCopies(change func() error) error {
	fn := st.frames[0].Current.Fn
	if st.at.store == nil || fn == nil {
		return change()
	}
	code := make([]byte, fn.End-fn.Entry)
	if _, err := st.exe.ReadMemory(code, fn.Entry); err != nil {
		return err
	}
	read := func(s slot) []byte {
		value := make([]byte, s.size)
		_, _ = st.mem.ReadMemory(value, st.at.SP()+uint64(s.offset)) // what cannot be read cannot be changed
		return value
	}
	held := copiesAt(code, int(st.at.PC()-fn.Entry))
	old := map[uint64][]byte{}
	for number, s := range held {
		old[number] = read(s)
	}
	if err := change(); err != nil {
		return err
	}
	thread := st.newThread(st.at)
	for number, s := range held {
		register, now := st.frames[0].Regs.Bytes(number), read(s)
		if bytes.Equal(now, old[number]) || !bytes.HasPrefix(register, old[number]) {
			continue
		}
		updated := append(now, register[len(now):]...)
		if err := thread.SetReg(number, &op.DwarfRegister{Uint64Val: binary.LittleEndian.Uint64(updated), Bytes: updated}); err != nil {
			return err
		}
	}
	return nil
}
