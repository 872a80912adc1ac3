package stack

import (
	"encoding/binary"

	"github.com/go-delve/delve/pkg/dwarf/regnum"
)

// Register returns the bytes of one, by its DWARF number, or nil if the frame has lost it.
func (f Frame) Register(number uint64) []byte {
	const floatsAt, floatBytes = 160, 16
	switch {
	case f.Regs == nil:
	case number < uint64(len(f.Regs.General)):
		return binary.LittleEndian.AppendUint64(nil, f.Regs.General[number])
	case regnum.AMD64_XMM0 <= number && number <= regnum.AMD64_XMM0+15:
		return f.Regs.Float[floatsAt+(number-regnum.AMD64_XMM0)*floatBytes:][:floatBytes]
	}
	return nil
}

// Closure returns the address of a function's closure. It is for an innermost frame that has only just been entered.
func (f Frame) Closure() uint64 { return f.Regs.General[regnum.AMD64_Rdx] }
