// The clock stub. It never runs where it is linked: Install copies it into each
// service. It takes no lock and keeps no state, so a signal handler may enter it
// while it is interrupted. Entry points follow the System V calling convention.
//
// Between the inner routines:
//	BX  control word      R12 current slot
//	BP  clock id          R13 real time

#include "go_asm.h"
#include "textflag.h"

#define BARE NOSPLIT|NOFRAME

#define CLOCK_MONOTONIC  1
#define SYS_futex        202
#define SYS_clock_gettime 228

#define PAGE      data<>+stubData_page(SB)
#define REALCLOCK data<>+stubData_realClockGettime(SB)

// SAVE and RESTORE leave BP to the routine, where vet can see it saved.
#define SAVE    PUSHQ BX; PUSHQ R12; PUSHQ R13; PUSHQ R14; PUSHQ R15
#define RESTORE POPQ R15; POPQ R14; POPQ R13; POPQ R12; POPQ BX

// CURRENT loads the control word and its slot. It leaves the page in DI.
#define CURRENT \
	MOVQ PAGE, DI;                  \
	MOVQ shared_control(DI), BX;    \
	MOVL BX, R12;                   \
	ANDL $const_oneGeneration, R12; \
	LEAQ shared_slots(DI)(R12*1), R12

// CHANGED compares the control word with BX. The address depends on R13, or the
// processor could make this load before it reads the time-stamp counter.
#define CHANGED \
	MOVQ R13, SI;  \
	SHRQ $63, SI;  \
	ADDQ PAGE, SI; \
	CMPQ shared_control(SI), BX

// SWAP replaces the control word BX with SI, and sets ZF if it did.
#define SWAP \
	MOVQ PAGE, DI; \
	MOVQ BX, AX;   \
	LOCK;          \
	CMPXCHGQ SI, shared_control(DI)

// SPLIT stores the nanoseconds in AX as a timespec at R. It divides by multiplying.
#define SPLIT(R) \
	MOVQ   AX, SI;                     \
	SHRQ   $9, AX;                     \
	MOVQ   $0x44b82fa09b5a53, DX;      \
	MULQ   DX;                         \
	SHRQ   $11, DX;                    \
	MOVQ   DX, timespec_sec(R);        \
	IMUL3Q $const_second, DX, DX;      \
	SUBQ   DX, SI;                     \
	MOVQ   SI, timespec_nsec(R)

// data makes room for a stubData, which Install fills in.
TEXT data<>(SB), BARE, $0
	QUAD $0
	QUAD $0
	QUAD $0
	QUAD $0

// int clock_gettime(clockid_t, struct timespec *)
//
// This is the path that a service pays for all day, so it saves no registers, and
// CLOCK_REALTIME and CLOCK_MONOTONIC pass one test. The top half of DI is undefined.
TEXT clockGettime<>(SB), BARE, $0
	CMPL DI, $CLOCK_MONOTONIC
	JA   rareClock

fleetClock:
	MOVQ  PAGE, R9
	MOVQ  shared_control(R9), R8
	TESTB $const_shortPathClosed, R8
	JNE   general
	PUSHQ DI
	PUSHQ SI
	PUSHQ R8
	MOVL  $CLOCK_MONOTONIC, DI
	MOVQ  REALCLOCK, AX
	CALL  AX
	POPQ  R8
	POPQ  SI
	POPQ  DI

	MOVQ PAGE, R9
	MOVL R8, R10
	ANDL $const_oneGeneration, R10
	LEAL (R10)(DI*8), R10
	MOVQ timespec_nsec(SI), CX
	MOVQ (shared_slots+slot_steadySec)(R9)(R10*1), AX
	MOVQ (shared_slots+slot_steadyNsec)(R9)(R10*1), DX
	ADDQ CX, DX
	SHRQ $63, CX
	CMPQ shared_control(R9)(CX*1), R8 // as CHANGED
	JNE  general
	ADDQ AX, timespec_sec(SI)
	MOVQ DX, timespec_nsec(SI)
	XORL AX, AX
	SUBQ $const_second, DX
	JGE  carry
	RET

carry:
	INCQ timespec_sec(SI)
	MOVQ DX, timespec_nsec(SI)
	RET

general:
	PUSHQ BP
	SAVE
	PUSHQ SI
	MOVL  DI, BP
	CALL  read<>(SB)
	POPQ  DI
	SPLIT(DI)
	RESTORE
	POPQ  BP
	XORL  AX, AX
	RET

rareClock:
	CMPL DI, $const_clockCount
	JAE  cpuClock
	MOVL $const_fleetClocks, AX
	BTL  DI, AX
	JCS  fleetClock

cpuClock:
	MOVQ REALCLOCK, AX
	JMP  AX

// int gettimeofday(struct timeval *, struct timezone *)
TEXT gettimeofday<>(SB), BARE, $0
	PUSHQ DI
	SUBQ  $16, SP
	TESTQ SI, SI
	JEQ   now
	XORL  DI, DI
	MOVQ  data<>+stubData_realGettimeofday(SB), AX
	CALL  AX

now:
	XORL  DI, DI
	MOVQ  SP, SI
	CALL  clockGettime<>(SB)
	MOVQ  timespec_sec(SP), CX
	MOVQ  timespec_nsec(SP), DX
	ADDQ  $16, SP
	POPQ  DI
	TESTQ DI, DI
	JEQ   done
	MOVQ  CX, 0(DI)
	IMUL3Q $274877907, DX, DX
	SHRQ  $38, DX              // nanoseconds / 1000
	MOVQ  DX, 8(DI)

done:
	RET

// time_t time(time_t *)
TEXT time<>(SB), BARE, $0
	PUSHQ DI
	SUBQ  $16, SP
	XORL  DI, DI
	MOVQ  SP, SI
	CALL  clockGettime<>(SB)
	MOVQ  timespec_sec(SP), AX
	ADDQ  $16, SP
	POPQ  DI
	TESTQ DI, DI
	JEQ   done
	MOVQ  AX, (DI)

done:
	RET

// realTime is Stub.Real.
TEXT realTime<>(SB), BARE, $0
	PUSHQ  BP
	MOVQ   SP, BP
	SUBQ   $16, SP
	ANDQ   $-16, SP
	MOVL   $CLOCK_MONOTONIC, DI
	MOVQ   SP, SI
	MOVQ   REALCLOCK, AX
	CALL   AX
	IMUL3Q $const_second, timespec_sec(SP), AX
	ADDQ   timespec_nsec(SP), AX
	MOVQ   BP, SP
	POPQ   BP
	RET

// holdUntil is Stub.HoldUntil.
TEXT holdUntil<>(SB), BARE, $0
	PUSHQ BX
	PUSHQ R12

again:
	CURRENT
	MOVQ slot_holdUntil(R12), AX
	CMPQ shared_control(DI), BX
	JNE  again
	MOVL BX, DX
	ANDL $const_held, DX
	POPQ R12
	POPQ BX
	RET

// hold is Stub.Hold. The flag comes first, and peek then records the time.
TEXT hold<>(SB), BARE, $0
	PUSHQ BP
	SAVE

again:
	CURRENT
	CALL realTime<>(SB)
	MOVQ AX, R13
	MOVQ slot_holdUntil(R12), R14
	CHANGED
	JNE  again
	XORL AX, AX
	CMPQ R13, R14
	JGE  done
	MOVQ $const_oneHold, SI
	ADDQ BX, SI
	ORQ  $const_held, SI
	ANDQ $~const_pending, SI
	SWAP
	JNE  again
	PUSHQ R14
	XORL BP, BP
	CALL peek<>(SB)
	POPQ AX

done:
	RESTORE
	POPQ BP
	RET

// look is Stub.Peek.
TEXT look<>(SB), BARE, $0
	CMPL DI, $const_clockCount
	JAE  other
	MOVL $const_fleetClocks, AX
	BTL  DI, AX
	JCC  other
	PUSHQ BP
	SAVE
	MOVL DI, BP
	CALL peek<>(SB)
	RESTORE
	POPQ BP
	RET

other:
	MOVQ $-1, AX
	RET

// ring is Stub.Ring.
TEXT ring<>(SB), BARE, $0
	MOVQ PAGE, DI
	LOCK
	INCL shared_bell(DI)
	CMPL shared_listeners(DI), $0
	JEQ  done
	ADDQ $shared_bell, DI
	MOVL $const_futexWake, SI
	MOVL $0x7fffffff, DX
	CALL futex<>(SB)

done:
	RET

// read returns clock BP in AX once it is moving. At a slow rate it waits for a
// tick, so that no two reads in a row are equal.
TEXT read<>(SB), BARE, $0
	SUBQ $32, SP
	MOVQ $-1, 16(SP) // the value first seen
	MOVB $0, 24(SP)  // the hurry flag, once we have slept

again:
	CALL  peek<>(SB)
	MOVQ  $const_slowRate, SI
	CMPQ  DX, SI
	JCC   fast
	TESTQ DX, DX
	JEQ   block
	CMPQ  16(SP), $-1
	JNE   ticked
	MOVQ  AX, 16(SP)

ticked:
	CMPQ AX, 16(SP)
	JEQ  again

done:
	// Help to wake the others: the writer may be descheduled, or dead.
	TESTB BX, 24(SP)
	JEQ   return
	MOVQ  AX, R14
	MOVQ  PAGE, DI
	MOVL  $const_futexWake, SI
	MOVL  $const_wakeBatch, DX
	CALL  futex<>(SB)
	MOVQ  R14, AX

return:
	ADDQ $32, SP
	RET

fast:
	// If the clock has reached full rate for good, open the short path.
	MOVQ $const_unitRate, SI
	CMPQ DX, SI
	JNE  done
	INCQ CX // overflows at the end of time
	JOC  done
	TESTB $const_held, BX
	JNE  done
	MOVQ AX, R14
	MOVQ BX, SI
	ANDQ $~const_unsteady, SI
	SWAP
	MOVQ R14, AX
	JMP  done

block:
	MOVQ BX, SI
	ORQ  $const_sleepers, SI
	CMPQ SI, BX
	JEQ  sleep
	SWAP
	JNE  again
	MOVQ SI, BX

sleep:
	MOVB    $const_hurry, 24(SP)
	MOVL    $const_longestSleep, AX
	MOVL    $const_hurriedSleep, DX
	TESTB   $const_hurry, BX
	CMOVQNE DX, AX
	ADDQ    R13, AX
	CMPQ    CX, AX
	CMOVQLT CX, AX
	SPLIT(SP)
	MOVQ    PAGE, DI // the control word is first
	MOVL    $const_futexWaitBitset, SI
	MOVL    BX, DX
	MOVQ    SP, R10
	MOVL    $-1, R9
	CALL    futex<>(SB)
	JMP     again

// peek returns clock BP in AX, its rate in DX, and in CX the real time until
// which that rate lasts. It sets BX, R12 and R13, and destroys R14 and R15.
TEXT peek<>(SB), BARE, $0
again:
	CURRENT
	TESTB $const_pending, BX
	JNE   wait
	MOVQ  slot_heldAt(R12), R14
	CALL  realTime<>(SB)
	MOVQ  AX, R13
	TESTB $const_held, BX
	JEQ   running
	TESTQ R14, R14
	JMI   record

	MOVQ    slot_holdUntil(R12), R15
	CMPQ    R14, R15
	CMOVQGT R15, R14
	MOVQ    R14, AX
	CALL    curveAt<>(SB)
	XORL    DX, DX
	MOVQ    R15, CX
	CMPQ    R13, R15
	JLT     check

	CMPQ    R15, slot_pinned(R12)
	JEQ     unpin

	// The hold has ended by itself: add what the curve has gained since.
	MOVQ AX, R14
	MOVQ R15, AX
	CALL curveAt<>(SB)
	SUBQ AX, R14
	MOVQ R13, AX
	CALL curveAt<>(SB)
	ADDQ R14, AX
	JMP  check

running:
	CALL curveAt<>(SB)

check:
	ADDQ slot_offsets(R12)(BP*8), AX
	CHANGED
	JNE  again
	RET

unpin:
	// All readers were frozen, and their agent has died: the hold lasted until now.
	CHANGED
	JNE      again
	MOVQ     R15, AX
	INCQ     R13
	LOCK
	CMPXCHGQ R13, slot_holdUntil(R12)
	JMP      again

record:
	// Whoever first sees a hold records its time, since the holder may be dead.
	CHANGED
	JNE      again
	MOVQ     R14, AX
	LOCK
	CMPXCHGQ R13, slot_heldAt(R12)
	JMP      again

wait:
	MOVQ shared_patience(DI), R14
	CALL realTime<>(SB)
	ADDQ AX, R14

spin:
	PAUSE
	CALL realTime<>(SB)
	MOVQ AX, R13
	CHANGED
	JNE  again
	CMPQ R13, R14
	JLT  spin
	MOVQ BX, SI
	ANDQ $~const_pending, SI
	SWAP
	JMP  again

// curveAt maps the real time in AX to fleet time, with DX and CX as for peek.
// If the slot is being rewritten, the result is wrong but no load strays.
TEXT curveAt<>(SB), BARE, $0
	MOVQ   slot_last(R12), SI
	ANDL   $(const_MaxSegments-1), SI
	IMUL3Q $segment__size, SI, SI
	LEAQ   slot_segments(R12)(SI*1), SI
	CMPQ   AX, segment_real(SI)
	JGE    found
	LEAQ   slot_segments(R12), SI
	CMPQ   AX, segment_real(SI)
	JGE    scan
	MOVQ   segment_real(SI), AX

scan:
	CMPQ AX, (segment__size+segment_real)(SI)
	JLT  found
	ADDQ $segment__size, SI
	JMP  scan

found:
	SUBQ segment_real(SI), AX
	MULQ segment_rate(SI)
	SHRQ $const_rateShift, DX, AX
	ADDQ segment_fleet(SI), AX
	MOVQ segment_rate(SI), DX
	MOVQ (segment__size+segment_real)(SI), CX
	RET

// futex makes that call, unless a seccomp filter forbids it. A reader then spins until it is frozen.
TEXT futex<>(SB), BARE, $0
	MOVL  $SYS_futex, AX
	MOVQ  data<>+stubData_forbidden(SB), R11
	TESTQ R11, R11
	JEQ   call
	BTL   AX, (R11)
	JCS   done

call:
	SYSCALL

done:
	RET

// askKernel is Stub.AskKernel.
TEXT askKernel<>(SB), BARE, $0
	MOVL $SYS_clock_gettime, AX
	SYSCALL
	RET

TEXT end<>(SB), BARE, $0
	INT $3

GLOBL ·linked(SB), RODATA, $routines__size
DATA ·linked+routines_data(SB)/8, $data<>(SB)
DATA ·linked+routines_clockGettime(SB)/8, $clockGettime<>(SB)
DATA ·linked+routines_gettimeofday(SB)/8, $gettimeofday<>(SB)
DATA ·linked+routines_time(SB)/8, $time<>(SB)
DATA ·linked+routines_realTime(SB)/8, $realTime<>(SB)
DATA ·linked+routines_holdUntil(SB)/8, $holdUntil<>(SB)
DATA ·linked+routines_hold(SB)/8, $hold<>(SB)
DATA ·linked+routines_ring(SB)/8, $ring<>(SB)
DATA ·linked+routines_look(SB)/8, $look<>(SB)
DATA ·linked+routines_askKernel(SB)/8, $askKernel<>(SB)
DATA ·linked+routines_end(SB)/8, $end<>(SB)
