package goruntime

import (
	"bytes"
	"strings"
	"testing"
)

// shifted is a runtime in which every field is at offset 1.
type shifted struct{}

func (shifted) Global(string) (uint64, Type) { return 0, shifted{} }
func (shifted) Type(string) Type             { return shifted{} }
func (shifted) Name() string                 { return "a record" }
func (shifted) Size() uint64                 { return 1 }
func (shifted) Field(string) (uint64, Type)  { return 1, shifted{} }

type empty struct{}

func (empty) Global(string) (uint64, Type) { return 0, nil }
func (empty) Type(string) Type             { return nil }

func TestAnotherRuntimeIsRefused(t *testing.T) {
	for want, symbols := range map[string]Symbols{"and not": shifted{}, "there is no": empty{}} {
		if _, err := Read(symbols); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%T: %v", symbols, err)
		}
	}
}

func FuzzReadG(f *testing.F) {
	f.Add([]byte("\x48\x8d\x05\x01\x00\x00\x00" + strings.Repeat("\x00", 100)))
	f.Fuzz(func(t *testing.T, memory []byte) {
		if g, err := ReadG(bytes.NewReader(memory), 0, uint64(len(memory)), 0); err == nil && g.Size > maxGSize {
			t.Errorf("a goroutine has %d bytes", g.Size)
		}
	})
}
