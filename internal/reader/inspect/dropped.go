package inspect

import (
	"errors"
	"go/types"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/variables"
)

var errDropped = errors.New("optimised away until a later line assigns it")

var errMerged = errors.New("optimised away until a later line, whose store the compiler may have made early")

func (s *scope) storesIn(file string) []history.Store {
	return s.process.finder(s.tables).Digest(file).Stores
}

// registersOf returns the general ones of the innermost frame.
func (s *scope) registersOf(top stack.Frame) map[machine.Cell]uint64 {
	registers := map[machine.Cell]uint64{}
	for number, value := range top.Regs.General {
		registers[machine.Cell{Kind: machine.Register, At: int64(number)}] = s.mem.ToProcess(value)
	}
	return registers
}

// addressOf reports false if it is no longer known where an instruction of the innermost frame has read or written.
func (s *scope) addressOf(a variables.Access, top stack.Frame) (uint64, bool) {
	switch {
	case a.To.Kind == machine.Slot:
		return top.CFA + uint64(a.To.At), true
	case a.Global != 0:
		return s.mem.ToProcess(a.Global), true
	}
	addr, ok := a.Operand.Address(s.registersOf(top))
	return addr, ok && !a.IsLost
}

// A doubter finds the memory that may not be as the source has it, while a frame is the innermost. It works in the stub's
// language: with constants for a reader, and with code for a condition that is being set.
type doubter struct {
	cfa      *cond.Expr
	outside  [2]cond.Span // all but the frame
	register func(number int) *cond.Expr
	global   func(addr uint64) *cond.Expr
	word     func(addr *cond.Expr) *cond.Expr // nil if it is not known
	doubt    func(span cond.Span, why error)
}

const userAddresses = 1 << 47

// hideDoubted hides that memory from a reader, and notes which memory is unsettled.
func (s *scope) hideDoubted(top stack.Frame) {
	value := func(constants *cond.Expr) uint64 { return must.Get(new(cond.Machine).Eval(constants)) }
	d := doubter{
		cfa:      cond.Const(top.CFA),
		outside:  [2]cond.Span{{Addr: cond.Const(0), Size: top.SP}, {Addr: cond.Const(top.CFA), Size: userAddresses - top.CFA}},
		register: func(number int) *cond.Expr { return cond.Const(s.mem.ToProcess(top.Regs.General[number])) },
		global:   func(addr uint64) *cond.Expr { return cond.Const(s.mem.ToProcess(addr)) },
		word: func(addr *cond.Expr) *cond.Expr {
			if word, err := s.im.Word(value(addr)); err == nil {
				return cond.Const(word)
			}
			return nil
		},
		doubt: func(span cond.Span, why error) {
			if span.FitsOne {
				s.im.HideUnlessOne(value(span.Addr), span.Size, why)
			} else {
				s.im.Hide(value(span.Addr), span.Size, why)
			}
		},
	}
	s.findDoubts(top.At, d)
	d.doubt = func(span cond.Span, _ error) { s.im.Unsettle(value(span.Addr), span.Size) }
	s.findUnsettled(top.At, d)
}

// hideDoubtedAtBreakpoints serves a scope with no frame. The engineer has seen those goroutines at their lines, and expects the stores of the lines before.
func (s *scope) hideDoubtedAtBreakpoints() {
	im := s.image()
	for _, thread := range s.process.target.Parked() {
		st := s.process.newStill(s.tables)
		st.at = st.stacks.AtHit(thread)
		err := st.read(1, func() error {
			if st.frames[0].Regs != nil {
				s.hideDoubted(st.frames[0])
			}
			return nil
		})
		if err != nil {
			im.Unsettle(0, userAddresses)
		}
	}
}

// spansOf returns, for the stub, the memory that a search finds.
func (s *scope) spansOf(top stack.Frame, find func(pc uint64, d doubter)) (spans []cond.Span) {
	cfa := cond.Frame(int64(top.CFA - stack.ImaginedSP))
	find(top.At, doubter{
		cfa:      cfa,
		outside:  [2]cond.Span{{Addr: cond.Frame(-userAddresses), Size: userAddresses}, {Addr: cfa, Size: userAddresses}},
		register: func(number int) *cond.Expr { return cond.Reg(cond.Register(number)) },
		global: func(addr uint64) *cond.Expr {
			linked, _ := s.tables.exe.Linked(addr)
			return cond.Global(linked)
		},
		word:  func(addr *cond.Expr) *cond.Expr { return cond.Try(cond.Load(addr, wordSize), cond.Const(0)) },
		doubt: func(span cond.Span, _ error) { spans = append(spans, span) },
	})
	return spans
}

// privateSlots returns those of a variable that no store through a register can reach. An array's elements can be, with no pointer made.
func (s *scope) privateSlots(b *binding) (spans []cond.Span) {
	switch s.typeOf(b).Underlying().(type) {
	case *types.Array, *types.Struct:
		return nil
	}
	for _, p := range b.Pieces {
		if c := p.Cells[0]; s.tables.variables.IsPrivate(b.frame.At, c) {
			spans = append(spans, cond.Span{Addr: cond.Frame(int64(b.frame.address(c) - stack.ImaginedSP)), Size: uint64(p.Size())})
		}
	}
	return spans
}

func (s *scope) findDoubts(pc uint64, d doubter) {
	d.dropped(s.tables.variables.Overwriting(pc, s.storesIn))
	d.merged(s.tables.variables.Merged(pc, s.storesIn))
}

// findStale is findDoubts with none that is only a precaution: some line is short of a store.
// A store to a global counts only if that line names a global.
func (s *scope) findStale(pc uint64, d doubter) {
	ahead, merges := s.shortOfStores(pc, s.storesIn)
	if ahead == nil && merges == nil {
		return
	}
	if doubt := d.doubt; !s.isShortOfGlobal(pc) {
		d.doubt = func(span cond.Span, why error) {
			if !span.Addr.IsGlobal() {
				doubt(span, why)
			}
		}
	}
	d.dropped(ahead, true)
	d.merged(merges)
}

// shortOfStores returns the instructions around an address that may stand in for some stores which the code lacks.
func (s *scope) shortOfStores(pc uint64, stores func(file string) []history.Store) (ahead []*machine.Instruction, merges []variables.Merge) {
	if all, isShort := s.tables.variables.Overwriting(pc, stores); isShort {
		ahead = all
	}
	for _, m := range s.tables.variables.Merged(pc, stores) {
		if m.IsLikely {
			merges = append(merges, m)
		}
	}
	return ahead, merges
}

func (s *scope) isShortOfGlobal(pc uint64) bool {
	finder := s.process.finder(s.tables)
	for _, call := range s.tables.table.CallsAt(pc) {
		for name := range finder.Digest(call.File).Globals {
			ahead, merges := s.shortOfStores(pc, func(file string) []history.Store { return finder.Digest(file).Globals[name] })
			if ahead != nil || merges != nil {
				return true
			}
		}
	}
	return false
}

// findUnsettled finds the memory that only inference vouches for.
func (s *scope) findUnsettled(pc uint64, d doubter) {
	ahead, behind := s.tables.variables.Unsettled(pc)
	d.dropped(ahead, true)
	d.merged(behind)
}

func (d doubter) registers() map[machine.Cell]*cond.Expr {
	registers := map[machine.Cell]*cond.Expr{}
	for number := range cond.Registers {
		registers[machine.Cell{Kind: machine.Register, At: int64(number)}] = d.register(number)
	}
	return registers
}

// operand returns the address outside the frame that an instruction names, or nil if that is not known.
func (d doubter) operand(in *machine.Instruction, known map[machine.Cell]*cond.Expr) *cond.Expr {
	switch o := in.Operand; {
	case in.Global != 0:
		return d.global(in.Global)
	case known[o.Base] == nil:
	case o.Index == machine.Cell{}:
		return cond.Offset(known[o.Base], int64(o.Offset))
	case known[o.Index] != nil:
		return cond.Offset(cond.Add(known[o.Base], cond.Mul(known[o.Index], cond.Const(uint64(o.Scale)))), int64(o.Offset))
	}
	return nil
}

// merged doubts what a goroutine has just stored, if some of that may belong to a line that has yet to run.
func (d doubter) merged(merges []variables.Merge) {
	for _, m := range merges {
		addr := d.operand(m.Instruction, d.registers())
		if m.To.Kind == machine.Slot {
			addr = cond.Offset(d.cfa, m.To.At)
		} else if addr == nil || m.IsLost && m.Global == 0 { // it may be anywhere but in this frame
			for _, span := range d.outside {
				d.doubt(span, errMerged)
			}
			continue
		}
		d.doubt(cond.Span{Addr: addr, Size: uint64(m.Size), FitsOne: !m.IsLikely}, errMerged)
	}
}

// dropped doubts what a goroutine is about to overwrite, if the compiler may have left out an earlier store for that reason.
func (d doubter) dropped(ahead []*machine.Instruction, inFrame bool) {
	if ahead == nil {
		return
	}
	// Following the moves and loads gives the addresses. A cell is nil once its value is not known.
	known, written := d.registers(), map[machine.Cell]bool{}
	for _, in := range ahead {
		addr := d.operand(in, known)
		if in.Stores && addr != nil {
			d.doubt(cond.Span{Addr: addr, Size: uint64(in.Size)}, errDropped)
		} else if inFrame && in.To.Kind == machine.Slot {
			d.doubt(cond.Span{Addr: cond.Offset(d.cfa, in.To.At), Size: uint64(in.Size)}, errDropped)
		}
		value := known[in.From]
		switch {
		case in.From.Kind == machine.Slot && !written[in.From]:
			value = d.word(cond.Offset(d.cfa, in.From.At))
		case in.Exposes.Kind == machine.Slot:
			value = cond.Offset(d.cfa, in.Exposes.At)
		case in.Operand.IsLoaded && addr != nil:
			value = d.word(addr)
		case in.Operand.IsResult:
			value = addr
		}
		if written[in.To] = true; in.To != (machine.Cell{}) {
			known[in.To] = value
		}
	}
}
