#include "textflag.h"

#define SYS_nanosleep 35
#define SYS_clock_gettime 228
#define CLOCK_REALTIME 0

// func realTime(now *unix.Timespec)
TEXT ·realTime(SB), NOSPLIT, $0-8
	MOVQ $SYS_clock_gettime, AX
	MOVQ $CLOCK_REALTIME, DI
	MOVQ now+0(FP), SI
	SYSCALL
	RET

// func realSleep(length *unix.Timespec)
TEXT ·realSleep(SB), NOSPLIT, $0-8
	MOVQ $SYS_nanosleep, AX
	MOVQ length+0(FP), DI
	XORQ SI, SI
	SYSCALL
	RET
