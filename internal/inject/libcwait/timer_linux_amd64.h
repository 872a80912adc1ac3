// Go assembly, included by hook_linux_amd64.s: alarms, POSIX timers and timerfds.
//
// The kernel's timer stays disarmed, and the deadline goes in a table. A thread,
// the keeper, makes the kernel's timer fire when fleet time gets there. So the
// signal or the readiness still comes from the kernel.
//
// R12 is a timer's key, R13 its entry and R14 the table.

#define SYS_poll            7
#define SYS_mmap            9
#define SYS_munmap          11
#define SYS_rt_sigprocmask  14
#define SYS_ioctl           16
#define SYS_sched_yield     24
#define SYS_getitimer       36
#define SYS_setitimer       38
#define SYS_getpid          39
#define SYS_clone           56
#define SYS_exit            60
#define SYS_futex           202
#define SYS_timer_settime   223
#define SYS_timerfd_settime 286
#define SYS_timerfd_gettime 287
#define SYS_preadv2         327

#define FUTEX_WAIT_PRIVATE 128
#define FUTEX_WAKE_PRIVATE 129
#define SIG_SETMASK        2
#define RWF_NOWAIT         8
#define WOULD_BLOCK        11
#define POLLIN             1
#define TFD_IOC_SET_TICKS  0x40085400
#define UNKNOWN_CLOCK      -1

#define VALUE    (frame_setting+16)(BP)

// KEY makes R12 the key of the timer whose id is at the given place.
#define KEY(id) \
	MOVBLZX rule_timer(BX), R12; \
	SHLQ    $32, R12;            \
	MOVL    id, AX;              \
	ORQ     AX, R12

// create is timer_create and timerfd_create. It notes the timer's clock.
TEXT create<>(SB), BARE, $0
	PEEK(GIVEN(0))
	TESTQ AX, AX
	JMI   pass // a timer of CPU time
	CALL_KERNEL(frame_given)
	MOVQ  AX, frame_result(BP)
	TESTQ AX, AX
	JMI   done
	LEAQ  frame_result(BP), SI
	CMPB  rule_timer(BX), $const_fdTimer
	JEQ   note
	MOVQ  GIVEN(2), SI

note:
	KEY((SI))
	CALL  enter<>(SB)
	JNE   leave
	CALL  find<>(SB)
	TESTQ R13, R13
	JEQ   leave
	MOVL  GIVEN(0), AX
	MOVQ  R12, timer_key(R13)
	MOVQ  AX, timer_clock(R13)
	MOVQ  $0, timer_deadline(R13)
	CMPB  rule_timer(BX), $const_posixTimer
	JNE   leave
	CALL  noteSignal<>(SB)

leave:
	CALL leave<>(SB)

done:
	MOVQ frame_result(BP), AX
	HANDLED

pass:
	PASS

// remove is timer_delete.
TEXT remove<>(SB), BARE, $0
	KEY(GIVEN(0))
	CALL  enter<>(SB)
	JNE   leave
	CALL  find<>(SB)
	TESTQ R13, R13
	JEQ   leave
	MOVQ  $0, timer_key(R13)
	MOVQ  $0, timer_deadline(R13)

leave:
	CALL leave<>(SB)
	PASS

// set is setitimer, timer_settime and timerfd_settime.
TEXT set<>(SB), BARE, $0
	MOVL GIVEN(1), AX
	ANDL $TIMER_ABSTIME, AX
	CMPB rule_timer(BX), $const_alarmTimer
	JNE  read
	XORL AX, AX
	CMPL GIVEN(0), $0
	JNE  pass // a timer of CPU time

read:
	MOVQ    AX, frame_absolute(BP)
	MOVQ    $0, frame_value(BP)
	MOVBLZX rule_arg(BX), AX
	MOVQ    frame_given(BP)(AX*8), SI
	TESTQ   SI, SI
	JNE     given
	CMPB    rule_timer(BX), $const_alarmTimer
	JEQ     exchange // to setitimer, nothing means zero
	JMP     pass

given:
	CALL load<>(SB)
	MOVQ AX, frame_interval(BP)
	ADDQ $16, SI
	CALL load<>(SB)
	MOVQ AX, frame_value(BP)
	ORQ  frame_interval(BP), AX
	JMI  pass

exchange:
	KEY(GIVEN(0))
	CALL    exchange<>(SB)
	TESTL   DX, DX
	JNE     done
	MOVBLZX rule_arg(BX), CX
	MOVQ    (frame_given+8)(BP)(CX*8), DI
	TESTQ   AX, AX
	JNE     done
	TESTQ   DI, DI
	JEQ     done
	LEAQ    frame_setting(BP), SI
	MOVL    $4, CX
	REP
	MOVSQ

done:
	RET

pass:
	PASS

// get is getitimer, timer_gettime and timerfd_gettime.
TEXT get<>(SB), BARE, $0
	KEY(GIVEN(0))
	CALL  enter<>(SB)
	SETNE R15
	CALL_KERNEL(frame_given)
	MOVQ  AX, frame_result(BP)
	MOVBLZX R15, R15
	ORQ   R15, AX
	JNE   leave
	CALL  find<>(SB)
	TESTQ R13, R13
	JEQ   leave
	MOVQ  GIVEN(1), R15
	CALL  describe<>(SB)

leave:
	CALL leave<>(SB)
	MOVQ frame_result(BP), AX
	HANDLED

TEXT alarm<>(SB), BARE, $0
	FORBIDDEN(SYS_setitimer)
	JCS    pass
	MOVL   GIVEN(0), AX
	IMUL3Q $const_second, AX, AX
	MOVQ   AX, frame_value(BP)
	MOVQ   $0, frame_interval(BP)
	MOVQ   $0, frame_absolute(BP)
	KEY($0)
	CALL   exchange<>(SB)

	// The old value is rounded to the nearest second, but never down to zero.
	MOVQ  VALUE, AX
	MOVQ  (frame_setting+24)(BP), CX
	CMPQ  CX, $500000
	JGE   up
	TESTQ AX, AX
	JNE   done
	TESTQ CX, CX
	JEQ   done

up:
	INCQ AX

done:
	RET

pass:
	PASS

// inherit takes over an alarm from before the exec: see exchange.
TEXT inherit<>(SB), BARE, $0
	MOVQ  data<>+hookData_Timers(SB), R14
	SYS(SYS_getpid)
	MOVQ  AX, timerTable_starter(R14)
	CALL  inheritCounter<>(SB)
	FORBIDDEN(SYS_setitimer)
	JCS   pass
	XORL  DI, DI
	LEAQ  frame_setting(BP), SI
	SYS(SYS_getitimer)
	TESTQ AX, AX
	JNE   pass
	CALL  load<>(SB)
	MOVQ  AX, R15
	ADDQ  $16, SI
	CALL  load<>(SB)
	TESTQ AX, AX
	JEQ   pass
	MOVQ  $0, frame_absolute(BP)
	MOVQ  $const_mostSeconds, CX
	CMPQ  VALUE, CX
	JLE   exchange // it was set outside the fleet
	MOVQ  $1, frame_absolute(BP)
	MOVQ  R15, AX
	XORL  R15, R15

exchange:
	MOVQ AX, frame_value(BP)
	MOVQ R15, frame_interval(BP)
	KEY($0)
	CALL exchange<>(SB)

pass:
	PASS

// changeIdentity is setuid and its kin. libc does not know of the keeper, which
// would keep the old privileges, so a new one takes its place.
TEXT changeIdentity<>(SB), BARE, $0
	CALL_KERNEL(frame_given)
	MOVQ AX, frame_result(BP)
	CALL enter<>(SB)
	JNE  leave
	CMPQ timerTable_keeper(R14), $0
	JEQ  leave
	CALL startKeeper<>(SB)
	CALL wakeKeeper<>(SB)

leave:
	CALL leave<>(SB)
	MOVQ frame_result(BP), AX
	HANDLED

// exchange gives timer R12 the frame's value and interval, and leaves the old
// ones in the frame's setting. It returns as a handler does.
TEXT exchange<>(SB), BARE, $0
	CALL  enter<>(SB)
	JNE   pass
	CALL  find<>(SB)
	TESTQ R13, R13
	JEQ   pass
	CMPQ  timer_key(R13), R12
	JEQ   disarm
	CMPB  rule_timer(BX), $const_posixTimer
	JEQ   pass
	MOVQ  $UNKNOWN_CLOCK, timer_clock(R13) // an alarm, or an inherited timerfd

disarm:
	XORL  AX, AX
	CALL  setKernel<>(SB)
	MOVQ  AX, frame_result(BP)
	TESTQ AX, AX
	JNE   done
	LEAQ  frame_setting(BP), R15
	CALL  describe<>(SB)

	MOVQ  R12, timer_key(R13)
	MOVQ  frame_interval(BP), AX
	MOVQ  AX, timer_interval(R13)
	MOVQ  $0, timer_unread(R13)
	MOVQ  $0, timer_overruns(R13)
	MOVQ  $0, timer_deadline(R13)
	MOVQ  frame_value(BP), R15
	TESTQ R15, R15
	JEQ   done
	CMPQ  frame_absolute(BP), $0
	JEQ   relative
	CMPQ  timer_clock(R13), $UNKNOWN_CLOCK
	JNE   arm
	MOVQ  $const_earliestDate, AX
	MOVQ  $0, timer_clock(R13)
	CMPQ  R15, AX
	SETLT timer_clock(R13) // CLOCK_MONOTONIC
	JMP   arm

relative:
	// An unknown clock stays unknown, and counts as CLOCK_MONOTONIC.
	CALL now<>(SB)
	ADDQ AX, R15

arm:
	MOVQ R15, timer_deadline(R13)
	CMPB rule_timer(BX), $const_fdTimer
	JNE  2(PC)
	CALL watchExecs<>(SB)
	CMPB rule_timer(BX), $const_alarmTimer
	JNE  keep

	// An alarm outlives an exec, and the table does not. So the kernel's timer is
	// set for centuries from now, and carries the deadline as its interval.
	MOVQ R15, AX
	LEAQ frame_passed(BP), SI
	CALL store<>(SB)
	MOVQ $(2*const_mostSeconds), AX
	MOVQ AX, 16(SI)
	MOVQ $0, 24(SI)
	XORL DX, DX
	CALL callSettime<>(SB)

keep:
	CMPQ timerTable_keeper(R14), $0
	JNE  wake
	CALL startKeeper<>(SB)
	CMPQ timerTable_keeper(R14), $0
	JNE  done
	CALL giveToKernel<>(SB)
	JMP  done

wake:
	CALL wakeKeeper<>(SB)

done:
	CALL leave<>(SB)
	MOVQ frame_result(BP), AX
	HANDLED

pass:
	CALL leave<>(SB)
	PASS

// giveToKernel is for entry R13 when no thread can be had: real time is better than never firing.
TEXT giveToKernel<>(SB), BARE, $0
	CALL lendToKernel<>(SB)
	MOVQ $0, timer_deadline(R13)
	RET

// lendToKernel arms the kernel's timer as entry R13 says, and leaves the entry armed.
TEXT lendToKernel<>(SB), BARE, $0
	LEAQ frame_passed(BP), R15
	CALL describe<>(SB)
	CMPL (timer_key+4)(R13), $const_fdTimer
	JEQ  descriptor
	MOVQ R15, SI
	XORL DX, DX
	JMP  callSettime<>(SB)

descriptor:
	JMP setKeepingTicks<>(SB)

// setKeepingTicks gives the timerfd of entry R13 the setting in the frame's passed. It puts back
// the expirations that the keeper has counted and nobody has read, which the kernel would forget.
TEXT setKeepingTicks<>(SB), BARE, $0
	CALL  isUnread<>(SB)
	JGT   set
	MOVQ  $0, timer_unread(R13)

set:
	LEAQ  frame_passed(BP), SI
	XORL  DX, DX
	CALL  callSettime<>(SB)
	TESTQ AX, AX // if it fails, the number now stands for another kind of file
	JNE   done
	CMPQ  timer_unread(R13), $0
	JEQ   done
	CALL  setTicks<>(SB)

done:
	RET

// now peeks at the clock of entry R13.
TEXT now<>(SB), BARE, $0
	MOVQ    timer_clock(R13), DI
	MOVL    $CLOCK_MONOTONIC, AX
	CMPQ    DI, $UNKNOWN_CLOCK
	CMOVQEQ AX, DI
	MOVQ    data<>+hookData_Peek(SB), AX
	JMP     AX

// describe writes the setting of entry R13 to R15, if it is armed.
TEXT describe<>(SB), BARE, $0
	CMPQ    timer_deadline(R13), $0
	JEQ     done
	CALL    now<>(SB)
	NEGQ    AX
	ADDQ    timer_deadline(R13), AX
	MOVL    $1, CX
	CMPQ    AX, CX
	CMOVQLT CX, AX
	LEAQ    16(R15), SI
	CALL    store<>(SB)
	MOVQ    timer_interval(R13), AX
	MOVQ    R15, SI
	CALL    store<>(SB)

done:
	RET

// setKernel sets the kernel's timer R12 to fire once, in AX of its smallest
// units, or disarms it. The old setting goes to the frame.
TEXT setKernel<>(SB), BARE, $0
	PUSHQ AX
	PUSHQ $0
	PUSHQ $0
	PUSHQ $0
	MOVQ  SP, SI
	LEAQ  frame_setting(BP), DX
	CALL  callSettime<>(SB)
	POPQ  CX
	POPQ  CX
	POPQ  CX
	POPQ  CX
	RET

// callSettime gives the kernel's timer R12 the setting at SI; the old one goes to DX.
TEXT callSettime<>(SB), BARE, $0
	MOVL    R12, DI
	MOVQ    R12, CX
	SHRQ    $32, CX
	MOVL    $SYS_setitimer, AX
	CMPL    CX, $const_alarmTimer
	JEQ     call
	MOVQ    DX, R10
	MOVQ    SI, DX
	MOVL    $SYS_timer_settime, AX
	MOVL    $SYS_timerfd_settime, SI
	CMPL    CX, $const_fdTimer
	CMOVLEQ SI, AX
	XORL    SI, SI

call:
	SYSCALL
	RET

// find sets R13 to the entry with key R12, or else to a free one, or else to 0.
TEXT find<>(SB), BARE, $0
	XORL R13, R13
	LEAQ timerTable_timers(R14), SI
	MOVQ timerTable_used(R14), DI
	ADDQ SI, DI

next:
	CMPQ    SI, DI
	JEQ     absent
	CMPQ    timer_key(SI), R12
	JEQ     found
	CMPQ    timer_key(SI), $0
	CMOVQEQ SI, R13
	ADDQ    $timer__size, SI
	JMP     next

absent:
	TESTQ R13, R13
	JNE   done
	CMPQ  timerTable_used(R14), $(const_mostTimers*timer__size)
	JEQ   done
	ADDQ  $timer__size, timerTable_used(R14)

found:
	MOVQ SI, R13

done:
	RET

// enter blocks signals, since handlers set timers too, and locks the table. It
// sets ZF if the table is this process's.
TEXT enter<>(SB), BARE, $0
	MOVQ $-1, frame_signals(BP)
	MOVL $SIG_SETMASK, DI
	LEAQ frame_signals(BP), SI
	LEAQ frame_oldMask(BP), DX
	MOVL $8, R10
	SYS(SYS_rt_sigprocmask)
	MOVQ AX, frame_signals(BP)
	CALL lock<>(SB)
	SYS(SYS_getpid)
	CMPQ timerTable_used(R14), $0
	JNE  check
	MOVQ AX, timerTable_owner(R14)

check:
	CMPQ timerTable_owner(R14), AX
	RET

TEXT lock<>(SB), BARE, $0
	MOVQ data<>+hookData_Timers(SB), R14

again:
	MOVL  $1, AX
	XCHGL AX, timerTable_lock(R14)
	TESTL AX, AX
	JEQ   done
	SYS(SYS_sched_yield)
	JMP   again

done:
	RET

TEXT leave<>(SB), BARE, $0
	MOVL $0, timerTable_lock(R14)
	CMPQ frame_signals(BP), $0 // the result of enter's call
	JNE  done
	MOVL $SIG_SETMASK, DI
	LEAQ frame_oldMask(BP), SI
	XORL DX, DX
	MOVL $8, R10
	MOVL $SYS_rt_sigprocmask, AX
	SYSCALL

done:
	RET

#include "keeper_linux_amd64.h"
#include "overrun_linux_amd64.h"
