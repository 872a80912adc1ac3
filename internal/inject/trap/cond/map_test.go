package cond

import (
	endian "encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/base/knownbug"
)

// changingMemory is before for its first reads, and then after.
type changingMemory struct {
	before, after []byte
	reads         int
}

func (m *changingMemory) ReadAt(p []byte, addr int64) (int, error) {
	if m.reads--; m.reads < 0 {
		return copy(p, m.after[addr:]), nil
	}
	return copy(p, m.before[addr:]), nil
}

// Another goroutine turns a small map's group into a table, between any two reads of a lookup.
func TestALookupMissesNoKeyOfAMapThatGrows(t *testing.T) {
	const header, group, directory, table, newGroup, end = nilBytes, nilBytes + 256, nilBytes + 512, nilBytes + 768, nilBytes + 1024, nilBytes + 1280
	const key, hash, value = 7, 0x55, 777
	layout := Map{GroupBytes: 136, KeyAt: 8, KeyStride: 16, ElemAt: 16, ElemStride: 16, ChecksAfter: true}
	with := func(memory []byte, words map[int]uint64) []byte {
		memory = slices.Clone(memory)
		for addr, word := range words {
			endian.LittleEndian.PutUint64(memory[addr:], word)
		}
		return memory
	}
	const controls = 0x80808080_80808000 | hash
	small := with(make([]byte, end), map[int]uint64{
		header + goruntime.MapUsed: 1, header + goruntime.MapDirectory: group,
		group: controls, group + 8: key, group + 16: value,
		newGroup: controls, newGroup + 8: key, newGroup + 16: value,
		directory: table, table + goruntime.TableGroups: newGroup,
	})
	growing := with(small, map[int]uint64{header + goruntime.MapDirectory: directory})
	growing[header+goruntime.MapWriting] = 1
	grown := with(small, map[int]uint64{header + goruntime.MapDirectory: directory, header + goruntime.MapDirectoryLength: 1})

	lookup := layout.Lookup(Const(header), func(*Expr) *Expr { return Const(hash) }, func(addr *Expr) *Expr { return Equal(Load(addr, 8), Const(key)) })
	lookup = Let(lookup, func(elem *Expr) *Expr { return If(elem, Load(elem, 8), Const(0)) })
	for name, after := range map[string][]byte{"growing": growing, "grown": grown} {
		for reads, changed := 0, true; changed; reads++ {
			memory := &changingMemory{small, after, reads}
			got, err := (&Machine{Memory: memory}).Eval(lookup)
			changed = memory.reads < 0
			if isRight := err == nil && got == value; !isRight && (!changed || !errors.Is(err, MapInUse)) {
				t.Errorf("%s after %d reads: got %d and %v, want %d", name, reads, got, err, value)
			}
		}
	}

	// A delete and an insert that both end during the lookup leave no sign in the map's header.
	reused := with(small, map[int]uint64{group: controls + 1, group + 8: key + 1, group + 16: value + 1})
	var showed error
	for reads, changed := 0, true; changed; reads++ {
		memory := &changingMemory{small, reused, reads}
		if got, err := (&Machine{Memory: memory}).Eval(lookup); err == nil && got == value+1 {
			showed = fmt.Errorf("after %d reads, the key has another key's value", reads)
		}
		changed = memory.reads < 0
	}
	knownbug.Expect(t, "racing-value-is-mixed", showed)
}
