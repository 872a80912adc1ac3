package copier

import (
	"debug/buildinfo"
	"debug/elf"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/base/keyhash"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/symtab"
	"lull.example/lull/internal/image"
)

// A program says where one build keeps the runtime's tables. Its addresses are the
// file's: a process adds its load bias.
type program struct {
	info       *debug.BuildInfo
	entry      uint64
	loaded     image.Range      // all of the executable
	constant   []image.Range    // what a reader can take from the file
	unwritable []elf.ProgHeader // the segments that are not even relocated
	own        []string         // the paths of the modules that are the program's own

	text, functions, funcData uint64
	types, typesEnd, module   uint64
	allGoroutines, maxProcs   uint64
	phase, cycles             uint64 // of the collector; cycles is 0 in a plain build
	seeds                     keyhash.Seeds
	stateNames                goruntime.StateNames
	heap, gAllocator          image.Range

	goroutines atomic.Pointer[goruntime.G] // once a process has been read
	arenas     atomic.Uint64               // the address of the heap's table of arenas, once it has been found

	mu     sync.Mutex
	learnt weak.Pointer[learnt]
}

// learnt is what has been decoded from a build's tables. It lasts while a process runs the build.
type learnt struct {
	// executable can be read after its processes have ended. The collector closes it.
	executable atomic.Pointer[os.File]
	roots      atomic.Pointer[image.Roots]
	frames     sync.Map // of *frameShape, by address
	calls      sync.Map // of []functab.Call, by address
	shapes     sync.Map // of *shape, by the address of the type
	interfaces sync.Map // of dynamicType, by the first word of an interface
	unlocks    sync.Map // of unlocker, by an address in the function
	starts     sync.Map // of the names of goroutines' first functions, by address
	places     sync.Map // the breakpoints at which a thread has been copied, by address
	bytes      atomic.Int64
}

// mayLearn reports whether something of a size, which has just been decoded, is sound and may be kept for later copies.
func (c *copying) mayLearn(bytes int) bool {
	const entryBytes, most = 128, 64 << 20
	return !c.tables.failed && !c.limit.Spent() && c.learnt.bytes.Add(int64(entryBytes+bytes)) <= most
}

var programs memo.Weak[program]

func readProgram(exe io.ReaderAt) (*program, error) {
	file, err := elf.NewFile(exe)
	if err != nil {
		return nil, err
	}
	info, err := buildinfo.Read(exe)
	if err != nil {
		return nil, err
	}
	p := &program{info: info, entry: file.Entry, own: []string{"main", info.Path, info.Main.Path}}
	for _, dep := range info.Deps {
		if source := dep.Replace; source != nil && (source.Version == "" || source.Version == "(devel)") || dep.Version == "(devel)" {
			p.own = append(p.own, dep.Path)
		}
	}
	var loads []image.Range
	for _, segment := range file.Progs {
		r := image.Range{Addr: segment.Vaddr, Size: segment.Memsz}
		if segment.Type == elf.PT_LOAD {
			loads = append(loads, r)
		}
		isUnwritable := segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_W == 0
		if isUnwritable {
			p.unwritable = append(p.unwritable, segment.ProgHeader)
		}
		if isUnwritable || segment.Type == elf.PT_GNU_RELRO {
			p.constant = append(p.constant, r)
		}
	}
	if loads = image.Merge(loads); len(loads) == 0 {
		return nil, elf.ErrNoSymbols
	}
	p.loaded = image.Range{Addr: loads[0].Addr, Size: loads[len(loads)-1].End() - loads[0].Addr}
	return p, p.findTables(file)
}

func (p *program) findTables(file *elf.File) error {
	symbols, names, err := symtab.Sections(file)
	if err != nil {
		return err
	}
	var table symtab.Table
	if table.Symbols, err = symbols.Data(); err == nil {
		table.Names, err = names.Data()
	}
	if err != nil {
		return err
	}
	type place struct {
		name string
		addr *uint64
	}
	wanted := []place{
		{"runtime.text", &p.text}, {"runtime.pclntab", &p.functions}, {"go:func.*", &p.funcData},
		{"runtime.types", &p.types}, {"runtime.etypes", &p.typesEnd}, {"runtime.firstmoduledata", &p.module},
		{"runtime.allgs", &p.allGoroutines}, {"runtime.mheap_", &p.heap.Addr},
		{"runtime.gcphase", &p.phase}, {goruntime.GAllocator, &p.gAllocator.Addr},
	}
	const maps = "internal/runtime/maps." // since Go 1.27
	all := append([]place{
		{"runtime.lullCycles", &p.cycles}, {"runtime.gomaxprocs", &p.maxProcs},
		{"runtime.gStatusStrings", &p.stateNames.Statuses}, {"runtime.waitReasonStrings", &p.stateNames.Reasons},
		{"runtime.useAeshash", &p.seeds.UsesAES}, {"runtime.aeskeysched", &p.seeds.Schedule}, {"runtime.hashkey", &p.seeds.Fallback},
		{maps + "MinAeshashSize", &p.seeds.UsesAES}, {maps + "UseAeshash", &p.seeds.UsesAES}, {maps + "aeskeysched", &p.seeds.Schedule}, {maps + "hashkey", &p.seeds.Fallback},
	}, wanted...)
	for symbol := range table.All() {
		if elf.ST_TYPE(symbol.Info) == elf.STT_FUNC && symbol.Size > 0 && p.text != 0 {
			if p.gAllocator.Size == 0 && table.IsNamed(symbol, goruntime.GAllocator) {
				p.gAllocator = image.Range{Addr: symbol.Value, Size: symbol.Size}
			}
			continue
		}
		for _, w := range all {
			if table.IsNamed(symbol, w.name) {
				if *w.addr = symbol.Value; w.addr == &p.heap.Addr {
					p.heap.Size = symbol.Size
				}
			}
		}
	}
	for _, w := range wanted {
		if *w.addr == 0 {
			return fmt.Errorf("the binary has no symbol %s", w.name)
		}
	}
	return nil
}

// fixedGlobals never change once a program has started.
func (p *program) fixedGlobals() []image.Range {
	return []image.Range{{Addr: p.module, Size: moduleBytes}, {Addr: p.seeds.UsesAES, Size: 1}, {Addr: p.seeds.Schedule, Size: 128}, {Addr: p.seeds.Fallback, Size: 32}}
}

// countsOfCollector say how many collections have begun, and whether one is under way.
func (p *program) countsOfCollector() []image.Range {
	return []image.Range{{Addr: p.phase, Size: 4}, {Addr: p.cycles, Size: 4}}
}

// layoutOfG reads a process that has been relocated.
func (p *Process) layoutOfG() (*goruntime.G, error) {
	if g := p.goroutines.Load(); g != nil {
		return g, nil
	}
	g, err := goruntime.ReadG(p.now(), p.gAllocator.Addr+p.bias, p.gAllocator.End()+p.bias, p.types+p.bias)
	if err != nil {
		return nil, err
	}
	p.goroutines.Store(&g)
	return &g, nil
}

func (p *program) share() *learnt {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.learnt.Value()
	if l == nil {
		l = new(learnt)
		p.learnt = weak.Make(l)
	}
	return l
}

// owns reports whether a function is the program's own, and not a library's.
func (p *program) owns(function string) bool {
	return slices.ContainsFunc(p.own, func(path string) bool {
		rest, found := strings.CutPrefix(function, path)
		return found && path != "" && (strings.HasPrefix(rest, ".") || strings.HasPrefix(rest, "/"))
	})
}

// isConstant reports whether an address of the process never changes.
func (p *Process) isConstant(addr uint64) bool {
	addr -= p.bias
	return p.loaded.Contains(addr) && slices.ContainsFunc(p.constant, func(r image.Range) bool { return r.Contains(addr) })
}
