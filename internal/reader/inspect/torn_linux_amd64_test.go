package inspect

import (
	"encoding/binary"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/logformat"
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

// Another goroutine assigns the string between any two reads of the stub. One's length with the other's bytes would show a neighbour's.
func TestAMessageNeverMixesTwoValuesOfAString(t *testing.T) {
	t.Parallel()
	const goroutine, header, texts = 0x1000, 0x2000, 0x2100
	x := startWritten(t, "logged", "default")
	found := must.Get(x.ResolveLog(markIn("logged", "stop"), "", "{*(*string)(0x2000)}"))
	if found.WhySlow != "" {
		t.Fatal(found.WhySlow)
	}
	message := found.Places[0].Message
	holding := func(start, length uint64) []byte {
		memory := append(make([]byte, texts), "a longer textstaySECRET-SECRET"...)
		binary.LittleEndian.PutUint64(memory[header:], texts+start)
		binary.LittleEndian.PutUint64(memory[header+8:], length)
		return memory
	}
	for reads, changed := 0, true; changed; reads++ {
		memory := &changingMemory{holding(0, 13), holding(13, 4), reads}
		m := cond.Machine{Memory: memory}
		m.Registers[cond.G] = goroutine
		needsCopy := must.Get(m.Eval(message.Code)) != 0
		changed = memory.reads < 0
		got, _, err := must.Get(logformat.Parse(message.Format)).Write(m.Note)
		must.Succeed(t, err)
		if text := got.Text(); text != "a longer text" && text != "stay" && (!changed || !needsCopy) {
			t.Errorf("after %d reads: %s", reads, text)
		}
	}
}
