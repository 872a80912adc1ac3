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
