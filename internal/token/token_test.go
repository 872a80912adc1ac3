package token

import (
	"bytes"
	"debug/elf"
	"encoding/base64"
	"errors"
	"os"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lull.example/lull/internal/token/abi"
)

func drawLink(t *rapid.T) Link {
	return Link{
		Incarnation: Incarnation(rapid.Uint64Range(1, uint64(MaxIncarnation)).Draw(t, "incarnation")),
		Record:      rapid.Uint32Max(1<<abi.LullRecordBits-1).Draw(t, "record"),
		Sequence:    rapid.Uint32Range(1, 1<<abi.LullSequenceBits-1).Draw(t, "sequence"),
	}
}

func TestTokenSurvivesTheWire(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := Token{Caller: drawLink(t), Tag: Tag(rapid.Uint32().Draw(t, "tag")), Step: rapid.Uint8().Draw(t, "step")}
		if rapid.Bool().Draw(t, "has above") {
			want.Above = drawLink(t)
		}
		if got, ok := Parse(want.String()); !ok || got != want {
			t.Fatalf("Parse(%q) = %+v, %v; want %+v", want, got, ok, want)
		}
		if _, err := base64.RawURLEncoding.DecodeString(want.String()); err != nil {
			t.Fatalf("%q is not base64url: %v", want, err)
		}
	})
}

func FuzzParse(f *testing.F) {
	good := Token{Caller: Link{1, 2, 3}, Above: Link{MaxIncarnation, 5, 6}, Tag: TagOf("ada"), Step: 1}.String()
	for _, seed := range []string{"", good, good[1:], good + "A", "\xff" + good[1:], strings.Repeat("A", 40), strings.Repeat("_", 40)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, ok := Parse(text)
		switch {
		case !ok && got != Token{}:
			t.Fatalf("refused %q but kept %+v", text, got)
		case ok && (got.String() != text || got.Caller.Incarnation == 0):
			t.Fatalf("accepted %q as %+v", text, got)
		}
	})
}

func TestOnlyTheEmptyNameHasNoTag(t *testing.T) {
	if TagOf("") != 0 || TagOf("ada") == 0 || TagOf("ada") == TagOf("Ada") {
		t.Fatalf("tags: %v %v %v", TagOf(""), TagOf("ada"), TagOf("Ada"))
	}
}

func TestPlainProgramIsNotWoven(t *testing.T) {
	path, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	exe, err := elf.Open(path)
	if err != nil {
		t.Skipf("the test is not an ELF file: %v", err)
	}
	defer exe.Close()
	if _, err := Locate(exe); !errors.Is(err, ErrNotWoven) {
		t.Fatalf("Locate: %v", err)
	}
}

func TestOtherLayoutIsRefused(t *testing.T) {
	mem := make([]byte, 256)
	mem[copy(mem, abi.LullMagic)] = abi.LullVersion + 1
	if _, err := Open(bytes.NewReader(mem), 0); err == nil || !strings.Contains(err.Error(), "rebuild") {
		t.Fatalf("Open: %v", err)
	}
}
