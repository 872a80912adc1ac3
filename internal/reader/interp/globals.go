package interp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
)

// A preset is a global whose value in a copy is not the process's. So it costs no trip to the
// process's host, and a capture need not hold it.
type preset struct {
	addr, size uint64
	source     presetSource
	// elementBytes is not zero for a slice whose elements are initial too.
	elementBytes uint64
	// onlyInCalls says that a Copy has the process's value, since it goes on with the process's own goroutines.
	onlyInCalls bool
	// picksCode says that it tells a library what the processor has.
	picksCode bool
}

type presetSource uint8

const (
	zeros presetSource = iota
	isTrue
	initial // as the file has it
	features
)

// idle are zero, as when no collection, trace, profile or panic is under way, and lull's hooks are off.
// The three types are only handed to the allocator.
const idle = `runtime.writeBarrier runtime.gcphase runtime.gcBlackenEnabled runtime.trace runtime.mutexprofilerate runtime.blockprofilerate
	runtime.panicking runtime.runningPanicDefers runtime.itabLock runtime.lullCore runtime.lullCycles runtime.lullSeries runtime.zeroVal runtime.zerobase
	runtime.stringType runtime.sliceType runtime.uint16Type runtime.uint32Type runtime.uint64Type`

// optionalInstructions are libraries' own notes of what the processor has. They are zero, which changes no result.
// The hashes of maps are not among them, since the process's maps were built with those. Nor is math.useFMA.
const optionalInstructions = `runtime.x86HasAVX internal/bytealg.MaxLen math/big.hasADX math/big.support_adx
	crypto/internal/fips140/sha256.useSHANI crypto/internal/fips140/sha256.useAVX2 crypto/internal/fips140/sha512.useAVX2
	crypto/sha1.useSHANI crypto/sha1.useAVX2 crypto/internal/fips140/bigmod.supportADX
	golang.org/x/sys/cpu.X86 vendor/golang.org/x/sys/cpu.X86 golang.org/x/crypto/chacha20poly1305.useAVX2 vendor/golang.org/x/crypto/chacha20poly1305.useAVX2`

// tables are the standard library's, which the linker fills in and nothing writes.
const tables = `internal/runtime/gc.SizeClassToSize internal/runtime/gc.SizeToSizeClass8 internal/runtime/gc.SizeToSizeClass128
	internal/abi.uncommonExtra internal/abi.alwaysFalse runtime.boundsErrorFmts runtime.boundsNegErrorFmts runtime.memoryError runtime.divideError
	unicode/utf8.first unicode/utf8.acceptRanges unicode.properties strings.asciiSpace bytes.asciiSpace net/url.table syscall.errors time.std0x
	strconv.detailedPowersOfTen strconv.float32info strconv.float64info strconv.optimize strconv.uint64pow10 strconv.float64pow10
	internal/strconv.pow10Tab internal/strconv.float32info internal/strconv.float64info internal/strconv.optimize internal/strconv.uint64pow10 internal/strconv.float64pow10`

// sliceTables are likewise, each with the size of its elements.
var sliceTables = map[string]uint64{
	"strconv.isPrint16": 2, "strconv.isNotPrint16": 2, "strconv.isPrint32": 4, "strconv.isNotPrint32": 2, "strconv.isGraphic": 2,
	"time.longDayNames": 16, "time.longMonthNames": 16, "internal/abi.kindNames": 16, "reflect.kindNames": 16,
}

// caches start afresh, which changes only what a call costs. See isOwnItab for the table of itabs.
const caches = `fmt.ppFree runtime.itabTable runtime.itabTableInit runtime.emptyTypeAssertCache runtime.emptyInterfaceSwitchCache`

// inUseByGoroutines are those of idle that the goroutines of the process have already gone by.
const inUseByGoroutines = `runtime.lullCore runtime.lullCycles runtime.lullSeries runtime.runningPanicDefers
	runtime.stringType runtime.sliceType runtime.uint16Type runtime.uint32Type runtime.uint64Type`

var presets = func() map[string]preset {
	all := map[string]preset{"internal/cpu.X86": {source: features, picksCode: true}}
	for source, names := range map[presetSource]string{
		zeros: idle, isTrue: "runtime.x86HasPOPCNT runtime.x86HasSSE41 runtime.x86HasFMA", initial: tables + " " + caches,
	} {
		for name := range strings.FieldsSeq(names) {
			all[name] = preset{source: source}
		}
	}
	for name := range strings.FieldsSeq(optionalInstructions) {
		all[name] = preset{source: zeros, picksCode: true}
	}
	for name := range strings.FieldsSeq(caches + " " + inUseByGoroutines) {
		all[name] = preset{source: all[name].source, onlyInCalls: true}
	}
	for name, size := range sliceTables {
		all[name] = preset{source: initial, elementBytes: size}
	}
	return all
}()

// baseline are the features that the copy's processor has. Packages such as hash/crc32 have already chosen code that needs them.
var baseline = []string{"HasSSE3", "HasSSSE3", "HasSSE41", "HasSSE42", "HasPOPCNT", "HasPCLMULQDQ"}

func presetFor(name []byte) (preset, bool) {
	if bytes.Contains(name, []byte("..typeAssert.")) || bytes.Contains(name, []byte("..interfaceSwitch.")) { // each statement's own cache
		return preset{source: initial, onlyInCalls: true}, true
	}
	found, ok := presets[string(name)]
	return found, ok
}

// completePresets adds the elements of slices.
func (m *module) completePresets(list []preset) []preset {
	var header [2 * wordSize]byte
	for _, p := range list {
		if p.elementBytes != 0 && m.readInitial(header[:], p.addr, 0) {
			list = append(list, preset{addr: binary.LittleEndian.Uint64(header[:]), size: binary.LittleEndian.Uint64(header[wordSize:]) * p.elementBytes, source: initial})
		}
	}
	slices.SortFunc(list, func(a, b preset) int { return cmp.Compare(a.addr, b.addr) })
	return list
}

// presetsFrom returns those that end after an address.
func (m *module) presetsFrom(addr uint64) []preset {
	list := m.presets()
	first, _ := slices.BinarySearchFunc(list, addr+1, func(p preset, addr uint64) int { return cmp.Compare(p.addr+p.size, addr) })
	return list[first:]
}

// fillPresets gives a new page the presets that lie in it.
func (m *Machine) fillPresets(p *page) {
	in, bias := m.moduleAt(p.number * pageSize)
	if in == nil {
		return
	}
	base := p.number*pageSize - bias
	for _, global := range in.presetsFrom(base) {
		if global.addr >= base+pageSize {
			break
		}
		if global.onlyInCalls && m.goesOn {
			continue
		}
		start, end := max(global.addr, base)-base, min(global.addr+global.size, base+pageSize)-base
		switch global.source {
		case isTrue:
			p.data[start] = 1
		case initial:
			if !in.readInitial(p.data[start:end], base+start, bias) {
				continue
			}
		case features:
			for _, name := range baseline {
				if offset, ok := m.program.layout("internal/cpu.X86", name); ok && global.addr+offset-base < pageSize {
					p.data[global.addr+offset-base] = 1
				}
			}
		case zeros:
		}
		p.mark(start, end)
	}
}
