package trap

import (
	"crypto/sha256"
	"fmt"
	"io"
	"reflect"
	"testing"
)

func describeLayout(w io.Writer, t reflect.Type) {
	fmt.Fprintln(w, t.Kind(), t.Size())
	switch t.Kind() {
	case reflect.Array:
		describeLayout(w, t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			if field.Type.Size() > 0 {
				fmt.Fprintln(w, field.Name, field.Offset)
				describeLayout(w, field.Type)
			}
		}
	}
}

// A running service keeps its stub, so an agent must be able to tell one that it does not understand.
func TestMagicMovesWithTheLayout(t *testing.T) {
	layouts := map[uint64]string{0x3670_6172_746c_6c6c: "8a326b9c764ef61c"}
	sum := sha256.New()
	describeLayout(sum, reflect.TypeFor[struct {
		sharedFile
		site
		trigger
		entry
		scratch
		counterSlot
	}]())
	fmt.Fprintln(sum, uint64(hashFactor), slotBytes, Forked, Record, opNext, opHash, opLet, opLoad)
	if got := fmt.Sprintf("%x", sum.Sum(nil)[:8]); layouts[fileMagic] != got {
		t.Errorf("the layout is now %s: give it a new fileMagic, and tell users in the changelog to clear their breakpoints before they upgrade", got)
	}
	if stub, guard := len(machineCode(stubStart())), len(machineCode(guardStart())); stubAt+stub > slotsAt || guardAt+guard > keptAt {
		t.Errorf("the stub's %d bytes or the guard's %d do not fit", stub, guard)
	}
}
