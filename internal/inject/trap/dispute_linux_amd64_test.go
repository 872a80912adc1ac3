package trap

import (
	"bytes"
	"encoding/binary"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token/abi"
)

func TestAWalkUpContextsEndsInACircleToo(t *testing.T) {
	const table, request, size = 1, 0x7000, 4 * wordBytes
	const circle = 1 << 16 // a lower address counts as nil
	const child, carrier, root = circle + size, circle + 2*size, circle + 3*size
	contexts := [][4]uint64{{table, circle}, {table, carrier}, {table, root, request ^ abi.LullSeal, request}, {table}}
	machine := cond.Machine{Memory: bytes.NewReader(must.Get(binary.Append(make([]byte, circle), binary.LittleEndian, contexts)))}
	for context, want := range map[uint64]uint64{circle: 0, child: request, carrier: request, root: 0} {
		if got, err := machine.Eval(requestInSuspect(cond.Const(context))); got != want || err != nil {
			t.Errorf("the context at %d has the request %#x and the error %v, want %#x", context, got, err, want)
		}
	}
}
