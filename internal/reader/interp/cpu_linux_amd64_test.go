package interp

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/arch/x86/x86asm"
	host "golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

var trials = flag.Int("instructions", 300, "how many random forms of each instruction to compare with the processor")

// A state is what one instruction can read and write. The harness knows its layout.
type state struct {
	General [16]uint64
	Flags   uint64
	_       uint64
	Vector  [16]xmm
	Data    [512]byte
}

// A processor runs one instruction on the real one. The stack pointer stays Go's.
type processor struct {
	code  []byte
	state *state
}

func newProcessor(t *testing.T) *processor {
	const page = 4096
	mapped := must.Get(unix.Mmap(-1, 0, 2*page, unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC, unix.MAP_PRIVATE|unix.MAP_ANON))
	t.Cleanup(func() { must.Succeed(t, unix.Munmap(mapped)) })
	return &processor{mapped[:page], (*state)(unsafe.Pointer(&mapped[page]))}
}

func addrOf[T any](p *T) uint64 { return uint64(uintptr(unsafe.Pointer(p))) }

// harness writes code that loads the state, leaves room for an instruction, and stores the state. It returns the first part.
func (p *processor) harness(length int) (before []byte) {
	code := p.code[:0]
	emit := func(at uint64, opcode ...byte) { // with an operand that is relative to RIP
		code = append(code, opcode...)
		code = binary.LittleEndian.AppendUint32(code, uint32(at-addrOf(&p.code[0])-uint64(len(code)+4)))
	}
	registers := func(general, vector byte) {
		for i := range byte(16) {
			if i != sp {
				emit(addrOf(&p.state.General[i]), 0x48|i>>3<<2, general, i&7<<3|5)
			}
			emit(addrOf(&p.state.Vector[i]), 0x40|i>>3<<2, 0x0f, vector, i&7<<3|5)
		}
	}
	code = append(code, 0x55, 0x41, 0x56) // push rbp, r14
	emit(addrOf(&p.state.Flags), 0xff, 0x35)
	code = append(code, 0x9d) // popf
	registers(0x8b, 0x10)
	start := len(code)
	code = append(code[:start+length], 0x9c) // pushf
	emit(addrOf(&p.state.Flags), 0x8f, 0x05)
	registers(0x89, 0x11)
	copy(p.code[len(code):], []byte{0xfc, 0x45, 0x0f, 0x57, 0xff, 0x41, 0x5e, 0x5d, 0xc3}) // cld; xorps x15, x15; pop r14, rbp; ret
	return p.code[:start]
}

func (p *processor) run(text []byte, s state) state {
	before := p.harness(len(text))
	copy(p.code[len(before):], text)
	*p.state = s
	entry := &p.code[0]
	closure := &entry
	(*(*func())(unsafe.Pointer(&closure)))()
	runtime.KeepAlive(closure)
	return *p.state
}

const carryFlag, parityFlag, zeroFlag, signFlag, directionFlag, overflowFlag = 1, 1 << 2, 1 << 6, 1 << 7, 1 << 10, 1 << 11
const allFlags = carryFlag | parityFlag | zeroFlag | signFlag | directionFlag | overflowFlag

// interpret reports false if the instruction faults, or strays outside the state's data.
func (p *processor) interpret(in *instruction, s state) (state, bool) {
	before := p.harness(int(in.length))
	data := window{addrOf(&p.state.Data), slices.Clone(s.Data[:])}
	c := &cpu{memory: memory{source: data, own: Base, preset: func(*page) {}, expect: func(uint64) {}, pages: map[uint64]*page{}}, x: s.Vector, work: 1000}
	c.begin(Base)
	copy(c.r[:], s.General[:])
	c.r[pc] = addrOf(&p.code[len(before)]) + uint64(in.length)
	is := func(flag uint64) bool { return s.Flags&flag != 0 }
	c.flags = flags{is(carryFlag), is(zeroFlag), is(signFlag), is(overflowFlag), uint8(bit(!is(parityFlag))), is(directionFlag)}
	if fault, err := catch(func() { in.run(c, in) }); fault != nil || err != nil {
		return s, false
	}
	for _, page := range c.pages {
		for at := range uint64(pageSize) {
			if page.has(at) && page.number*pageSize+at-data.addr >= uint64(len(s.Data)) {
				return s, false
			}
		}
	}
	s.General, s.Vector = [16]uint64(c.r[:]), c.x
	s.Flags = bit(c.carry)*carryFlag | bit(c.parity())*parityFlag | bit(c.zero)*zeroFlag | bit(c.sign)*signFlag | bit(c.backward)*directionFlag | bit(c.overflow)*overflowFlag
	return s, c.Read(s.Data[:], data.addr) == nil
}

// undefinedFlags are those that Intel's manual leaves open.
func undefinedFlags(op x86asm.Op, in *instruction, s *state) uint64 {
	count := in.b
	if in.c.kind != absent {
		count = in.c
	}
	n := count.value
	if count.kind == general {
		n = s.General[cx]
	}
	n = shiftCount(n, in.a.size)
	switch op {
	case x86asm.MUL, x86asm.IMUL:
		return signFlag | zeroFlag | parityFlag
	case x86asm.DIV, x86asm.IDIV:
		return allFlags &^ directionFlag
	case x86asm.BSF, x86asm.BSR:
		return carryFlag | overflowFlag | signFlag | parityFlag
	case x86asm.BT, x86asm.BTS, x86asm.BTR, x86asm.BTC, x86asm.TZCNT, x86asm.LZCNT:
		return overflowFlag | signFlag | parityFlag
	case x86asm.ANDN, x86asm.BLSI, x86asm.BLSR, x86asm.BLSMSK:
		return parityFlag
	case x86asm.SHL, x86asm.SHR:
		return bit(n > 1)*overflowFlag | bit(n >= 8*uint64(in.a.size))*carryFlag
	case x86asm.SAR, x86asm.ROL, x86asm.ROR, x86asm.RCR, x86asm.SHLD, x86asm.SHRD:
		return bit(n > 1) * overflowFlag
	}
	return 0
}

func randomWord(r *rand.Rand) uint64 {
	floats := []float64{0, 1, -1, 0.5, 2.5, -3.5, 1 << 31, -1 << 63, 1e300, 5e-324, math.Inf(1), math.Inf(-1), math.NaN(), r.NormFloat64() * 100}
	f := floats[r.IntN(len(floats))]
	return [...]uint64{
		r.Uint64(), r.Uint64(), r.Uint64() >> r.IntN(64), -r.Uint64N(4), r.Uint64N(70), 1<<r.IntN(64) - r.Uint64N(2), 0,
		math.Float64bits(f), uint64(math.Float32bits(float32(f))), r.Uint64() | 0x7ff0_0000_7f80_0000,
	}[r.IntN(10)]
}

// randomState aims an operand in memory at the data. It reports false if it cannot.
func (p *processor) randomState(r *rand.Rand, text []byte, in *instruction, op x86asm.Op) (s state, ok bool) {
	for i := range s.General {
		s.General[i], s.Vector[i] = randomWord(r), xmm{randomWord(r), randomWord(r)}
	}
	for i := 0; i < len(s.Data); i += wordSize {
		binary.LittleEndian.PutUint64(s.Data[i:], randomWord(r))
	}
	s.Flags = r.Uint64() & allFlags
	middle := addrOf(&p.state.Data[len(s.Data)/2])
	if name := op.String(); len(name) == 5 && (strings.HasPrefix(name, "STOS") || strings.HasPrefix(name, "MOVS") && in.a.kind == in.b.kind && in.a.kind == inMemory) {
		s.General[si], s.General[di], s.General[cx] = middle+r.Uint64N(32), middle+r.Uint64N(32), r.Uint64N(20)
		return s, true
	}
	for _, o := range []*operand{&in.a, &in.b, &in.c} {
		switch {
		case o.register == sp && o.kind != vector:
			return s, false
		case o.kind != inMemory || op == x86asm.LEA:
		case o.register == pc: // its displacement is the only run of these four bytes
			before := p.harness(len(text))
			at := strings.LastIndex(string(text), string(binary.LittleEndian.AppendUint32(nil, uint32(o.value))))
			binary.LittleEndian.PutUint32(text[at:], uint32(middle-addrOf(&p.code[len(before)+len(text)])))
			*in, _ = decode(append(text, make([]byte, maxInstruction)...))
		case o.register > r15 || o.register == o.index:
			return s, false
		default:
			if s.General[o.register] = middle - o.value; o.index != noRegister {
				s.General[o.register] -= s.General[o.index] * uint64(o.scale)
			}
		}
	}
	return s, true
}

func randomEncoding(r *rand.Rand) (text []byte) {
	if r.IntN(6) == 0 {
		text = []byte{0xc4, byte(r.Uint32())&0xe0 | byte(1+r.IntN(3)), byte(r.Uint32()) &^ 4}
	} else {
		text = [][]byte{nil, nil, {0x66}, {0x66}, {0xf2}, {0xf3}}[r.IntN(6)]
		if r.IntN(2) == 0 {
			text = append(text, 0x40|byte(r.IntN(16)))
		}
		text = append(text, [][]byte{nil, {0x0f}, {0x0f}, {0x0f, 0x38}, {0x0f, 0x3a}}[r.IntN(5)]...)
	}
	for range maxInstruction {
		text = append(text, byte(r.Uint32()))
	}
	return text
}

// isFair leaves out encodings that no assembler writes, and on which the processor would fault or is free.
func isFair(text []byte, raw x86asm.Inst, in *instruction) bool {
	for i, prefix := range raw.Prefix {
		if prefix.IsVEX() {
			usesThird := in.c.kind != absent && in.c.kind != immediate || strings.HasPrefix(raw.Op.String(), "BLS")
			return i == 0 && text[0] == 0xc4 && (usesThird || text[2]>>3&15 == 15)
		}
		isRepeat := prefix&0xff == x86asm.PrefixREP || prefix&0xff == x86asm.PrefixREPN
		isString := prefix&0xff == x86asm.PrefixREP && in.a.kind == inMemory && in.a.register == di && raw.Len <= 3 && text[raw.Len-1]&0xf0 == 0xa0
		if prefix != 0 && (i > 1 || i == 1 && !prefix.IsREX() || prefix&0xff == x86asm.PrefixLOCK || isRepeat && prefix&x86asm.PrefixImplicit == 0 && !isString) {
			return false
		}
	}
	return in.a.size != 2 || raw.Op != x86asm.BSWAP && raw.Op != x86asm.SHLD && raw.Op != x86asm.SHRD
}

func TestInstructionsAgreeWithTheProcessor(t *testing.T) {
	t.Parallel()
	if x := host.X86; !x.HasAVX2 || !x.HasBMI2 || !x.HasFMA || !x.HasAES || !x.HasPCLMULQDQ {
		t.Skip("this processor lacks some of the instructions")
	}
	wanted := map[x86asm.Op]int{}
	for _, op := range slices.Concat(slices.Collect(maps.Keys(integerOperations)), slices.Collect(maps.Keys(floatOperations)),
		slices.Collect(maps.Keys(vectorOperations)), slices.Concat(conditionalOps[jumps][:], conditionalOps[moves][:], conditionalOps[sets][:])) {
		if name := op.String(); name[0] != 'J' && !strings.Contains(name, "FENCE") && !strings.HasPrefix(name, "PREFETCH") { // whole calls test these
			wanted[op] = *trials
		}
	}
	for _, op := range []x86asm.Op{x86asm.CALL, x86asm.RET, x86asm.PUSH, x86asm.POP, x86asm.LEAVE, x86asm.SYSCALL, x86asm.NOP, x86asm.PAUSE} {
		delete(wanted, op)
	}
	p, r, compared := newProcessor(t), rand.New(rand.NewPCG(1, 2)), 0
	known := map[x86asm.Op][][]byte{} // encodings of those that are still wanted, which are then varied
	for tries := 0; len(wanted) > 0 && tries < 20_000**trials; tries++ {
		text := randomEncoding(r)
		if ops := len(known); ops > 0 && tries%50 == 0 {
			like := known[slices.Sorted(maps.Keys(known))[r.IntN(ops)]]
			start := like[r.IntN(len(like))]
			copy(text, start[:max(len(start)-r.IntN(3), 1)])
		}
		raw, _ := x86asm.Decode(text, 64)
		if wanted[raw.Op] == 0 {
			continue
		}
		in, op := decode(text)
		if text = text[:in.length:in.length]; in.run == nil || isNilCheck(append(text, 0, 0, 0)) || !isFair(text, raw, &in) {
			continue
		}
		start, ok := p.randomState(r, text, &in, op)
		if !ok {
			continue
		}
		got, ok := p.interpret(&in, start)
		if !ok {
			continue
		}
		want, defined := p.run(text, start), allFlags&^undefinedFlags(op, &in, &start)
		got.Flags, want.Flags = got.Flags&defined, want.Flags&defined
		if compared, wanted[op], known[op] = compared+1, wanted[op]-1, append(known[op], text); got != want {
			t.Errorf("%v (% x):%s", raw, text, differences(start, got, want))
			wanted[op] = 0
		}
		if wanted[op] == 0 {
			delete(wanted, op)
			delete(known, op)
		}
	}
	if t.Logf("compared %d", compared); len(wanted) > 0 {
		t.Errorf("too few of these were tried: %v", wanted)
	}
}

func differences(start, got, want state) (text string) {
	note := func(what string, start, got, want any) {
		if got != want {
			text += fmt.Sprintf("\n\t%s went from %#x to %#x, want %#x", what, start, got, want)
		}
	}
	for i := range start.General {
		note(fmt.Sprint("register ", i), start.General[i], got.General[i], want.General[i])
		note(fmt.Sprint("vector ", i), start.Vector[i], got.Vector[i], want.Vector[i])
	}
	for i := range start.Data {
		note(fmt.Sprint("byte ", i), start.Data[i], got.Data[i], want.Data[i])
	}
	note("flags", start.Flags, got.Flags, want.Flags)
	return text
}
