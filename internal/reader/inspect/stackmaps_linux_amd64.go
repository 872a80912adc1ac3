package inspect

import (
	"encoding/binary"
	"errors"
	"sort"

	"lull.example/lull/internal/reader/expr"
)

// A stackMap is what the collector knows of a frame during one call. Its places are offsets from the frame's CFA.
type stackMap struct {
	// live has the pointers that the function will use again.
	live []int64
	// objects are the variables whose addresses are taken. One is in use while something points into it.
	objects []stackObject
}

type stackObject struct{ at, size, pointerBytes int64 }

var errNoStackMap = errors.New("the build has no stack map for the frame")

// stackMapAt takes an address of the symbols, inside a call.
func (s *symbols) stackMapAt(im *expr.Image, pc, inProcess uint64) (*stackMap, error) {
	if m := s.stackMaps[pc]; m != nil {
		return m, nil
	}
	t := funcTable{im: im}
	m := t.stackMap(inProcess)
	if t.err != nil {
		return nil, t.err
	}
	if s.stackMaps == nil || len(s.stackMaps) >= maxCallSites {
		s.stackMaps = map[uint64]*stackMap{}
	}
	s.stackMaps[pc] = m
	return m, nil
}

// A funcTable reads the runtime's table of functions, and keeps its first failure.
type funcTable struct {
	im  *expr.Image
	err error
}

func (t *funcTable) member(v expr.Value, name string) (word uint64) {
	if t.err == nil {
		v, t.err = v.Member(name)
	}
	if t.err == nil && v.Size() < wordSize {
		word, t.err = v.Uint()
	} else if t.err == nil {
		word, t.err = v.Word(0)
	}
	return word
}

func (t *funcTable) bytes(addr, size uint64) []byte {
	data := make([]byte, size)
	if t.err == nil {
		t.err = t.im.Read(data, addr)
	}
	return data
}

func (t *funcTable) uint32(addr uint64) uint64 {
	return uint64(binary.LittleEndian.Uint32(t.bytes(addr, 4)))
}
func (t *funcTable) int32(addr uint64) int64 { return int64(int32(t.uint32(addr))) }

// find returns the module and the record of the function at an address.
func (t *funcTable) find(pc uint64) (module, fn expr.Value) {
	module, t.err = t.im.Global("runtime.firstmoduledata")
	for t.err == nil && (pc < t.member(module, "minpc") || pc >= t.member(module, "maxpc")) {
		module.Addr = t.member(module, "next")
	}
	record := t.im.Lookup("runtime._func")
	if t.err == nil && record == nil {
		t.err = errNoStackMap
	}
	if t.err != nil {
		return module, fn
	}
	const entrySize = 8 // the offsets of a function's code and of its record
	index, _ := module.Member("ftab")
	count, _ := index.Len()
	first, offset := t.member(module, "ftab"), pc-t.member(module, "text")
	i := sort.Search(int(count), func(i int) bool { return t.uint32(first+uint64(i)*entrySize) > offset })
	return module, t.im.At(record, t.member(module, "pclntable")+t.uint32(first+uint64(i-1)*entrySize+4))
}

// valueAt decodes a table of values by address, up to an offset in its function.
func (t *funcTable) valueAt(table, offset uint64) int64 {
	number := func() uint64 {
		n, width := binary.Uvarint(t.bytes(table, binary.MaxVarintLen32))
		table += uint64(max(width, 1))
		return n
	}
	for value, end := int64(-1), uint64(0); t.err == nil; {
		step := number()
		if step == 0 && end > 0 {
			break
		}
		value += int64(step>>1) ^ -int64(step&1)
		if end += number(); offset < end {
			return value
		}
	}
	return -1
}

func (t *funcTable) stackMap(pc uint64) *stackMap {
	const mapIndex = 1                         // among a function's tables
	const arguments, locals, objects = 0, 1, 2 // among its data
	module, fn := t.find(pc)
	if t.err != nil {
		return nil
	}
	tables, tableCount := fn.Addr+fn.Size(), t.member(fn, "npcdata")
	data := func(i uint64) uint64 {
		if i >= t.member(fn, "nfuncdata") || t.int32(tables+4*(tableCount+i)) == -1 {
			return 0
		}
		return t.member(module, "gofunc") + t.uint32(tables+4*(tableCount+i))
	}
	var index int64
	if tableCount > mapIndex && t.uint32(tables+4*mapIndex) != 0 {
		offset := pc - t.member(module, "text") - t.member(fn, "entryOff")
		index = max(t.valueAt(t.member(module, "pctab")+t.uint32(tables+4*mapIndex), offset), 0)
	}
	const localsEnd = -2 * wordSize // below the return address and the frame pointer
	m := &stackMap{}
	for _, kind := range []uint64{arguments, locals} {
		bitmaps := data(kind)
		if bitmaps == 0 || index >= t.int32(bitmaps) {
			continue
		}
		words, start := t.int32(bitmaps+4), int64(0)
		if kind == locals {
			start = localsEnd - words*wordSize
		}
		size := uint64(words+7) / 8
		for i, bits := int64(0), t.bytes(bitmaps+8+uint64(index)*size, size); i < words; i++ {
			if bits[i/8]>>(i%8)&1 != 0 {
				m.live = append(m.live, start+i*wordSize)
			}
		}
	}
	if list := data(objects); list != 0 {
		const recordSize = 16
		for i := range t.uint32(list) {
			at := list + wordSize + i*recordSize
			object := stackObject{t.int32(at), t.int32(at + 4), t.int32(at + 8)}
			if object.at < 0 {
				object.at += localsEnd
			}
			m.objects = append(m.objects, object)
		}
	}
	return m
}
