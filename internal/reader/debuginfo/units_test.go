package debuginfo

import (
	"debug/dwarf"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"lull.example/lull/internal/base/must"
)

const formStrp = 0x0e // which C compilers write, and Go does not

// sample has a unit with two functions, one inlined twice in the other. Names have the given form.
// The tests of package symbols scan real programs.
func sample(nameForm byte, name string) Sections {
	const leaf, parent = 0, 1
	entries := "\x01" + // 11: the unit
		"\x02" + name + "\x00" + // 12: a function with no children
		"\x02" + name + // 18: a function,
		"\x03\x0c\x00\x00\x00\x2a" + // 23: with a call to the first on line 42,
		"\x03\x0c\x00\x00\x00\x2b\x00\x00\x00" + // 29: and in that another
		"\x04" + name + "\x7e" + // 38: a constant
		"\x00"
	unit := "\x04\x00" + "\x00\x00\x00\x00" + "\x08" + entries
	return Sections{
		"info": append(binary.LittleEndian.AppendUint32(nil, uint32(len(unit))), unit...),
		"str":  []byte("abc\x00"),
		"abbrev": {
			1, byte(dwarf.TagCompileUnit), parent, 0, 0,
			2, byte(dwarf.TagSubprogram), parent, byte(dwarf.AttrName), nameForm, 0, 0,
			3, byte(dwarf.TagInlinedSubroutine), parent, byte(dwarf.AttrAbstractOrigin), formRefAddr, byte(dwarf.AttrCallLine), formUdata, 0, 0,
			4, byte(dwarf.TagConstant), leaf, byte(dwarf.AttrName), nameForm, byte(dwarf.AttrConstValue), formSdata, 0, 0,
			0,
		},
	}
}

func scan(s Sections) (entries []string, err error) {
	defer Catch(&err)
	data, err := s.Data()
	if err != nil {
		return nil, err
	}
	units, err := s.Units(data)
	for i := 0; err == nil && i < len(units); i++ {
		err = units[i].Scan(func(s *Summary) {
			entries = append(entries, fmt.Sprintf("%d %s %q from %d in %d: %d", s.Offset, s.Tag, s.Name, s.Origin, s.Caller, s.Value))
		})
	}
	return entries, err
}

func TestUnitsOfGoAndOfCAreScannedAlike(t *testing.T) {
	want := []string{
		`12 Subprogram "abc" from 0 in 0: 0`, `18 Subprogram "abc" from 0 in 0: 0`,
		`23 InlinedSubroutine "" from 12 in 0: 42`, `29 InlinedSubroutine "" from 12 in 23: 43`, `38 Constant "abc" from 0 in 0: -2`,
	}
	for form, name := range map[byte]string{formString: "abc\x00", formStrp: "\x00\x00\x00\x00"} {
		if got := must.Get(scan(sample(form, name))); !slices.Equal(got, want) {
			t.Errorf("with form %d: got %q", form, got)
		}
	}
}

func TestDamageIsAnError(t *testing.T) {
	for at, damage := range map[int]byte{0: 200, 18: 9} { // the unit's length, and an entry's abbreviation
		s := sample(formString, "abc\x00")
		s["info"][at] = damage
		if _, err := scan(s); err == nil {
			t.Errorf("damage at %d was not noticed", at)
		}
	}
}

func FuzzScan(f *testing.F) {
	for _, s := range []Sections{sample(formString, "abc\x00"), sample(formStrp, "\x00\x00\x00\x00")} {
		f.Add(s["info"], s["abbrev"])
	}
	f.Fuzz(func(t *testing.T, info, abbrev []byte) {
		if entries, _ := scan(Sections{"info": info, "abbrev": abbrev, "str": []byte("abc\x00")}); len(entries) > len(info) {
			t.Errorf("%d bytes have %d entries", len(info), len(entries))
		}
	})
}

func TestCutSectionsAreRefused(t *testing.T) {
	for _, name := range []string{"info", "abbrev"} {
		for s := sample(formString, "abc\x00"); len(s[name]) > 1; {
			s[name] = s[name][:len(s[name])-1]
			if _, err := scan(s); err == nil {
				t.Errorf("%s of %d bytes was accepted", name, len(s[name]))
			}
		}
	}
}
