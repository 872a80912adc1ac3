package inspect

import (
	"fmt"
	"go/types"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/reader/locations"
	"lull.example/lull/internal/reader/memory"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/values"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// Here is what package private needs, to run a copy of a process and to have that read like any other.

// Target returns what the process is read from.
func (p *Process) Target() target.Process { return p.target }

// Through returns a process of the same build that is read from another target.
func (p *Process) Through(t target.Process) *Process { return p.build.Open(t) }

// Parts are those of one reading. They are for one goroutine.
type Parts struct {
	locations.Finder
	Memory *memory.View
	Stacks *stack.Reader
}

// Parts begins a reading.
func (p *Process) Parts() (Parts, error) {
	s, err := p.tables()
	if err != nil {
		return Parts{}, err
	}
	mem := p.newMemory()
	return Parts{Finder: p.finder(s), Memory: mem, Stacks: p.stacks(s, mem)}, nil
}

// Code returns the interpreter's view of the build.
func (p *Process) Code() (*interp.Program, error) {
	s, err := p.tables()
	if err != nil {
		return nil, err
	}
	return (&index{s, p}).Code()
}

// Outline returns what a host needs to run the build's code.
func (b *Build) Outline() (_ target.Outline, err error) {
	defer recoverInto(&err)
	s, err := b.load()
	if err != nil {
		return target.Outline{}, err
	}
	code, err := (&index{tables: s}).Code()
	if err != nil {
		return target.Outline{}, err
	}
	return code.Outline(func(structure string) (names []string) {
		if typ, ok := godwarf.ResolveTypedef(s.structureNamed(structure)).(*godwarf.StructType); ok {
			for _, field := range typ.Field {
				names = append(names, field.Name)
			}
		}
		return names
	}), nil
}

// ChainAtHit returns the chain of a thread that is parked at a breakpoint.
func (p *Process) ChainAtHit(hit trap.Hit) (chain token.Chain, err error) {
	st, err := p.stillAtHit(hit)
	if err != nil {
		return chain, err
	}
	err = st.read(MaxFrames, func() (err error) {
		chain, err = st.trace(st.contexts)
		return err
	})
	return chain, err
}

// A Witness is a target.Process that can say how each value is known, from the memory that is read for it.
type Witness interface {
	// Begin starts on a value that is in a frame of the goroutine whose g is at an address, or with zero in none.
	Begin(g uint64)
	// Vouch says that some memory never changes.
	Vouch(addr, size uint64)
	// LookAway leaves out what is read until its result is called.
	LookAway() (back func())
	// Basis ends the value.
	Basis(api.Variable) api.Basis
}

// noWitness is for a process that is no private copy.
type noWitness struct{}

func (noWitness) Begin(uint64)                 {}
func (noWitness) Vouch(_, _ uint64)            {}
func (noWitness) LookAway() func()             { return func() {} }
func (noWitness) Basis(api.Variable) api.Basis { return "" }

func (s *scope) witness() Witness {
	if w, ok := s.process.target.(Witness); ok {
		return w
	}
	return noWitness{}
}

// judging begins the reading of one value, and returns what ends it.
func (s *scope) judging() func(api.Variable) api.Basis {
	w := s.witness()
	w.Begin(s.image().Goroutine)
	return w.Basis
}

// A Spot is the memory that an expression names.
type Spot struct {
	Addr, Size uint64
	typ        types.Type
	isInStack  bool
}

// SpotOf fails unless every assignment to the variable, or part of one, must write the same memory.
func (p *Process) SpotOf(place api.Place, source string) (spot Spot, err error) {
	source = strings.TrimSpace(source)
	if _, err := expr.Parse(source); err != nil {
		return spot, err
	}
	err = p.inScope(place, func(s *scope) error {
		e, v, err := s.evaluate(source, nil)
		switch {
		case err != nil:
			return err
		case !e.IsAssignable() || v.Size() == 0:
			return fmt.Errorf("%s is not a variable or a part of one, so nothing writes it", source)
		case v.Absent:
			return fmt.Errorf("%s is not in its map, so it has no memory to watch", source)
		case len(s.frames) > 0 && (expr.IsTemporary(v.Addr) || e.FirstInferred() != "" && s.still.owner.Stack.Contains(v.Addr)):
			return fmt.Errorf("the optimised code does not keep %s in one place, so its writes cannot be watched: %s", source, s.frames[0].advice())
		}
		spot = Spot{Addr: v.Addr, Size: v.Size(), typ: v.Type, isInStack: len(s.frames) > 0 && s.still.owner.Stack.Contains(v.Addr)}
		return nil
	})
	return spot, err
}

// Describe shows what is in a spot, which may have moved with its stack.
func (p *Process) Describe(spot Spot, name string) (v api.Variable, err error) {
	err = p.inScope(api.Place{}, func(s *scope) error {
		judge := s.judging()
		v = s.renderer().Describe(s.image().At(spot.typ, spot.Addr), "", values.Limits{Width: maxLocalLine, Text: values.ShortText, Nest: 2})
		v.Name, v.Basis = name, judge(v)
		return nil
	})
	return v, err
}

// SimpleValues returns, for some of a goroutine's innermost frames of the program's own code, the numbers, booleans and strings that lie in each.
// The goroutine may be the one at a hit.
func (p *Process) SimpleValues(g uint64, hit trap.Hit, most int) (frames []map[string]string) {
	var list []api.Frame
	if thread, err := p.target.Thread(hit); err == nil && thread.Registers.G() == g {
		segment, _ := p.AtHit(hit, api.Detail{}) // what cannot be read is not compared
		list = segment.Frames
	} else if records, err := p.CallRecords(); err == nil {
		if chain, err := records.Trace(g); err == nil && len(chain.Goroutines) > 0 {
			list, _ = p.Frames(chain.Goroutines[0], api.Detail{})
		}
	}
	for _, frame := range list {
		if frame.Library || frame.Place.G != g || len(frames) == most {
			continue
		}
		simple := map[string]string{}
		locals, _ := p.Locals(frame.Place)
		for _, v := range locals {
			if v.Unavailable || v.Inferred || types.Universe.Lookup(v.Type) == nil || v.Type == "error" || v.Type == "any" || v.Type == "uintptr" {
				continue
			}
			if spot, err := p.SpotOf(frame.Place, v.Name); err == nil && spot.isInStack {
				simple[v.Name] = v.Value
			}
		}
		frames = append(frames, simple)
	}
	return frames
}
