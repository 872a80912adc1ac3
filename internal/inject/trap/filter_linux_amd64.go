package trap

import (
	"debug/elf"
	"fmt"
	"io"
	"unsafe"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
	"lull.example/lull/internal/token/abi"
)

// filter returns the condition that stands for b's Owner and G, or nil.
func (b Breakpoint) filter(exe io.ReaderAt) (*cond.Expr, error) {
	var filter *cond.Expr
	if b.G != 0 {
		filter = cond.Equal(cond.Reg(cond.G), cond.Const(b.G))
	}
	if b.Owner == 0 {
		return filter, nil
	}
	woven, err := locateRecords(exe)
	if err != nil {
		return nil, fmt.Errorf("cannot tell whose a request is: %w", err)
	}
	tag := cond.Load(cond.Offset(cond.Reg(cond.G), int64(woven.TagOffset)), 4)
	return both(filter, cond.Equal(tag, cond.Const(uint64(b.Owner)))), nil
}

func locateRecords(exe io.ReaderAt) (token.Binary, error) {
	f, err := elf.NewFile(exe)
	if err != nil {
		return token.Binary{}, fmt.Errorf("read the program: %w", err)
	}
	return token.Locate(f)
}

// locateHolds tells the stub how to hold a reply, and reports whether it can.
func (p *Process) locateHolds(exe io.ReaderAt) bool {
	if p.header.gHold != 0 {
		return true
	}
	woven, err := locateRecords(exe)
	if err != nil {
		return false
	}
	var state abi.LullG
	start := woven.TagOffset - uint64(unsafe.Offsetof(state.Tag))
	p.header.gServing = start + uint64(unsafe.Offsetof(state.Serving))
	p.header.gHold = start + uint64(unsafe.Offsetof(state.Hold))
	return true
}

// both is x && y, where nil is true.
func both(x, y *cond.Expr) *cond.Expr {
	switch {
	case x == nil:
		return y
	case y == nil:
		return x
	}
	return cond.And(x, y)
}
