//go:build ignore

// See runtime_shortcuts.go.

#include "go_asm.h"
#include "textflag.h"

TEXT ·LullDirectSyscall<ABIInternal>(SB), NOSPLIT|NOFRAME, $0
	MOVQ SI, R10
	MOVQ DI, DX
	MOVQ BX, DI
	MOVQ CX, SI
	XORL R8, R8
	XORL R9, R9
	SYSCALL
	RET

#define CLOCK_MONOTONIC 1
#define CLOCK(field) (LullCore_Clock+field)(R11)

// int clock_gettime(clockid_t, struct timespec *), by the System V calling convention.
TEXT ·lullReadClock(SB), NOSPLIT|NOFRAME, $0
	CMPL  DI, $CLOCK_MONOTONIC
	JA    stub
	LEAQ  ·lullCore(SB), R11
	MOVQ  CLOCK(LullClock_Control), R9
	MOVQ  (R9), R8
	TESTQ R8, CLOCK(LullClock_Closed)
	JNE   stub
	PUSHQ DI
	PUSHQ SI
	PUSHQ R8
	MOVL  $CLOCK_MONOTONIC, DI
	MOVQ  CLOCK(LullClock_Real), AX
	CALL  AX
	POPQ  R8
	POPQ  SI
	POPQ  DI

	LEAQ ·lullCore(SB), R11
	MOVQ CLOCK(LullClock_Slot), R10
	ANDQ R8, R10
	LEAL (R10)(DI*8), R10
	MOVQ CLOCK(LullClock_Seconds), AX
	MOVQ (AX)(R10*1), AX
	MOVQ CLOCK(LullClock_Nanoseconds), DX
	MOVQ (DX)(R10*1), DX
	MOVQ 8(SI), CX
	ADDQ CX, DX

	// The address depends on the time, or the processor could make this load before it reads its counter.
	SHRQ $63, CX
	MOVQ CLOCK(LullClock_Control), R9
	CMPQ (R9)(CX*1), R8
	JNE  stub

	MOVQ    DX, CX
	SUBQ    $1000000000, CX
	CMOVQCC CX, DX
	SBBQ    $-1, AX // adds the carry into seconds
	ADDQ    AX, 0(SI)
	MOVQ    DX, 8(SI)
	XORL    AX, AX
	RET

stub:
	MOVQ ·lullClockStub(SB), AX
	JMP  AX
