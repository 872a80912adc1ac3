package trap

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/base/knownbug"
)

func TestCThatBlocksSignalsWithItsOwnInstruction(t *testing.T) {
	t.Parallel()
	x := startNative(t)
	x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Capture})
	x.send("block-by-instruction")
	_, err := x.out.ReadString('\n')
	if err != nil {
		err = fmt.Errorf("the program ended: %w", x.cmd.Wait())
	}
	knownbug.Expect(t, "own-syscall-blocks-trap", err)
}
