package inspect

import (
	"archive/zip"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/reader/debuginfo"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/values"
	"lull.example/lull/internal/target"
)

// symbols is all that is known of one build from its DWARF.
type symbols struct {
	exe        *executable
	image      *proc.Image
	modules    []*symbols // the executable's, then each plugin's: see moduleOf
	layout     *layout    // immutable, so it needs no lock
	debugBytes int64      // of DWARF, uncompressed

	warming sync.Once

	mu          sync.Mutex // Delve's types are for one goroutine at a time
	backend     *backend
	info        *proc.BinaryInfo
	target      *proc.Target
	group       *proc.TargetGroup
	replay      replay
	inlined     []debuginfo.InlinedCall
	clients     map[string]bool // by module: see makesCalls
	handlerPCs  []uint64        // nil until they have been looked for
	threads     int             // stand-ins made, each with an ID of its own
	libraries   *libraries
	root        string // see moduleRoot
	index       *index // see programFor
	program     *expr.Program
	resolved    map[resolveKey]*Location
	annotations *zip.Reader                  // nil unless lull build made the program
	callSites   map[uint64][]proc.Stackframe // see framesAt
	bound       map[boundKey][]binding       // see frame.bindings
	shown       values.Types
	stackMaps   map[uint64]*stackMap // see stackMapAt
	functions   map[uint64]*function
	digests     map[string]digest              // by file
	rows        map[string]map[int][]row       // see rowsIn
	sums        map[string]string              // see sumOf
	calls       map[string]map[string][][2]int // see callsIn
}

func loadSymbols(exe *executable) (s *symbols, err error) {
	defer recoverInto(&err)
	info := proc.NewBinaryInfo("linux", runtime.GOARCH, true)
	s = &symbols{exe: exe, info: info, resolved: map[resolveKey]*Location{}}
	s.modules = []*symbols{s}
	s.callSites, s.bound = map[uint64][]proc.Stackframe{}, map[boundKey][]binding{}
	s.functions, s.digests = map[uint64]*function{}, map[string]digest{}
	s.backend = &backend{info: info, entry: exe.entry, breakpoints: proc.NewBreakpointMap(), memory: exe}

	if s.image, err = s.addEmptyImage(); err == nil {
		err = s.loadImage()
	}
	if err != nil {
		return nil, fmt.Errorf("reading the binary's debug information: %w", err)
	}
	if s.function("runtime.main") == nil {
		return nil, target.ErrStripped
	}
	if s.layout, err = s.readLayout(); err != nil {
		return nil, fmt.Errorf("%w (%w)", &target.VersionError{Version: exe.info.GoVersion}, err)
	}
	setGoroutineList(s.target, s.layout.allGs, s.layout.allGsLength)
	s.libraries = newLibraries(exe.info, s.fileOf(s.function("runtime.main")))
	s.root = s.moduleRoot()
	if err := s.loadPlugins(); err != nil {
		return nil, fmt.Errorf("reading a plugin's debug information: %w", err)
	}
	for _, module := range s.modules {
		module.mendWrappers()
	}
	return s, nil
}

var errPanicked = errors.New("the debug information or the memory could not be understood")

// recoverInto turns a panic into an error. Delve can panic on memory that makes
// no sense, and that must not cost a host its agent.
func recoverInto(err *error) {
	if r := recover(); r != nil {
		*err = fmt.Errorf("%w: %v", errPanicked, r)
	}
}

// use runs f with the symbols to itself, and with Delve reading from mem.
func (s *symbols) use(mem proc.MemoryReadWriter, f func() error) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer recoverInto(&err)
	s.backend.memory = mem
	defer func() {
		s.backend.memory = s.exe
		clearCaches(s.target)
	}()
	return f()
}

func (s *symbols) function(name string) *proc.Function {
	for _, fn := range s.info.LookupFunc()[name] {
		if !fn.Trampoline {
			return fn
		}
	}
	return nil
}

func (s *symbols) newThread(at *position) *thread {
	s.threads++
	return &thread{backend: s.backend, id: s.threads, at: at}
}

// scopeOfGlobals is a function's scope at no address, so it sees no locals.
func (s *symbols) scopeOfGlobals(fn *proc.Function, g *proc.G) *proc.EvalScope {
	frame := proc.Stackframe{Call: proc.Location{Fn: fn}}
	frame.Regs.StaticBase = s.exe.bias
	return proc.FrameToScope(s.target, s.backend.memory, g, 0, frame)
}

// zeros is memory that holds nothing. It lets Delve work out types and locations
// with no process.
type zeros struct{}

func (zeros) ReadMemory(buf []byte, _ uint64) (int, error) { clear(buf); return len(buf), nil }
func (zeros) WriteMemory(uint64, []byte) (int, error)      { return 0, errReadOnly }

// imaginedSP is the stack pointer of imagined frames.
const imaginedSP = 0x5ac << 48

// imagineFrames returns the frames, inlined ones first, of a goroutine that is at
// pc. Delve must be reading from zeros.
func (s *symbols) imagineFrames(pc uint64) ([]proc.Stackframe, error) {
	s.findLines(s.info.PCToFunc(pc))
	at := savedPosition(0, pc, imaginedSP, 0)
	at.saved = false
	const maxInlined = 24
	frames, err := proc.ThreadStacktrace(s.target, s.newThread(at), maxInlined)
	if err == nil && (len(frames) == 0 || frames[0].Call.Fn == nil) {
		err = errors.New("the address is in no function")
	}
	return frames, err
}
