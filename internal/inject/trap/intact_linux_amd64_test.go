package trap

import (
	"bytes"
	"errors"
	"testing"

	"lull.example/lull/internal/base/must"
)

// mockScale patches main.scale as a mocking library would, to return its second argument. It returns the patch, and the bytes that were there.
func (x *target) mockScale() (patch, saved []byte) {
	patch = []byte{0x48, 0xBA, 1, 2, 3, 4, 5, 6, 7, 8, 0x90, 0xC3} // MOVQ $imm, DX; NOP; RET
	saved = x.scaleCode(len(patch))
	must.Succeed(x.t, x.write(patch, x.symbol("main.scale").Value))
	return patch, saved
}

func (x *target) scaleCode(length int) []byte {
	code := make([]byte, length)
	must.Succeed(x.t, x.read(code, x.symbol("main.scale").Value))
	return code
}

func TestPatchedCodeIsRefused(t *testing.T) {
	x := start(t)
	places := x.instructions("main.scale")
	x.arm(Breakpoint{ID: 1, Places: places[:1], Mode: Record}) // so that one site is known, and the others are new
	must.Succeed(t, x.Disarm(1))
	patch, _ := x.mockScale()
	for _, place := range places {
		err := x.Arm(Breakpoint{ID: 1, Places: []Place{place}, Mode: Record})
		if place.PC-places[0].PC < uint64(len(patch)) && !errors.As(err, new(*RefusedError)) {
			t.Errorf("arming %#x in the patch gave %v", place.PC, err)
		}
	}
	if code := x.scaleCode(len(patch)); !bytes.Equal(code, patch) {
		t.Fatalf("the patch is now % x", code)
	}
	if got := x.ask("scale", 8); got != "0.5" {
		t.Errorf("the mock returned %s", got)
	}
}

func TestAPatchOverATrapIsLeftAlone(t *testing.T) {
	x := start(t)
	x.arm(Breakpoint{ID: 1, Places: x.instructions("main.scale"), Mode: Record})
	patch, saved := x.mockScale()
	must.Succeed(t, x.Close())
	x.Process = must.Get(Adopt(x.cmd.Process.Pid, x.file)) // which puts each armed trap back
	must.Succeed(t, x.Disarm(1))
	if code := x.scaleCode(len(patch)); !bytes.Equal(code, patch) {
		t.Fatalf("the patch is now % x", code)
	}

	// Undoing the patch brings back the traps that it saved.
	must.Succeed(t, x.write(saved, x.symbol("main.scale").Value))
	if got := x.ask("scale", 8); got != "4" || len(x.fresh()) > 0 {
		t.Errorf("the function returned %s, or a cleared breakpoint fired", got)
	}
}

func TestAnotherToolsTrapIsRefused(t *testing.T) {
	x := start(t)
	must.Succeed(t, x.write([]byte{int3}, x.symbol("main.scale").Value))
	err := x.Arm(Breakpoint{ID: 1, Places: x.entry("main.scale"), Mode: Record})
	if !errors.As(err, new(*RefusedError)) {
		t.Errorf("arming gave %v", err)
	}
}
