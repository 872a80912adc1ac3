#include "go_asm.h"
#include "textflag.h"

#define SIGILL  4
#define SIGTRAP 5
#define SIGBUS  7
#define SIGFPE  8
#define SIGSEGV 11
#define SIGURG  23

#define SI_CODE    8    // its offset in siginfo
#define SI_KERNEL  0x80 // the code of INT3
#define TRAP_TRACE 2    // the code of a single step
#define TRAP_FLAG  0x100

#define SYS_rt_sigprocmask 14
#define SYS_getpid         39
#define SYS_sigaltstack    131
#define SYS_gettid         186
#define SYS_futex          202
#define SYS_tgkill         234
#define SIG_IGN            1
#define SIG_UNBLOCK        1
#define SS_DISABLE         2
#define FUTEX_WAIT         0

// A held thread looks this often for a HoldUntil that has been brought forward.
#define LONGEST_WAIT 20000000

// A thread whose hold has been ended without it goes on after this many waits. Its agent cannot read this file.
#define UNHELD_WAITS 25

#define IF_FORBIDDEN(call, label) TESTB $(1<<(call&7)), (call>>3)(CX); JNZ label

// LOSE counts a lost hit in the loss at an offset in the file.
#define LOSE(file, at) LOCK; INCQ loss_count(file)(at*1); LOCK; INCQ header_lost(file)

#define CLOCK(entry) MOVQ entry(R12), AX; CALL AX

#define MATCH_MARKS (frame_matches+match_pass+const_marksAt/8)(BP)(R15*1)

#define CONTEXT_R14 (const_contextRegisters+6*8)
#define CONTEXT_SP  (const_contextRegisters+15*8)

// func stubStart() *byte
TEXT ·stubStart(SB), NOSPLIT, $0-8
	LEAQ stub<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET

// stub is copied into each process, where every signal for Go passes through it,
// so it may refer to no symbol. It is a signal handler (DI the signal, SI its
// siginfo, DX its ucontext) that also gets the shared file in R8.
TEXT stub<>(SB), NOSPLIT|NOFRAME, $0-0
#include "signals_amd64.h"

sigtrap:
	CMPL  SI_CODE(SI), $TRAP_TRACE
	JEQ   stepped
	CMPL  SI_CODE(SI), $SI_KERNEL
	JNE   toGo
	DECQ  R9
	MOVQ  header_index(R8), R10
	MOVQ  R10, R11
	SHRQ  $32, R11
	JZ    toGo
	MOVL  R10, R10
	ADDQ  R8, R10
	MOVQ  $const_hashFactor, CX
	IMULQ R9, CX
	SHRQ  $40, CX

probe:
	ANDL  R11, CX
	MOVL  (R10)(CX*4), AX
	TESTL AX, AX
	JZ    toGo
	INCL  CX
	CMPQ  R9, site_pc(R8)(AX*1)
	JNE   probe

	// The trap is ours. If a seccomp filter would punish the stub's calls, it can
	// only count the pass as lost. These are stubCalls.
	MOVQ header_forbidden(R8), CX
	IF_FORBIDDEN(SYS_rt_sigprocmask, sandboxed)
	IF_FORBIDDEN(SYS_getpid, sandboxed)
	IF_FORBIDDEN(SYS_gettid, sandboxed)
	IF_FORBIDDEN(SYS_futex, sandboxed)
	IF_FORBIDDEN(SYS_sigaltstack, sandboxed)

	// The signal stack needs room for the frame, and for as much again as the
	// kernel has used, in case of a fault.
	MOVQ R9, const_contextPC(DX)
	LEAQ (R8)(AX*1), R9
	MOVQ SP, R11
	XORL R10, R10
	MOVQ SP, AX
	SUBQ const_contextStack(DX), AX
	MOVQ (const_contextStack+16)(DX), CX
	SUBQ AX, CX
	JCS  enter // it is on no signal stack
	ADDQ $(frame__size+2*const_hasherStackBytes), CX
	CMPQ AX, CX
	JCC  enter

	// Borrow a stack, and turn off the thread's own, where a fault would now
	// overwrite this signal's frame. Returning from the signal turns it on again.
	PUSHQ DX

borrow:
	MOVQ header_scratch(R8), DI
	LEAQ scratch_stacksTaken(DI), R10
	LEAQ scratch_stacks(DI), SI
	MOVL $const_spareStacks, CX

tryStack:
	ADDQ  $const_spareStackBytes, SI
	MOVL  $1, AX
	XCHGL AX, (R10)
	TESTL AX, AX
	JZ    borrowed
	ADDQ  $4, R10
	DECL  CX
	JNZ   tryStack
	LEAQ  -4(R10), DI
	MOVL  $FUTEX_WAIT, SI
	MOVL  $1, DX
	PUSHQ $1000000
	PUSHQ $0
	MOVQ  SP, R10
	MOVL  $SYS_futex, AX
	SYSCALL
	POPQ  AX
	POPQ  AX
	JMP   borrow

borrowed:
	POPQ DX
	MOVQ SP, AX
	LEAQ -40(SI), SP
	MOVQ AX, 24(SP)
	MOVQ SP, DI
	MOVQ $SS_DISABLE, 8(DI)
	XORL SI, SI
	MOVL $SYS_sigaltstack, AX
	SYSCALL
	MOVQ 24(SP), R11

enter:
	// From here on:
	//	BX   the ucontext      R13  the site, and later the park
	//	BP   the frame         R14  the trigger under test, or 0
	//	R12  the shared file   R15  the bytes of matches
	SUBQ $frame__size, SP
	ANDQ $~15, SP
	MOVQ SP, CX
	MOVQ R11, frame_sp(CX)
	MOVQ R10, frame_borrowed(CX)
	MOVQ BX, (frame_saved+0)(CX)
	MOVQ BP, (frame_saved+8)(CX)
	MOVQ R12, (frame_saved+16)(CX)
	MOVQ R13, (frame_saved+24)(CX)
	MOVQ R14, (frame_saved+32)(CX)
	MOVQ R15, (frame_saved+40)(CX)
	MOVQ CX, BP
	MOVQ DX, BX
	MOVQ R8, R12
	MOVQ R9, R13
	MOVQ R13, frame_site(BP)
	MOVQ header_gAt(R12), AX
	MOVQ (AX)(FS), AX
	MOVQ AX, frame_g(BP)
	XORL R15, R15
	MOVL R15, frame_parkers(BP)
	MOVL R15, frame_parkName(BP)
	MOVB R15, frame_holds(BP)
	MOVB R15, frame_waits(BP)
	MOVB R15, frame_heavy(BP)
	MOVB $1, frame_keepsCopies(BP)
	MOVQ R15, frame_copySlot(BP)
	MOVB R15, frame_holdsReply(BP)
	MOVB R15, frame_copying(BP)
	MOVB R15, frame_noting(BP)
	MOVB R15, frame_onlyNotes(BP)
	MOVL R15, frame_notedMatches(BP)

	// Let the stub catch its own faults. Returning from the signal undoes this.
	MOVQ $(1<<(SIGBUS-1)|1<<(SIGSEGV-1)), frame_signals(BP)
	MOVL $SIG_UNBLOCK, DI
	LEAQ frame_signals(BP), SI
	XORL DX, DX
	MOVL $8, R10
	MOVL $SYS_rt_sigprocmask, AX
	SYSCALL

	LOCK; INCL const_sitePassesAt(R13)
	LOCK; INCL site_readers(R13)
	MOVL site_triggers(R13), R14

test:
	TESTL R14, R14
	JZ    tested
	ADDQ  R12, R14

#include "machine_amd64.h"

faulted:
	CMPB  frame_copying(BP), $0
	JNE   copyFaulted
	CMPB  frame_noting(BP), $0
	JNE   noRoomForNote
	TESTQ R14, R14
	JNZ   badAddress
	JMP   overflow // the file system has no room for more of the ring

noValue:
	// Count the fault in CX, and list its first few passes.
	MOVL    $1, AX
	LOCK; XADDQ AX, trigger_faults(R14)(CX*8)
	CMPQ    CX, $const_firstUnlistedFault
	JCC     unlisted
	MOVBLZX trigger_listedFaults(R14), DX
	CMPQ    AX, DX
	JCC     unlisted
	MOVQ    CX, (frame_matches+match_pass)(BP)(R15*1)
	MOVB    $const_faultedMark, MATCH_MARKS
	XORL    R10, R10
	MOVB    R10, frame_verdict(BP)
	JMP     hit

unlisted:
	MOVL trigger_loss(R14), DX
	ADDQ R12, DX
	LOCK; INCL loss_faults(DX)(CX*4)
	JMP  nextTrigger

#include "notes_amd64.h"
#include "outcome_amd64.h"

nextTrigger:
	MOVL trigger_next(R14), R14
	JMP  test

tested:
	LOCK; DECL site_readers(R13)
	XORL  R14, R14
	TESTL R15, R15
	JZ    resume
	SUBL  R15, frame_notedMatches(BP)
	SETEQ frame_onlyNotes(BP)
	CMPL  frame_parkers(BP), $0
	JEQ   number

	// A child of a fork shares the file, but the agent would read its parent.
	MOVL $const_Forked, frame_unparked(BP)
	MOVL $SYS_getpid, AX
	SYSCALL
	CMPQ AX, header_pid(R12)
	JNE  number
	MOVL $const_Overloaded, frame_unparked(BP)

	// Take a park slot before the hits show, so that the agent finds it ready.
	LEAQ sharedFile_parks(R12), R13
	XORL DX, DX

takePark:
	MOVL  $1, AX
	XCHGL AX, park_taken(R13)
	TESTL AX, AX
	JZ    tookPark
	ADDQ  $park__size, R13
	INCL  DX
	CMPL  DX, $const_parkSlots
	JNE   takePark
	JMP   number

tookPark:
	MOVL $SYS_gettid, AX
	SYSCALL
	MOVQ AX, park_tid(R13)
	MOVQ BX, park_context(R13)
	MOVQ $0, park_extra(R13)
	MOVQ frame_g(BP), AX
	MOVQ AX, park_g(R13)
	MOVL frame_parkers(BP), AX
	MOVL AX, park_sharers(R13)
	INCL park_uses(R13)
	MOVL park_uses(R13), AX
	SHLL $const_parkBits, AX
	ORL  DX, AX
	BTSL $31, AX
	MOVL AX, frame_parkName(BP)
	MOVL AX, park_state(R13)

#include "ring_amd64.h"

	CMPL frame_parkName(BP), $0
	JEQ  ringAndResume
	MOVBQZX frame_waits(BP), AX
	IMULQ header_parkLimit(R12), AX
	ADDQ frame_now(BP), AX
	MOVQ AX, frame_deadline(BP)
	CMPB frame_holds(BP), $0
	JEQ  ringBell
	MOVQ $UNHELD_WAITS, frame_deadline(BP) // the hold has the deadline, so this counts down instead
	CLOCK(header_clockHold)

ringBell:
	CLOCK(header_clockRing)

wait:
	MOVL  frame_parkName(BP), AX
	CMPL  AX, park_state(R13)
	JNE   unpark
	CLOCK(header_clockNow)
	MOVQ  AX, R14
	MOVQ  frame_deadline(BP), AX
	ADDQ  park_extra(R13), AX
	CMPB  frame_holds(BP), $0
	JEQ   sleep
	CLOCK(header_clockHoldUntil) // second, as a freeze may come between the two
	TESTL DX, DX
	JNE   sleep
	DECQ  frame_deadline(BP)
	JEQ   unpark

sleep:
	MOVQ    AX, CX
	SUBQ    R14, CX
	JLE     expired
	MOVQ    $LONGEST_WAIT, AX
	CMPQ    CX, AX
	CMOVQGT AX, CX
	MOVQ    $0, frame_timeout(BP)
	MOVQ    CX, (frame_timeout+8)(BP)
	LEAQ    park_state(R13), DI
	MOVL    $FUTEX_WAIT, SI
	MOVL    frame_parkName(BP), DX
	LEAQ    frame_timeout(BP), R10
	MOVL    $SYS_futex, AX
	SYSCALL
	JMP     wait

expired:
#include "copy_amd64.h"

copied:
	MOVB $0, frame_copying(BP)

	// Add this park to the debt. Time that another thread has paid for is left
	// out. Threads may race here: the sum need not be exact.
	CLOCK(header_clockNow)
	MOVQ    AX, CX
	XCHGQ   CX, header_lastParkEnd(R12)
	MOVQ    frame_now(BP), SI
	CMPQ    CX, SI
	CMOVQLT SI, CX
	SUBQ    CX, AX
	JLE     unpark
	MOVBQZX frame_waits(BP), CX
	ORL     $1, CX
	IMULQ   header_parkLimit(R12), CX
	CMPQ    AX, CX                      // longer only if the process was frozen
	CMOVQGT CX, AX
	IMULQ   $const_expiredCost, AX
	MOVQ    header_debtEnd(R12), CX
	CMPQ    CX, SI
	CMOVQLT SI, CX
	ADDQ    AX, CX
	MOVQ    CX, header_debtEnd(R12)
	JMP     unpark

overflow:
	MOVL (frame_matches-match__size+match_outcome)(BP)(R15*1), DI
	ANDL $~const_outcomeMask, DI
	LOSE(R12, DI)
	MOVL (frame_matches-match__size+match_note)(BP)(R15*1), DI
	TESTL DI, DI
	JZ   2(PC)
	ORQ  $1, (R12)(DI*1) // as if its hit were the first, so that the agent frees it
	SUBL $match__size, R15
	JNZ  overflow
	CMPL frame_parkName(BP), $0
	JEQ  ringAndResume

unpark:
	XORL  AX, AX
	XCHGL AX, park_state(R13)
	MOVL  $0, park_taken(R13)

	// If the agent ended the park while the thread was being copied, it may have looked for the copy too soon to free its slot.
	MOVQ  frame_copySlot(BP), SI
	TESTQ SI, SI
	JZ    resume
	TESTL AX, AX
	JNZ   resume
	MOVL  frame_parkName(BP), AX
	XORL  CX, CX
	LOCK; CMPXCHGL CX, (SI)
	JMP   resume

ringAndResume:
	MOVQ  frame_now(BP), AX
	CMPQ  AX, header_hushedUntil(R12)
	JLT   resume
	CLOCK(header_clockRing)

resume:
	CMPB  frame_onlyNotes(BP), $0
	JEQ   countPass
	MOVQ  frame_site(BP), AX
	TESTB $(const_notesPerPass-1), const_sitePassesAt(AX)
	JNZ   restore

countPass:
	MOVL  $1, AX
	LOCK; XADDQ AX, const_passesAt(R12)
	INCL  AX
	TESTL $(const_passesPerBell-1), AX
	JNZ   restore
	CLOCK(header_clockRing)

restore:
	MOVQ  frame_site(BP), AX
	MOVQ  site_slot(AX), AX
	MOVQ  AX, const_contextPC(BX)
	MOVQ  (frame_saved+0)(BP), BX
	MOVQ  (frame_saved+16)(BP), R12
	MOVQ  (frame_saved+24)(BP), R13
	MOVQ  (frame_saved+32)(BP), R14
	MOVQ  (frame_saved+40)(BP), R15
	MOVQ  frame_borrowed(BP), AX
	MOVQ  frame_sp(BP), SP
	MOVQ  (frame_saved+8)(BP), BP
	TESTQ AX, AX
	JZ    2(PC)
	MOVL  $0, (AX)
	RET

sandboxed:
	MOVL site_triggers(R8)(AX*1), SI

loseTrigger:
	TESTL SI, SI
	JZ    goOn
	MOVL  trigger_loss(R8)(SI*1), DI
	LOSE(R8, DI)
	MOVL  trigger_next(R8)(SI*1), SI
	JMP   loseTrigger

goOn:
	MOVQ site_slot(R8)(AX*1), AX
	MOVQ AX, const_contextPC(DX)
	RET

	QUAD $const_fileMagic // marks the end
