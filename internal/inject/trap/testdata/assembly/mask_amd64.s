#include "textflag.h"

// func setMask(mask, old *uint64) int
TEXT ·setMask(SB), NOSPLIT, $0-24
	MOVL $14, AX // rt_sigprocmask
	MOVL $2, DI  // SIG_SETMASK
	MOVQ mask+0(FP), SI
	MOVQ old+8(FP), DX
	MOVL $8, R10
	SYSCALL
	MOVQ AX, ret+16(FP)
	RET

// A branch leads to the SYSCALL and a RET follows it, so there is no room for a jump.
// func setMaskCramped(mask, old *uint64)
TEXT ·setMaskCramped(SB), NOSPLIT, $0-16
	MOVL  $14, AX
	MOVL  $2, DI
	MOVQ  mask+0(FP), SI
	MOVQ  old+8(FP), DX
	MOVL  $8, R10
	TESTQ SI, SI
	JNE   call
	XORL  DI, DI

call:
	SYSCALL
	RET
