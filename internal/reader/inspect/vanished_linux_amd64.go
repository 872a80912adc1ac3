package inspect

import (
	"cmp"
	"debug/dwarf"
	"fmt"
	"go/token"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/reader/debuginfo"
)

// An inlined call whose work is folded, shared or unused leaves no trace in the binary. So
// a function that only calculates takes a breakpoint only if each call that the source makes
// by its name is still there, inlined or not.

var (
	closure          = regexp.MustCompile(`\.func\d+(\.\d+)*$`)
	generatedByTools = regexp.MustCompile(`(^|/)(_cgo_\w+|_testmain)\.go$`)
)

// A callCheck follows the calls of a function, and those of its callers that may have vanished with them.
type callCheck struct {
	finder
	seen map[dwarf.Offset]bool
}

// checkCalls fails if calls of a site's function may have vanished.
func (f finder) checkCalls(at site) error {
	return callCheck{f, map[dwarf.Offset]bool{}}.function(at.frame.Call.File, instanceOf(at.frame.Call.Fn), at.frame.Current.Fn)
}

// function takes any copy of one, in compiled.
func (f callCheck) function(file string, instance dwarf.Offset, compiled *proc.Function) (err error) {
	origin, name := f.originOf(instance), f.nameOf(instance)
	if f.seen[origin] || !isOptimised(compiled) || !f.mayVanish(instance, compiled, len(f.seen) > 0) {
		return nil
	}
	f.seen[origin] = true
	if wrapper := f.emptiedWrapper(name); wrapper != "" {
		return &inexactError{"has left no code for its call in " + wrapper}
	}
	base, inlined := baseName(name), f.isInlined(origin)
	for _, other := range f.info.Sources {
		near := path.Dir(other) == path.Dir(file)
		if path.Ext(other) != ".go" || !near && (!token.IsExported(base) || !f.mayUse(other, file)) {
			continue
		}
		calls, known := f.callsIn(other)
		if !known && (inlined || compiled.ReceiverName() != "") && (near || !f.libraries.contains(other)) && !generatedByTools.MatchString(other) {
			return &inexactError{"only calculates, and its host lacks the source that would show whether all of its calls are still there"}
		}
		for _, call := range calls[base] {
			if !inlined && f.isCalledAt(other, call[0], name) {
				return nil // so it cannot be inlined
			}
			if err == nil {
				err = f.call(other, call, base, calls)
			}
			if err != nil && inlined {
				return err
			}
		}
	}
	return err
}

func (s *symbols) isInlined(origin dwarf.Offset) bool {
	return slices.ContainsFunc(s.inlined, func(call debuginfo.InlinedCall) bool { return call.Callee == origin })
}

func (s *symbols) isCalledAt(file string, line int, callee string) bool {
	return slices.ContainsFunc(s.rowsIn(file)[line], func(r row) bool {
		return s.addressesIn(s.info.PCToFunc(r.pc), func(in instruction) bool { return in.callee == callee }) != nil
	})
}

// emptiedWrapper names a wrapper that the compiler made for a method, and in which its call has vanished.
func (f finder) emptiedWrapper(method string) string {
	base, plain := baseName(method), strings.NewReplacer("(*", "", ")", "", "-fm", "")
	for i := range f.info.Functions {
		wrapper := &f.info.Functions[i]
		if !wrapper.Trampoline || wrapper.Entry == 0 || f.moduleOf(wrapper) != f.symbols || !strings.HasSuffix(strings.TrimSuffix(wrapper.Name, "-fm"), "."+base) {
			continue
		}
		if wrapped := plain.Replace(wrapper.Name); wrapped != plain.Replace(method) && f.function(wrapped) != nil {
			continue
		}
		fn, err := f.analyse(wrapper)
		if err == nil && len(fn.instances) == 1 && !slices.ContainsFunc(fn.code, func(in instruction) bool {
			return in.lasts() || baseName(in.callee) == base
		}) {
			return displayName(wrapper)
		}
	}
	return ""
}

// callsIn returns placings.Calls, which it keeps for longer than a digest lasts.
func (f finder) callsIn(file string) (calls map[string][][2]int, known bool) {
	if calls, known = f.calls[file]; known {
		return calls, calls != nil
	}
	if noted, ok := annotation(f.annotations, file); ok || f.annotations != nil { // a file that is not noted has no code
		calls = map[string][][2]int{}
		maps.Copy(calls, noted.Calls)
	} else {
		calls = f.source(file).Calls
	}
	if f.calls == nil {
		f.calls = map[string]map[string][][2]int{}
	}
	f.calls[file] = calls
	return calls, calls != nil
}

// mayUse rules out a library as a user of the program's own code, and the standard library as one of any other.
func (f finder) mayUse(user, file string) bool {
	standard := func(file string) bool { return strings.HasPrefix(f.fixedPart(file), "src/") }
	return !f.libraries.contains(user) || f.libraries.contains(file) && (!standard(user) || standard(file))
}

// call looks for a line's calls of a name, in each copy of the function that they are in.
func (f callCheck) call(file string, call [2]int, callee string, calls map[string][][2]int) error {
	line, begins := call[0], call[1]
	var wanted callCount
	for name, list := range calls {
		for _, other := range list {
			if other == call {
				wanted.add(name == callee)
			}
		}
	}
	vanished := &inexactError{fmt.Sprintf("has left no code for its call at %s:%d", path.Base(file), line)}
	pcs := f.inlinedCallsOn(file, line)
	for on := cmp.Or(begins, line); on <= line; on++ {
		for _, r := range f.rowsIn(file)[on] {
			pcs = append(pcs, r.pc)
		}
	}
	if begins == 0 && len(pcs) == 0 { // the value of a global, which the compiler has worked out itself
		return vanished
	}
	holders := map[*proc.Function]bool{nil: true}
	for _, pc := range pcs {
		compiled := f.info.PCToFunc(pc)
		if holders[compiled] {
			continue
		}
		holders[compiled] = true
		fn, err := f.analyse(compiled)
		if err != nil {
			return err
		}
		for offset, instance := range fn.instances {
			whole := offset == instanceOf(compiled)
			if begins == 0 && !whole || begins != 0 && (whole && compiled.Trampoline || f.declarationLine(offset) != begins) {
				continue
			}
			// A call through an interface has no name, and counts if no other is missing.
			found, unnamed := fn.countCalls(instance, line, callee)
			if found.named < wanted.named && (found.named+unnamed < wanted.named || found.all < wanted.all) {
				return vanished
			}
			if err := f.function(file, offset, compiled); err != nil {
				return err
			}
		}
	}
	return nil
}

// A callCount counts the calls on a line, and those of them that are of some name.
type callCount struct{ all, named int }

func (t *callCount) add(named bool) {
	if t.all++; named {
		t.named++
	}
}

// mayVanish reports whether a function could be inlined with no trace. It must not begin with
// a call, and if it is a caller it must make none, as it has some code already.
func (f finder) mayVanish(instance dwarf.Offset, compiled *proc.Function, isCaller bool) bool {
	fn, err := f.analyse(compiled)
	if name := f.nameOf(instance); err != nil || fn.code == nil || rangeParent(name) != name || closure.MatchString(name) {
		return false
	}
	body, _ := f.afterPrologue(compiled)
	c := fn.copyOf(instance, "", wholeCopy, body)
	first := slices.IndexFunc(c.anchors, func(i int) bool { return c.code[i].lasts() || !isCaller && c.forks(i) })
	if first >= 0 && c.code[c.anchors[first]].lasts() {
		return false
	}
	// One that is inlined nowhere may have vanished everywhere, and be kept only as a value or for an interface.
	return f.isInlined(f.originOf(instance)) || !slices.ContainsFunc(c.code, func(in instruction) bool { return in.isLandmark() })
}

// countCalls counts the calls that an instance makes on a line, inlined or not.
func (f *function) countCalls(instance *godwarf.Tree, line int, callee string) (found callCount, unnamed int) {
	for parts := slices.Clone(instance.Children); len(parts) > 0; parts = parts[1:] {
		if on, _ := parts[0].Val(dwarf.AttrCallLine).(int64); int(on) == line {
			found.add(baseName(f.symbols.nameOf(parts[0].Offset)) == callee)
		} else { // a block, or the body of a range-over-func loop
			parts = append(parts, parts[0].Children...)
		}
	}
	for i, in := range f.code {
		if (in.lasts() || baseName(in.callee) == callee) && f.lineAt(instance, i) == line {
			if found.add(baseName(in.callee) == callee); in.callee == "" {
				unnamed++
			}
		}
	}
	return found, unnamed
}

// nameOf returns the name of a function, or of the one that an instance is a copy of.
func (s *symbols) nameOf(instance dwarf.Offset) string {
	name, _ := s.inherited(instance, dwarf.AttrName).(string)
	return name
}

// baseName leaves out a function's package, receiver and type arguments.
func baseName(name string) string {
	name = strings.ReplaceAll(displayName(&proc.Function{Name: name}), "[...]", "")
	name, _, _ = strings.Cut(name[strings.LastIndex(name, "/")+1:], "[")
	return name[strings.LastIndex(name, ".")+1:]
}
