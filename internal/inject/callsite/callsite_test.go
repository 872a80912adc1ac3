package callsite

import "testing"

func TestAJumpTableCannotLeadIntoASite(t *testing.T) {
	const (
		cases    = "\x48\x8b\x72\x08\x48\x8b\x3a" // MOVQ 8(DX), SI; MOVQ (DX), DI
		constant = "\xb8\x0e\x00\x00\x00"         // MOVL $14, AX
	)
	for _, test := range []struct {
		name, before string
		sites        int
	}{
		{"no jump", cases, 1},
		{"a jump within the function", "\x74\x00" + cases, 1},
		{"a call", "\xe8\x00\x01\x00\x00" + cases, 1},
		{"a jump by a register", "\xff\xe1" + cases, 0},
		{"a jump by a register, with NOTRACK", "\x3e\xff\xe1" + cases, 0},
		{"a jump by memory", "\xff\x24\xfd\x00\x10\x40\x00" + cases, 0},
		{"a jump to another part", "\x0f\x84\x00\x01\x00\x00" + cases, 0},
		{"room in one instruction", "\xff\xe1" + cases + constant, 1},
	} {
		sites, missed := Text{Code: []byte(test.before + Syscall + "\xc3"), Wary: true}.Find(func(Call) bool { return true })
		if len(sites) != test.sites || len(missed) != 1-test.sites {
			t.Errorf("%s: got the sites %v, and missed %v", test.name, sites, missed)
		}
	}
}
