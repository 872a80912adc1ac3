// Package machine decodes a build's functions: what each instruction does, and where control can go from it.
// What it returns is shared, and must not be changed.
package machine

import (
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/inject/x86"
	"lull.example/lull/internal/reader/symbols"
)

const wordSize = 8

// A File is a build's executable with its plugins, by the addresses of the symbols.
type File interface {
	// ReadMemory reads code.
	ReadMemory(buf []byte, addr uint64) (int, error)
	// PointerAt reads an address from the constant data.
	PointerAt(addr uint64) uint64
}

// A Program decodes the functions of one build. It is safe for concurrent use.
type Program struct {
	table    *symbols.Table
	file     File
	code     memo.Map[*symbols.Func, Code]
	outlines memo.Map[*symbols.Func, Outline]
}

// NewProgram decodes nothing yet.
func NewProgram(table *symbols.Table, file File) *Program {
	p := &Program{table: table, file: file}
	p.code.Limit, p.outlines.Limit = 512, 1<<15
	return p
}

// Code returns a compiled function's instructions, or nil if they cannot all be decoded.
func (p *Program) Code(fn *symbols.Func) Code {
	return p.code.Share(fn, func() Code { return p.decode(fn) })
}

func (p *Program) bytesOf(fn *symbols.Func) []byte {
	bytes := make([]byte, fn.End-fn.Entry)
	if _, err := p.file.ReadMemory(bytes, fn.Entry); err != nil {
		return nil
	}
	return bytes
}

// A Call is an instruction that leads to another function.
type Call struct {
	PC uint64
	// Target is zero if the address is in the register Through.
	Target  uint64
	Through cond.Register
	// IsTail says that it is a jump, so the other function returns in this one's place.
	IsTail bool
}

// Callee returns the function that a direct call leads to, or nil.
func (p *Program) Callee(call Call) *symbols.Func {
	if call.Target == 0 {
		return nil
	}
	return p.table.FuncAt(call.Target)
}

// FuncValue returns the function whose value an instruction names, or nil.
func (p *Program) FuncValue(in *Instruction) *symbols.Func {
	if in.Global == 0 || !in.IsFixed {
		return nil
	}
	return p.table.FuncAt(p.file.PointerAt(in.Global))
}

// An Outline is what a function has to do with others. It is far smaller than its Code.
type Outline struct {
	Calls []Call
	// Closures has the functions of the closures that it makes, but for those that capture nothing.
	Closures []*symbols.Func
}

// Outline returns that of a compiled function, as far as it can be decoded.
func (p *Program) Outline(fn *symbols.Func) Outline {
	return p.outlines.Get(fn, func() (o Outline) {
		for pc, bytes := fn.Entry, p.bytesOf(fn); len(bytes) > 0; {
			inst, err := x86.Decode(bytes)
			if err != nil {
				break
			}
			if call := transferOf(inst, pc, fn); call.PC != 0 {
				o.Calls = append(o.Calls, call)
			} else if addr := addressLoaded(inst, pc); addr != 0 {
				if closure := p.table.FuncAt(addr); closure != nil && closure.Entry == addr {
					o.Closures = append(o.Closures, closure)
				}
			}
			pc, bytes = pc+uint64(inst.Len), bytes[inst.Len:]
		}
		return o
	})
}
