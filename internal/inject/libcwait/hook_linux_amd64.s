// The hook. It never runs where it is linked: Install copies it into a process.
// It is in one piece so that the linker keeps its routines together.
//
// Throughout, BP is the frame and BX the call's rule. A handler returns the
// call's result in AX with DX zero, or sets DX to leave the call to the kernel.

#include "go_asm.h"
#include "textflag.h"

#define BARE NOSPLIT|NOFRAME
#define GIVEN(i) (frame_given+8*i)(BP)
#define PASS MOVL $1, DX; RET
#define HANDLED XORL DX, DX; RET

// FORBIDDEN sets the carry flag if a seccomp filter forbids a call. It leaves the number in AX, and destroys R11.
#define FORBIDDEN(number) MOVL $number, AX; MOVQ data<>+hookData_Forbidden(SB), R11; BTL AX, (R11)

// SYS makes a call of the hook's own. One that is forbidden fails with ENOSYS.
#define SYS(number) FORBIDDEN(number); JCC 3(PC); MOVQ $-ENOSYS, AX; JMP 2(PC); SYSCALL

// PEEK reads a fleet clock: see clock.Stub.
#define PEEK(id) MOVQ id, DI; MOVQ data<>+hookData_Peek(SB), AX; CALL AX

#define LOAD_ARGS(at) \
	MOVQ (at+0)(BP), DI;   \
	MOVQ (at+8)(BP), SI;   \
	MOVQ (at+16)(BP), DX;  \
	MOVQ (at+24)(BP), R10; \
	MOVQ (at+32)(BP), R8;  \
	MOVQ (at+40)(BP), R9

#define STORE_ARGS(at) \
	MOVQ DI, (at+0)(BP);   \
	MOVQ SI, (at+8)(BP);   \
	MOVQ DX, (at+16)(BP);  \
	MOVQ R10, (at+24)(BP); \
	MOVQ R8, (at+32)(BP);  \
	MOVQ R9, (at+40)(BP)

// CALL_KERNEL makes the program's system call, with the arguments at an offset in the frame.
#define CALL_KERNEL(at) LOAD_ARGS(at); MOVQ frame_number(BP), AX; SYSCALL

#define CLOCK_REALTIME  0
#define CLOCK_MONOTONIC 1
#define TIMER_ABSTIME   1
#define CLOCK_BOOTTIME  7
#define EINTR           4
#define ENOSYS          38

// data makes room for a hookData, which Install fills in.
TEXT data<>(SB), BARE, $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0

// hook takes the registers of a system call, and like one it destroys only CX
// and R11. It sets ZF if it has made the call.
TEXT hook<>(SB), BARE, $0
	CMPL AX, $const_callCount
	JAE  other
	MOVL AX, CX
	MOVQ data<>+hookData_Rules(SB), R11
	LEAQ (R11)(CX*rule__size), R11
	CMPW rule_handler(R11), $0
	JEQ  other

	PUSHQ BP
	PUSHQ BX
	PUSHQ R12
	PUSHQ R13
	PUSHQ R14
	PUSHQ R15
	SUBQ  $frame__size, SP
	MOVQ  SP, BP
	STORE_ARGS(frame_given)
	MOVQ  CX, frame_number(BP)
	MOVQ  $0, frame_setWords(BP)
	MOVQ  R11, BX

	MOVWLZX rule_handler(BX), CX
	LEAQ    data<>(SB), AX
	ADDQ    CX, AX
	CALL    AX

	TESTL   DX, DX
	CMOVQNE frame_number(BP), AX
	LOAD_ARGS(frame_given)
	LEAQ    frame__size(BP), SP
	POPQ    R15
	POPQ    R14
	POPQ    R13
	POPQ    R12
	POPQ    BX
	POPQ    BP
	RET

other:
	TESTQ SP, SP
	RET

// start runs once, before the program, and keeps all its registers.
TEXT start<>(SB), BARE, $0
	PUSHQ AX
	PUSHQ CX
	PUSHQ R11
	MOVL  $const_inheritCall, AX
	CALL  hook<>(SB)
	POPQ  R11
	POPQ  CX
	POPQ  AX
	RET

#include "wait_linux_amd64.h"
#include "timer_linux_amd64.h"
#include "clocks_linux_amd64.h"
#include "sandbox_linux_amd64.h"
#include "counter_linux_amd64.h"
#include "cancel_linux_amd64.h"

// load converts the timespec or timeval at SI to nanoseconds in AX, or gives -1
// for one that the kernel would refuse. It destroys CX and DX.
TEXT load<>(SB), BARE, $0
	MOVQ    0(SI), AX
	MOVQ    8(SI), DX
	TESTQ   AX, AX
	JMI     invalid
	CMPQ    DX, $const_second
	JAE     invalid
	MOVWLZX rule_unit(BX), CX
	IMULQ   CX, DX
	CMPQ    DX, $const_second
	JAE     invalid
	MOVQ    $const_mostSeconds, CX
	CMPQ    AX, CX
	CMOVQGT CX, AX
	IMUL3Q  $const_second, AX, AX
	ADDQ    DX, AX
	RET

invalid:
	MOVQ $-1, AX
	RET

// store is the reverse of load, rounding up.
TEXT store<>(SB), BARE, $0
	MOVWLZX rule_unit(BX), CX
	LEAQ    -1(AX)(CX*1), AX
	XORL    DX, DX
	MOVL    $const_second, CX
	DIVQ    CX
	MOVQ    AX, 0(SI)
	MOVL    DX, AX
	XORL    DX, DX
	MOVWLZX rule_unit(BX), CX
	DIVL    CX
	MOVQ    AX, 8(SI)
	RET

// slice turns the fleet time in AX, at the rate in DX, into a real time to wait.
// A slow clock may speed up at any moment, so it does not lengthen the wait.
// One at full rate may begin to catch up, by less than a sixteenth.
TEXT slice<>(SB), BARE, $0
	TESTQ AX, AX
	JLE   due
	MOVQ  $const_fullRate, CX
	CMPQ  DX, CX
	JEQ   full
	JCS   slow
	SHRQ  $1, AX

slow:
	TESTQ   DX, DX
	JNE     moving
	MOVL    $const_longestStanding, CX
	CMPQ    AX, CX
	CMOVQGT CX, AX

moving:
	MOVL    $const_shortestSlice, CX
	TESTQ   DX, DX
	MOVL    $const_standingSlice, DX
	CMOVQEQ DX, CX
	CMPQ    AX, CX
	CMOVQLT CX, AX

done:
	RET

full:
	CMPQ AX, $const_longestWhole
	JLE  done
	MOVQ AX, CX
	SHRQ $4, CX
	SUBQ CX, AX
	RET

due:
	XORL AX, AX
	RET

TEXT end<>(SB), BARE, $0
	INT $3

GLOBL ·linked(SB), RODATA, $routines__size
DATA ·linked+routines_data(SB)/8, $data<>(SB)
DATA ·linked+routines_hook(SB)/8, $hook<>(SB)
DATA ·linked+routines_start(SB)/8, $start<>(SB)
DATA ·linked+routines_relative(SB)/8, $relative<>(SB)
DATA ·linked+routines_wallDeadline(SB)/8, $wallDeadline<>(SB)
DATA ·linked+routines_selectSets(SB)/8, $selectSets<>(SB)
DATA ·linked+routines_sleep(SB)/8, $sleep<>(SB)
DATA ·linked+routines_futex(SB)/8, $futex<>(SB)
DATA ·linked+routines_futexVector(SB)/8, $futexVector<>(SB)
DATA ·linked+routines_create(SB)/8, $create<>(SB)
DATA ·linked+routines_remove(SB)/8, $remove<>(SB)
DATA ·linked+routines_set(SB)/8, $set<>(SB)
DATA ·linked+routines_get(SB)/8, $get<>(SB)
DATA ·linked+routines_alarm(SB)/8, $alarm<>(SB)
DATA ·linked+routines_inherit(SB)/8, $inherit<>(SB)
DATA ·linked+routines_changeIdentity(SB)/8, $changeIdentity<>(SB)
DATA ·linked+routines_clockTime(SB)/8, $clockTime<>(SB)
DATA ·linked+routines_dayTime(SB)/8, $dayTime<>(SB)
DATA ·linked+routines_seconds(SB)/8, $seconds<>(SB)
DATA ·linked+routines_adjust(SB)/8, $adjust<>(SB)
DATA ·linked+routines_ticks(SB)/8, $ticks<>(SB)
DATA ·linked+routines_uptime(SB)/8, $uptime<>(SB)
DATA ·linked+routines_closeTimer(SB)/8, $closeTimer<>(SB)
DATA ·linked+routines_leaveTimers(SB)/8, $leaveTimers<>(SB)
DATA ·linked+routines_overrun(SB)/8, $overrun<>(SB)
DATA ·linked+routines_exec(SB)/8, $exec<>(SB)
DATA ·linked+routines_unmap(SB)/8, $unmap<>(SB)
DATA ·linked+routines_advise(SB)/8, $advise<>(SB)
DATA ·linked+routines_filter(SB)/8, $filter<>(SB)
DATA ·linked+routines_alone(SB)/8, $alone<>(SB)
DATA ·linked+routines_setAction(SB)/8, $setAction<>(SB)
DATA ·linked+routines_end(SB)/8, $end<>(SB)
