package inspect

import (
	"errors"

	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/variables"
)

var errDropped = errors.New("optimised away until a later line assigns it")

var errMerged = errors.New("optimised away until a later line, whose store the compiler may have made early")

// overwriting is variables.Finder.Overwriting, for the innermost frame.
func (s *scope) overwriting(top stack.Frame) (ahead []*machine.Instruction, inFrame bool) {
	return s.tables.variables.Overwriting(top.At, s.storesIn)
}

func (s *scope) storesIn(file string) []history.Store {
	return s.process.finder(s.tables).Digest(file).Stores
}

// mayHide reports whether some memory may not be as the source has it, while a frame is the innermost.
func (s *scope) mayHide(top stack.Frame) bool {
	ahead, _ := s.overwriting(top)
	return ahead != nil || len(s.tables.variables.Merged(top.At, s.storesIn)) > 0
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

// hideMerged hides what a goroutine has just stored, if some of that may belong to a line that has yet to run.
func (s *scope) hideMerged(top stack.Frame) {
	const userAddresses = 1 << 47
	for _, m := range s.tables.variables.Merged(top.At, s.storesIn) {
		switch addr, ok := s.addressOf(m.Access, top); {
		case !ok: // it may be anywhere but in this frame
			s.im.Hide(0, top.SP, errMerged)
			s.im.Hide(top.CFA, userAddresses-top.CFA, errMerged)
		case m.IsLikely:
			s.im.Hide(addr, uint64(m.Size), errMerged)
		default:
			s.im.HideUnlessOne(addr, uint64(m.Size), errMerged)
		}
	}
}

// hideDropped hides what a goroutine is about to overwrite, if the compiler may have left out an earlier store for that reason.
func (s *scope) hideDropped(top stack.Frame) {
	ahead, inFrame := s.overwriting(top)
	if ahead == nil {
		return
	}
	// Following the moves and loads gives the addresses. A cell is missing once its value is not known.
	known, written := s.registersOf(top), map[machine.Cell]bool{}
	for _, in := range ahead {
		addr, hasAddress := in.Operand.Address(known)
		if in.Global != 0 {
			addr, hasAddress = s.mem.ToProcess(in.Global), true
		}
		if in.Stores && hasAddress {
			s.im.Hide(addr, uint64(in.Size), errDropped)
		} else if inFrame && in.To.Kind == machine.Slot {
			s.im.Hide(top.CFA+uint64(in.To.At), uint64(in.Size), errDropped)
		}
		value, isKnown := known[in.From]
		switch {
		case in.From.Kind == machine.Slot && !written[in.From]:
			value, isKnown = s.wordAt(top.CFA + uint64(in.From.At))
		case in.Exposes.Kind == machine.Slot:
			value, isKnown = top.CFA+uint64(in.Exposes.At), true
		case in.Operand.IsLoaded && hasAddress:
			value, isKnown = s.wordAt(addr)
		case in.Operand.IsResult:
			value, isKnown = addr, hasAddress
		}
		delete(known, in.To)
		if written[in.To] = true; isKnown && in.To != (machine.Cell{}) {
			known[in.To] = value
		}
	}
}

func (s *scope) wordAt(addr uint64) (uint64, bool) {
	word, err := s.im.Word(addr)
	return word, err == nil
}
