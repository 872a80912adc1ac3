package locations

import (
	"github.com/go-delve/delve/pkg/dwarf/regnum"

	"lull.example/lull/internal/inject/trap/cond"
)

// crashSignals has a bit for each of Linux's signals that dumps core: QUIT, ILL, TRAP, ABRT, BUS, FPE, SEGV and SYS.
const crashSignals = 1<<3 | 1<<4 | 1<<5 | 1<<6 | 1<<7 | 1<<8 | 1<<11 | 1<<31

// fatalSignals are the functions through which a signal that is no panic ends the process, as a fault or an abort in C does.
// Each takes the signal's number first. It is also passed for other reasons, which a test of one of the runtime's variables tells apart.
var fatalSignals = []struct {
	function, variable string
	when               func(variable *cond.Expr) *cond.Expr
}{
	// With GOTRACEBACK=crash, every other thread then comes here to print its stack.
	{"runtime.fatalsignal", "runtime.crashing", func(crashing *cond.Expr) *cond.Expr { return cond.Not(cond.Load(crashing, 4)) }},
	// This is for each signal to a thread that C has started. Some do no harm, and C may have a handler for any.
	{"runtime.raisebadsignal", "runtime.fwdSig", func(handlers *cond.Expr) *cond.Expr {
		signal := cond.Extend(cond.Reg(regnum.AMD64_Rax), 4, false)
		isCrash := cond.BitAnd(cond.ShiftRight(cond.Const(crashSignals), signal, false), cond.Const(1))
		return cond.And(isCrash, cond.Not(cond.Load(cond.Add(handlers, cond.Mul(signal, cond.Const(8))), 8)))
	}},
}

// placeFatal places the functions that report a fatal error, and those of fatalSignals.
func (f Finder) placeFatal(names []string) (Placement, error) {
	found, err := f.placeFunction(names)
	if err != nil {
		return found, err
	}
	for _, way := range fatalSignals {
		variable := f.Table.Global(way.variable)
		if variable == nil || f.Table.Func(way.function) == nil {
			found.Note = "this version of Go lacks " + way.function + ", so a crash in C may be missed"
			continue
		}
		sites, err := f.Sites().Entries([]string{way.function})
		if err != nil {
			return found, err
		}
		for _, site := range sites {
			site.When = way.when(cond.Global(variable.Addr - variable.Module.Bias))
			found.Sites = append(found.Sites, site)
		}
	}
	return found, nil
}
