#include "textflag.h"

// The frame is the callee's stack.
TEXT ·Call(SB), 0, $8192-32
	MOVQ addr+0(FP), AX
	MOVQ first+8(FP), DI
	MOVQ second+16(FP), SI
	MOVQ SP, BX
	LEAQ 8176(SP), CX
	ANDQ $-16, CX
	MOVQ CX, SP
	CALL AX
	MOVQ BX, SP
	MOVQ AX, ret+24(FP)
	RET

TEXT ·FakeClock(SB), NOSPLIT, $0-8
	LEAQ clockGettime<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET

TEXT clockGettime<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ ·Real(SB), AX
	ADDQ ·Step(SB), AX
	MOVQ AX, ·Real(SB)
	XORL DX, DX
	MOVL $1000000000, CX
	DIVQ CX
	MOVQ AX, 0(SI)
	MOVQ DX, 8(SI)
	XORL AX, AX
	RET
