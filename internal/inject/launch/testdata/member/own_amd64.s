#include "textflag.h"

TEXT ·ownSyscall(SB), NOSPLIT, $0-24
	MOVQ number+0(FP), AX
	MOVQ path+8(FP), DI
	MOVQ argv+16(FP), SI
	XORL DX, DX
	SYSCALL
	RET
