package debuginfo

import (
	"debug/dwarf"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"lull.example/lull/internal/base/must"
)

// sample has a unit with two functions, one inlined in the other. Names have the given form.
// The tests of package inspect compare outlines of real programs.
func sample(nameForm byte, name string) Sections {
	const leaf, parent = 0, 1
	entries := "\x01" + // 11: the unit
		"\x02" + name + "\x00" + // 12: a function with no children
		"\x02" + name + // 18: a function,
		"\x03\x0c\x00\x00\x00\x2a\x00" + // 23: with a call to the first on line 42
		"\x00"
	unit := "\x04\x00" + "\x00\x00\x00\x00" + "\x08" + entries
	return Sections{
		"info": append(binary.LittleEndian.AppendUint32(nil, uint32(len(unit))), unit...),
		"str":  []byte("abc\x00"),
		"abbrev": {
			1, byte(dwarf.TagCompileUnit), parent, 0, 0,
			2, byte(dwarf.TagSubprogram), parent, byte(dwarf.AttrName), nameForm, 0, 0,
			3, byte(dwarf.TagInlinedSubroutine), leaf, byte(dwarf.AttrAbstractOrigin), formRefAddr, byte(dwarf.AttrCallLine), formUdata, 0, 0,
			0,
		},
	}
}

func list(s Sections) (entries []string) {
	reader := must.Get(s.Data()).Reader()
	for entry := must.Get(reader.Next()); entry != nil; entry = must.Get(reader.Next()) {
		if entry.Tag != 0 {
			entries = append(entries, fmt.Sprint(entry.Offset, " ", entry.Tag, " ", entry.Val(dwarf.AttrName)))
		}
	}
	return entries
}

func TestOutlineKeepsOffsetsAndHidesChildren(t *testing.T) {
	whole := sample(formString, "abc\x00")
	before := list(whole)
	outline := must.Get(whole.Outline())
	if got := list(outline.Sections); len(before) != 4 || !slices.Equal(got, before[:3]) {
		t.Errorf("got %q from %q", got, before)
	}
	if want := (InlinedCall{Entry: 23, Callee: 12, Within: 18, Line: 42}); !slices.Equal(outline.Calls, []InlinedCall{want}) {
		t.Errorf("got calls %+v, want %+v", outline.Calls, want)
	}
	if after := list(whole); !slices.Equal(after, before) {
		t.Errorf("the whole became %q", after)
	}
}

func TestAUnitOfCStaysWhole(t *testing.T) {
	const formStrp = 0x0e
	whole := sample(formStrp, "\x00\x00\x00\x00")
	if outline := must.Get(whole.Outline()); !slices.Equal(list(outline.Sections), list(whole)) || len(outline.Calls) > 0 {
		t.Errorf("got %q and %v", list(outline.Sections), outline.Calls)
	}
}

func TestCutSectionsAreRefused(t *testing.T) {
	for _, name := range []string{"info", "abbrev"} {
		for s := sample(formString, "abc\x00"); len(s[name]) > 1; {
			s[name] = s[name][:len(s[name])-1]
			if _, err := s.Outline(); err == nil {
				t.Errorf("%s of %d bytes was accepted", name, len(s[name]))
			}
		}
	}
}
