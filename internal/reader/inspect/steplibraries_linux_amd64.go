package inspect

import (
	"debug/dwarf"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/regnum"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/target"
)

// A step needs to know two things about a dependency that it has never heard of: whether
// it is a client, and whether one of its handlers answers a request or only passes it on.

// isClient reports whether a breakpoint is in a dependency that may make a remote call.
func (s *symbols) isClient(bp *proc.Breakpoint) bool {
	fn := s.info.PCToFunc(bp.Addr)
	if fn == nil || s.isOwnCode(fn, bp.File) {
		return false
	}
	for _, dep := range s.exe.info.Deps {
		inlined := strings.Contains(bp.File, target.EscapeModule(dep.Path)+"@") || strings.Contains(bp.File, "/vendor/"+dep.Path+"/")
		if within := isOfModule(fn, dep.Path); (within || inlined) && s.makesCalls(dep.Path) || within && slices.Contains(s.parameters(fn), "context.Context") {
			return true
		}
	}
	return false
}

func isOfModule(fn *proc.Function, module string) bool {
	rest, ok := strings.CutPrefix(strings.ReplaceAll(fn.Name, "%2e", "."), module)
	return ok && (strings.HasPrefix(rest, ".") || strings.HasPrefix(rest, "/"))
}

// makesCalls reports whether a module seems to call net/http or gRPC. It looks for the bytes of such a call.
func (s *symbols) makesCalls(module string) bool {
	if makes, known := s.clients[module]; known {
		return makes
	}
	if s.clients == nil {
		s.clients = map[string]bool{}
	}
	s.clients[module] = slices.ContainsFunc(s.info.Functions, func(fn proc.Function) bool {
		if fn.Entry == 0 || !isOfModule(&fn, module) {
			return false
		}
		const call, callSize = 0xe8, 5
		code := make([]byte, fn.End-fn.Entry)
		_, _ = s.exe.ReadMemory(code, fn.Entry) // zeros call nothing
		for i := 0; i+callSize <= len(code); i++ {
			if code[i] != call {
				continue
			}
			to := fn.Entry + uint64(i+callSize) + uint64(int32(binary.LittleEndian.Uint32(code[i+1:])))
			if callee := s.info.PCToFunc(to); callee != nil && callee.Entry == to && (strings.HasPrefix(callee.Name, "net/http.") || strings.HasPrefix(callee.Name, grpc)) {
				return true
			}
		}
		return false
	})
	return s.clients[module]
}

// isHTTPHandler takes the names of the types of a function's receiver and parameters.
func isHTTPHandler(types []string) bool {
	return len(types) >= 2 && len(types) <= 3 && slices.Equal(types[len(types)-2:], []string{"net/http.ResponseWriter", "*net/http.Request"})
}

// answersItself reports whether an HTTP handler has no other to pass a request on to: none is within
// reach of its receiver, or of its variables. That errs towards saying no.
func (s *symbols) answersItself(fn *proc.Function) bool {
	analysed, err := s.analyse(fn)
	if err != nil || !isHTTPHandler(s.parameters(fn)) {
		return false
	}
	seen := map[godwarf.Type]bool{}
	var mayServe func(godwarf.Type) bool
	mayServe = func(typ godwarf.Type) bool {
		name := typ.Common().Name
		if seen[typ] || name == "*net/http.Request" || name == "net/http.ResponseWriter" {
			return false
		}
		seen[typ] = true
		switch t := godwarf.ResolveTypedef(typ).(type) {
		case *godwarf.FuncType:
			return strings.Contains(t.String()+name, "http.") || strings.Contains(name, "Handle") || strings.Contains(t.String()+name, "Context")
		case *godwarf.InterfaceType:
			return strings.Contains(name, "Handle") || strings.Contains(name, "Route") || name == "interface {}"
		case *godwarf.PtrType:
			return mayServe(t.Type)
		case *godwarf.SliceType:
			return mayServe(t.ElemType)
		case *godwarf.ArrayType:
			return mayServe(t.Type)
		case *godwarf.MapType:
			return mayServe(t.ElemType)
		case *godwarf.StructType:
			return slices.ContainsFunc(t.Field, func(f *godwarf.StructField) bool { return mayServe(f.Type) })
		}
		return false
	}
	return !slices.ContainsFunc(declarations(analysed.instances[instanceOf(fn)]), func(variable *godwarf.Tree) bool {
		typ, err := variable.Type(dwarfOfImage(analysed.symbols.image), 0, map[dwarf.Offset]godwarf.Type{})
		return err != nil || mayServe(typ)
	})
}

// headerWriters begin a reply, in each copy of each version of HTTP.
var headerWriters = []string{
	"net/http.(*response).WriteHeader", "net/http.(*http2responseWriterState).writeHeader",
	"net/http/internal/http2.(*responseWriterState).writeHeader", "golang.org/x/net/http2.(*responseWriterState).writeHeader",
}

// watchLibraryHandlers plans to stop at the start of a dependency's function that answers a request itself.
// If none is known to, and none of the program's own runs, the step stops in the one that begins the reply.
func (s *Step) watchLibraryHandlers(st *still) {
	s.watchEntry(st.function("net/http.HandlerFunc.ServeHTTP"), func(st *still) (Progress, error) {
		entry, _ := st.mem.word(st.at.regs.General[regnum.AMD64_Rax])
		if fn := st.unwrapped(st.info.PCToFunc(entry)); fn != nil && !st.isOwn(st.fileOf(fn)) && !isGenerated(st.fileOf(fn)) && st.answersItself(fn) {
			s.watchEntry(fn, s.inSameCall(func(*still) (Progress, error) { return Arrived, nil }))
		}
		return Going, nil
	})
	for _, name := range headerWriters {
		s.watchEntry(st.function(name), s.inSameCall(func(st *still) (Progress, error) {
			depth := slices.IndexFunc(st.frames, func(f proc.Stackframe) bool {
				return !isPlumbing(f) && f.Call.Fn != nil && isHTTPHandler(st.parameters(f.Call.Fn))
			})
			if depth > 0 {
				s.places, s.watches = st.returnTo(depth), nil
				s.advance = s.inSameCall(func(*still) (Progress, error) { return Arrived, nil })
			}
			return Going, nil
		}))
	}
}

// unwrapped returns the method that a method value's wrapper calls, or else the function itself.
func (s *symbols) unwrapped(fn *proc.Function) *proc.Function {
	if fn != nil && strings.HasSuffix(fn.Name, "-fm") {
		return s.function(strings.TrimSuffix(fn.Name, "-fm"))
	}
	return fn
}
