package interp

import (
	"bytes"
	"reflect"
	"time"

	"lull.example/lull/internal/image"
)

// A hook runs as a function is entered. If it reports true, it has stood in for the function.
type hook func(m *Machine) bool

// hooks and routines are the whole model of the runtime. Maps, channels, interfaces, reflection, defer and recover run as they are.
var hooks = map[string]hook{
	"runtime.persistentalloc": allocateItab,
	"runtime.itabAdd":         hashItab,
	"time.now":                now,
	"runtime.nanotime1.abi0":  monotonicNow,
	"runtime.rand":            random,
	"runtime.SetFinalizer":    returns,
	"runtime.freegc":          returns,
	"sync.(*Pool).Put":        returns,
	"sync.(*Pool).Get":        newFromPool,

	// No other goroutine ever runs. So waking one does nothing, and a wait would never end.
	"runtime.ready":                   returns,
	"runtime.semrelease1":             returns,
	"internal/sync.(*Mutex).lockSlow": refuses(ErrBlocks, "a lock is in use"),
	"runtime.semacquire1":             refuses(ErrBlocks, "a lock is in use"),
	"runtime.osyield.abi0":            refuses(ErrBlocks, "a lock of the runtime is in use"),
	"runtime.futexsleep":              refuses(ErrBlocks, "a lock of the runtime is in use"),
	"runtime.gopark":                  refuses(ErrBlocks, "for another goroutine"),
	"runtime.gosched_m":               refuses(ErrBlocks, "for another goroutine"),
	"time.Sleep":                      refuses(ErrBlocks, "it sleeps"),

	"runtime.reentersyscall": refuses(ErrOutside, "a system call"),
	"runtime.cgocall":        refuses(ErrOutside, "a call of C"),

	"runtime.newproc1":           refuses(ErrUnsupported, "it starts a goroutine"),
	"runtime.newproc":            refuses(ErrUnsupported, "it starts a goroutine"),
	"runtime.Goexit":             refuses(ErrUnsupported, "it ends its goroutine"),
	"runtime.stopTheWorld":       refuses(ErrUnsupported, "it stops the world"),
	"runtime.getOrAddWeakHandle": refuses(ErrUnsupported, "it makes a weak pointer"),
	"runtime.morestack.abi0":     refuses(ErrLimit, "its stack is full"),
	"runtime.morestackc":         refuses(ErrLimit, "its stack is full"),

	// A call has a stack of its own, so a list of its callers would lack those of the stopped goroutine.
	"runtime.Stack":                      refuses(ErrUnsupported, asksForCallers),
	"runtime.(*unwinder).initAt":         func(m *Machine) bool { m.listsCallers = false; return false },
	"runtime.tracebackPCs":               func(m *Machine) bool { m.listsCallers = true; return false },
	"runtime.(*unwinder).finishInternal": passOutermostFrame,

	"runtime.gwrite":     returns, // which is print, and what the runtime says before it gives up
	"runtime.throw":      giveUp,
	"runtime.fatal":      giveUp,
	"runtime.fatalpanic": reportPanic,
}

// families are hooks for all functions whose names start alike.
var families = []struct {
	prefix []byte
	hook
}{
	{[]byte("runtime.mallocgc"), func(m *Machine) bool { return m.ret(m.allocate(m.r[ax])) }}, // from Go 1.27 there is one for each size
	{[]byte("runtime.AddCleanup["), refuses(ErrUnsupported, "it adds a cleanup")},
}

func hookFor(name []byte) hook {
	if found := hooks[string(name)]; found != nil {
		return found
	}
	for _, family := range families {
		if bytes.HasPrefix(name, family.prefix) {
			return family.hook
		}
	}
	if found := routines[string(name)]; found != nil {
		return found
	}
	return raceHook(name)
}

// ret returns from a hooked function, with results in registers.
func (m *Machine) ret(results ...uint64) bool {
	for i, result := range results {
		m.r[integerRegisters[i]] = result
	}
	m.r[pc] = m.pop()
	return true
}

func returns(m *Machine) bool { return m.ret() }

func refuses(why error, what string) hook {
	return func(*Machine) bool {
		refuse(why, "%s", what)
		return true
	}
}

const asksForCallers = "it asks for its callers"

// passOutermostFrame lets only a panic unwind that far.
func passOutermostFrame(m *Machine) bool {
	if m.listsCallers {
		refuse(ErrUnsupported, asksForCallers)
	}
	return false
}

// exit is where the called function returns to.
func exit(m *Machine) bool {
	m.returned = true
	return true
}

// clock stands still, as the process's own did.
func (m *Machine) clock() image.Clock {
	if m.process.Clock == (image.Clock{}) {
		refuse(ErrOutside, "it reads the clock, which this copy did not record")
	}
	return m.process.Clock
}

func now(m *Machine) bool {
	wall := time.Unix(0, m.clock().Wall)
	return m.ret(uint64(wall.Unix()), uint64(wall.Nanosecond()), uint64(m.clock().Monotonic))
}

func monotonicNow(m *Machine) bool {
	m.setWord(m.r[sp]+wordSize, uint64(m.clock().Monotonic))
	return m.ret()
}

func random(m *Machine) bool { return m.ret(m.nextRandom()) }

// nextRandom is SplitMix64, so that a call is the same each time.
func (m *Machine) nextRandom() uint64 {
	m.random += 0x9e3779b97f4a7c15
	z := (m.random ^ m.random>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// newFromPool finds the pool empty, as any pool may be.
func newFromPool(m *Machine) bool {
	closure := m.word(m.field(m.r[ax], "sync.Pool", "New"))
	if closure == 0 {
		return m.ret(0, 0)
	}
	m.r[dx], m.r[pc] = closure, m.word(closure)
	return true
}

// allocateItab stands for the allocator of what is outside the heap, which only getitab needs in a call.
func allocateItab(m *Machine) bool {
	addr, size := m.itabs, m.r[ax]
	if size > m.own+itabBytes-addr {
		refuse(ErrLimit, "it makes too many itabs")
	}
	m.itabs += (size + wordSize - 1) &^ (wordSize - 1)
	return m.ret(addr)
}

// An itab starts with its interface and its type, and then that type's hash, as internal/abi.ITab has in every Go.
const itabType, itabHash = wordSize, 2 * wordSize

// hashItab gives a new itab the hash that one of the linker's would have. Type switches go by it.
func hashItab(m *Machine) bool {
	m.store(m.r[ax]+itabHash, 4, m.load(m.field(m.word(m.r[ax]+itabType), "internal/abi.Type", "Hash"), 4))
	return false
}

// areSameItab reports whether two different words are itabs for the same pair of types: see isOwnItab.
func (c *cpu) areSameItab(x, y uint64) bool {
	return x != 0 && y != 0 && c.word(x) == c.word(y) && c.word(x+itabType) == c.word(y+itabType)
}

// text reads the start of a string.
func (m *Machine) text(addr, size uint64) string {
	const longest = 1 << 10
	text := make([]byte, min(size, longest))
	m.read(text, addr)
	return string(text)
}

// giveUp is a refusal and not a panic, since the cause may be that the copy's runtime is made up.
func giveUp(m *Machine) bool {
	refuse(ErrUnsupported, "fatal error: %s", m.text(m.r[ax], m.r[bx]))
	return true
}

// reportPanic runs when the runtime has turned an error or a Stringer into its text.
func reportPanic(m *Machine) bool {
	const kindMask = 31
	value, message := m.field(m.r[ax], "_panic", "arg"), "with a value that is not text"
	if kind := m.load(m.field(m.word(value), "internal/abi.Type", "Kind_"), 1); reflect.Kind(kind&kindMask) == reflect.String {
		text := m.word(value + wordSize)
		message = m.text(m.word(text), m.word(text+wordSize))
	}
	panic(refusal{&Panic{message}})
}
