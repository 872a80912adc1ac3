package x86

import (
	"testing"

	"golang.org/x/arch/x86/x86asm"
)

func TestJumpLandsOnItsTarget(t *testing.T) {
	const from = 1 << 40
	for _, to := range []uint64{from, from + JumpSize, from - 1<<30, from + 1<<30} {
		inst, err := Decode(Jump(from, to))
		offset, _ := inst.Args[0].(x86asm.Rel)
		if err != nil || inst.Op != x86asm.JMP || inst.Len != JumpSize || from+JumpSize+uint64(offset) != to {
			t.Errorf("a jump to %#x is %v, %v", to, inst, err)
		}
	}
}
