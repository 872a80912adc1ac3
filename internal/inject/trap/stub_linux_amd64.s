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
#define SYS_gettid         186
#define SYS_futex          202
#define SIG_UNBLOCK        1
#define FUTEX_WAIT         0

// A held thread looks this often for a HoldUntil that has been brought forward.
#define LONGEST_WAIT 20000000

#define CLOCK(entry) MOVQ entry(R12), AX; CALL AX

#define COPY(from, to, bytes) MOVQ from, SI; LEAQ to, DI; MOVL $(bytes), CX; REP; MOVSB
#define CONTEXT_R14 (const_contextRegisters+6*8)
#define CONTEXT_SP (const_contextRegisters+15*8)

// The parts of copying a thread.
#define TAKING    0
#define REGISTERS 1
#define HOLDING   2
#define COPYING   3

// RING_ENTRY turns a sequence number into the address of its entry.
#define RING_ENTRY(r) \
	ANDQ  $(const_ringEntries-1), r \
	IMULQ $entry__size, r           \
	LEAQ  sharedFile_ring(R12)(r*1), r

// func stubStart() *byte
TEXT ·stubStart(SB), NOSPLIT, $0-8
	LEAQ stub<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET

// stub is copied into each process, where every signal for Go passes through it,
// so it may refer to no symbol. It is a signal handler (DI the signal, SI its
// siginfo, DX its ucontext) that also gets the shared file in R8.
TEXT stub<>(SB), NOSPLIT|NOFRAME, $0-0
	TESTL DI, DI
	JZ    faulted
	JS    hashFaulted
	MOVQ  const_contextPC(DX), R9
	MOVQ  R9, R10
	SUBQ  header_slots(R8), R10 // R10 is the offset in the slots
	CMPL  DI, $SIGTRAP
	JEQ   sigtrap
	CMPQ  R10, $(const_maxSites*const_slotBytes)
	JCS   inSlot
	CMPL  SI_CODE(SI), $0
	JLE   toGo
	XORL  CX, CX
	SUBQ  header_stub(R8), R9
	CMPQ  R9, header_stubBytes(R8)
	JCS   ownFault

	// If a hasher has faulted, R14 is a marked frame on this same stack.
	MOVQ CONTEXT_R14(DX), AX
	MOVQ AX, CX
	SUBQ CONTEXT_SP(DX), CX
	CMPQ CX, $const_hasherStackBytes
	JCC  toGo
	MOVQ AX, CX
	SUBQ DX, CX
	CMPQ CX, $const_largestSignalFrame
	JCC  toGo
	MOVQ frame_mark(AX), AX
	CMPQ AX, header_nonce(R8)
	JNE  toGo
	MOVQ $-1, CX

ownFault:
	// The stub comes back in with CX for a signal's number.
	MOVQ header_stub(R8), AX
	MOVQ AX, const_contextPC(DX)
	MOVQ CX, (const_contextRegisters+8*8)(DX) // DI
	RET

inSlot:
	CMPL DI, $SIGURG
	JEQ  preempt
	CMPL SI_CODE(SI), $0
	JLE  toGo            // a process sent it
	MOVL $(1<<SIGILL|1<<SIGBUS|1<<SIGFPE|1<<SIGSEGV), AX
	BTQ  DI, AX
	JCC  toGo

	// A displaced instruction has faulted. Go makes a panic of that only at the
	// instruction's own address. Sites are as large as slots.
	ANDQ $~(const_slotBytes-1), R10
	MOVQ (sharedFile_sites+site_pc)(R8)(R10*1), AX
	MOVQ AX, const_contextPC(DX)
	ANDQ $~TRAP_FLAG, const_contextFlags(DX)
	JMP  toGo

preempt:
	// Go cannot preempt outside its own code, and a signal that comes during a trap
	// is always delivered in the slot. So that a hot loop cannot starve the
	// collector, single-step out of the slot and repeat the signal there.
	ORQ $TRAP_FLAG, const_contextFlags(DX)

toGo:
	// Go's handler runs with every signal blocked, and may throw. Returning from it undoes this.
	CMPQ  header_openSignals(R8), $0
	JEQ   enterGo
	PUSHQ DI
	PUSHQ SI
	PUSHQ DX
	MOVL  $SIG_UNBLOCK, DI
	LEAQ  header_openSignals(R8), SI
	XORL  DX, DX
	MOVL  $8, R10
	MOVL  $SYS_rt_sigprocmask, AX
	SYSCALL
	POPQ  DX
	POPQ  SI
	POPQ  DI

enterGo:
	MOVQ header_goHandler(R8), AX
	JMP  AX

stepped:
	TESTQ $TRAP_FLAG, const_contextFlags(DX)
	JZ    toGo
	CMPQ  R10, $(const_maxSites*const_slotBytes)
	JCC   steppedOut
	TESTQ $(const_slotBytes-1), R10
	JNZ   2(PC)
	ANDQ  $~TRAP_FLAG, const_contextFlags(DX)    // a REP instruction: too many steps
	RET

steppedOut:
	ANDQ $~TRAP_FLAG, const_contextFlags(DX)
	MOVL $SIGURG, DI
	MOVL DI, (SI)
	JMP  toGo

sigtrap:
	CMPL  SI_CODE(SI), $TRAP_TRACE
	JEQ   stepped
	CMPL  SI_CODE(SI), $SI_KERNEL
	JNE   toGo
	DECQ  R9
	MOVQ  R9, AX
	SUBQ  header_text(R8), AX
	CMPQ  AX, header_textBytes(R8)
	JCC   toGo
	MOVL  const_indexAt(R8)(AX*4), AX
	SUBL  $1, AX
	JCS   toGo

	// The trap is ours. From here on:
	//	BX   the ucontext      R13  the site, and later the park
	//	BP   the frame         R14  the trigger under test, or 0
	//	R12  the shared file   R15  the number of matches
	SUBQ $(frame__size|8), SP
	MOVQ SP, CX
	MOVQ BX, (frame_saved+0)(CX)
	MOVQ BP, (frame_saved+8)(CX)
	MOVQ R12, (frame_saved+16)(CX)
	MOVQ R13, (frame_saved+24)(CX)
	MOVQ R14, (frame_saved+32)(CX)
	MOVQ R15, (frame_saved+40)(CX)
	MOVQ CX, BP
	MOVQ DX, BX
	MOVQ R8, R12
	MOVQ R9, const_contextPC(BX)
	MOVL AX, frame_site(BP)
	IMULQ $site__size, AX
	LEAQ sharedFile_sites(R12)(AX*1), R13
	MOVQ header_gAt(R12), AX
	MOVQ (AX)(FS), AX
	MOVQ AX, frame_g(BP)
	XORL R15, R15
	MOVQ R15, frame_holdAt(BP)
	MOVL R15, frame_parkers(BP)
	MOVL R15, frame_parkName(BP)
	MOVB R15, frame_waits(BP)
	MOVB R15, frame_holdsReply(BP)
	MOVB R15, frame_copying(BP)

	// Let the stub catch its own faults. Returning from the signal undoes this.
	MOVQ $(1<<(SIGBUS-1)|1<<(SIGSEGV-1)), frame_signals(BP)
	MOVL $SIG_UNBLOCK, DI
	LEAQ frame_signals(BP), SI
	XORL DX, DX
	MOVL $8, R10
	MOVL $SYS_rt_sigprocmask, AX
	SYSCALL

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
	TESTQ R14, R14
	JNZ   badAddress
	JMP   overflow // the file system has no room for more of the ring

noValue:
	LOCK; INCQ trigger_faults(R14)(CX*8)
	JMP nextTrigger

end:
	TESTQ AX, AX
	JZ    nextTrigger
	TESTL R15, R15
	JNZ   chooseOutcome
	CLOCK(header_clockNow)
	MOVQ  AX, frame_now(BP)
	CLOCK(header_clockHoldUntil)
	MOVQ  AX, frame_holdUntil(BP)

chooseOutcome:
	// DI is the outcome, and SI the time.
	MOVQ frame_now(BP), SI
	MOVL $const_Recorded, DI
	CMPB trigger_mode(R14), $const_Record
	JEQ  matched
	CMPB trigger_mode(R14), $const_Stop
	JNE  noHold
	CMPQ SI, frame_holdUntil(BP)
	JGE  noHold
	MOVL $const_Held, DI
	CMPB trigger_tests(R14), $0
	JEQ  setHoldAt
	CMPQ frame_holdAt(BP), $0
	JNE  parks
	ADDQ $const_TestGrace, SI

setHoldAt:
	MOVQ SI, frame_holdAt(BP)
	JMP  parks

noHold:
	MOVL  $const_Overloaded, DI
	IMUL3Q $const_copyDebtLimits, header_parkLimit(R12), AX
	ADDQ  SI, AX
	CMPQ  AX, header_debtEnd(R12)
	JLT   matched
	MOVL  $const_RateLimited, DI

admit:
	MOVQ    trigger_due(R14), AX
	MOVQ    AX, CX
	SUBQ    SI, CX
	CMPQ    CX, trigger_burst(R14)
	JGT     matched
	MOVQ    AX, CX
	CMPQ    CX, SI
	CMOVQLT SI, CX
	ADDQ    trigger_interval(R14), CX
	LOCK; CMPXCHGQ CX, trigger_due(R14)
	JNE     admit

	MOVB   trigger_holdsReply(R14), AX
	ORB    AX, frame_holdsReply(BP)
	MOVL   $const_Copied, DI
	IMUL3Q $const_debtLimits, header_parkLimit(R12), AX
	ADDQ   SI, AX
	CMPQ   AX, header_debtEnd(R12)
	JLT    parks
	MOVL   $const_Parked, DI
	MOVB   $1, frame_waits(BP)

parks:
	INCL frame_parkers(BP)

matched:
	MOVL trigger_id(R14), AX
	MOVL AX, frame_matches(BP)(R15*8)
	MOVL DI, (frame_matches+4)(BP)(R15*8)
	INCL R15
	CMPL R15, $const_MaxSharers
	JEQ  tested

nextTrigger:
	MOVL trigger_next(R14), R14
	JMP  test

tested:
	LOCK; DECL site_readers(R13)
	XORL  R14, R14
	TESTL R15, R15
	JZ    resume
	CMPL  frame_parkers(BP), $0
	JEQ   number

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

number:
	// Claim the numbers after AX, up to SI. Touch their entries first: once they
	// are claimed, no fault may leave them empty.
	MOVQ header_head(R12), AX
	LEAQ (AX)(R15*1), SI
	MOVQ SI, CX
	SUBQ header_acked(R12), CX
	CMPQ CX, $const_ringEntries
	JGT  overflow
	MOVQ SI, CX

touch:
	MOVQ CX, DX
	RING_ENTRY(DX)
	LOCK; ORQ $0, entry_seq(DX)
	DECQ CX
	CMPQ CX, AX
	JNE  touch
	LOCK; CMPXCHGQ SI, header_head(R12)
	JNE  number

record:
	// The last is written first, so that the agent sees all of them or none.
	MOVQ SI, DX
	RING_ENTRY(DX)
	MOVQ frame_now(BP), AX
	MOVQ AX, entry_real(DX)
	MOVL frame_site(BP), AX
	MOVL AX, entry_site(DX)
	MOVL (frame_matches-8)(BP)(R15*8), AX
	MOVL AX, entry_id(DX)
	MOVL (frame_matches-4)(BP)(R15*8), DI
	XORL AX, AX
	MOVL $(1<<const_Held|1<<const_Parked|1<<const_Copied), CX
	BTL  DI, CX
	JCC  commit
	ORL  frame_parkName(BP), AX
	JNZ  commit
	MOVL $const_Overloaded, DI // every park slot is taken

commit:
	MOVL AX, entry_park(DX)
	MOVL DI, entry_outcome(DX)
	MOVQ SI, entry_seq(DX)
	DECQ SI
	DECL R15
	JNZ  record

	CMPL frame_parkName(BP), $0
	JEQ  ringAndResume
	MOVQ frame_holdAt(BP), AX
	CMPQ AX, frame_now(BP)
	JEQ  hold
	CLOCK(header_clockRing)

	// Wait with no hold: until it is time to hold, or else for the park limit.
	MOVQ  frame_holdAt(BP), AX
	TESTQ AX, AX
	JNZ   5(PC)
	MOVQ  frame_now(BP), AX
	CMPB  frame_waits(BP), $0
	JEQ   2(PC)
	ADDQ  header_parkLimit(R12), AX
	MOVQ  AX, frame_deadline(BP)

wait:
	// R15 is 1 once the clock is held.
	MOVL  frame_parkName(BP), AX
	CMPL  AX, park_state(R13)
	JNE   released
	CLOCK(header_clockNow)
	MOVQ  AX, R14
	MOVQ  frame_deadline(BP), AX
	TESTL R15, R15
	JZ    sleep
	CLOCK(header_clockHoldUntil) // second, as a freeze may come between the two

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

hold:
	MOVL $1, R15
	CLOCK(header_clockHold)
	CLOCK(header_clockRing)
	JMP  wait

expired:
	TESTL R15, R15
	JNZ   unpark
	CMPQ  frame_holdAt(BP), $0
	JNE   hold

	// The agent has not come, so leave it a copy of the thread, at R15. The oldest
	// copy gives way. R14 is the part of the work that a fault skips.
	MOVL  $1, AX
	LOCK; XADDL AX, header_copiesMade(R12)
	ANDL  $(const_copySlots-1), AX
	IMULQ $threadCopy__size, AX
	LEAQ  sharedFile_copies(R12)(AX*1), R15
	MOVB  $1, frame_copying(BP)
	MOVL  $TAKING, R14
	MOVL  $1, AX
	XCHGL AX, threadCopy_taken(R15)
	TESTL AX, AX
	JNZ   copied
	MOVL  $0, threadCopy_park(R15)
	MOVL  $REGISTERS, R14
	MOVQ  $0, threadCopy_count(R15)
	MOVQ  park_tid(R13), AX
	MOVQ  AX, threadCopy_tid(R15)
	MOVQ  frame_g(BP), AX
	MOVQ  AX, threadCopy_g(R15)
	COPY(BX, threadCopy_context(R15), const_contextFloat+8)
	COPY(const_contextFloat(BX), threadCopy_float(R15), 512)
	ORQ   $0, (threadCopy_pages-8)(R15) // all but the pages now has memory

	MOVQ frame_g(BP), R8
	MOVQ R8, frame_objects(BP)
	MOVQ $1, frame_queued(BP)
	MOVQ $0, frame_scanned(BP)
	MOVL $HOLDING, R14

	CMPB frame_holdsReply(BP), $0
	JEQ  copyStack
	MOVQ header_gServing(R12), CX
	MOVQ (R8)(CX*1), SI
	TESTQ SI, SI
	JZ   copyStack
	MOVQ const_inboundSeal(SI), AX
	XORQ $const_sealMask, AX
	CMPQ AX, SI
	JNE  copyStack
	MOVQ const_inboundHandler(SI), DI
	CMPQ SI, (DI)(CX*1)
	JNE  copyStack
	MOVQ const_inboundID(SI), AX
	MOVQ header_gHold(R12), CX
	MOVQ AX, (DI)(CX*1)

copyStack:
	// The ranges are the g, the registers, the stack, and then the queued objects.
	MOVL $COPYING, R14
	MOVQ $0, frame_stackAt(BP)
	MOVQ $0, frame_stackEnd(BP)

nextRange:
	// R8 to R9 is copied, and R8 to R10 is scanned.
	MOVQ frame_scanned(BP), CX
	INCQ frame_scanned(BP)
	MOVQ frame_g(BP), R8
	LEAQ const_copyObjectBytes(R8), R9
	MOVQ R9, R10
	CMPQ CX, $1
	JCS  copyRange
	LEAQ const_contextRegisters(BX), R8
	LEAQ const_contextPC(BX), R10
	JEQ  scan
	SUBQ $2, CX
	JNZ  nextObject
	MOVQ frame_g(BP), AX
	MOVQ CONTEXT_SP(BX), R8
	LEAQ const_copyStackBytes(R8), R9
	CMPQ R9, const_gStackEnd(AX)
	CMOVQHI const_gStackEnd(AX), R9
	MOVQ R9, R10
	MOVQ R8, frame_stackAt(BP)
	MOVQ R9, frame_stackEnd(BP)
	JMP  copyRange

nextObject:
	CMPQ CX, frame_queued(BP)
	JCC  publishCopy
	MOVQ frame_objects(BP)(CX*8), R8
	LEAQ const_copyObjectBytes(R8), R9
	LEAQ const_scanObjectBytes(R8), R10

copyRange:
	MOVQ R8, R11
	ANDQ $~(const_pageBytes-1), R11

copyPage:
	CMPQ R11, R9
	JCC  scan
	MOVQ threadCopy_count(R15), DX
	XORL CX, CX

findPage:
	CMPQ CX, DX
	JEQ  addPage
	INCQ CX
	CMPQ R11, (threadCopy_addrs-8)(R15)(CX*8)
	JNE  findPage
	JMP  nextPage

addPage:
	CMPQ  DX, $const_copyPages
	JEQ   publishCopy
	IMUL3Q $const_pageBytes, DX, AX
	COPY(R11, threadCopy_pages(R15)(AX*1), const_pageBytes)
	MOVQ  R11, threadCopy_addrs(R15)(DX*8)
	INCQ  threadCopy_count(R15)

nextPage:
	ADDQ $const_pageBytes, R11
	JMP  copyPage

scan:
	// Queue each word that could point into the heap, unless it is queued already.
	CMPQ R8, R10
	JCC  nextRange
	MOVQ (R8), AX
	ADDQ $8, R8
	ANDQ $~7, AX
	MOVQ AX, CX
	XORQ CONTEXT_SP(BX), CX
	SHRQ $const_arenaBits, CX
	JNZ  scan
	CMPQ AX, frame_stackAt(BP)
	JCS  3(PC)
	CMPQ AX, frame_stackEnd(BP)
	JCS  scan
	MOVQ frame_queued(BP), DX
	CMPQ DX, $const_copyObjects
	JEQ  nextRange
	MOVQ DX, CX

findObject:
	CMPQ AX, (frame_objects-8)(BP)(CX*8)
	JEQ  scan
	DECQ CX
	JNZ  findObject
	MOVQ AX, frame_objects(BP)(DX*8)
	INCQ frame_queued(BP)
	JMP  scan

copyFaulted:
	CMPL R14, $COPYING
	JEQ  nextRange
	CMPL R14, $HOLDING
	JEQ  copyStack
	CMPL R14, $TAKING
	JEQ  copied
	JMP  leaveCopy

publishCopy:
	MOVL frame_parkName(BP), AX
	MOVL AX, threadCopy_park(R15)

leaveCopy:
	MOVL $0, threadCopy_taken(R15)

copied:
	MOVB $0, frame_copying(BP)
	MOVL $const_expiredCost, R14
	JMP  charge

released:
	MOVL $const_releasedCost, R14
	CMPQ frame_holdAt(BP), $0
	JNE  unpark

charge:
	// Add R14 times this park's length to the debt. Time that another thread has
	// paid for is left out. Threads may race here: the sum need not be exact.
	CLOCK(header_clockNow)
	MOVQ    AX, CX
	XCHGQ   CX, header_lastParkEnd(R12)
	MOVQ    frame_now(BP), SI
	CMPQ    CX, SI
	CMOVQLT SI, CX
	SUBQ    CX, AX
	JLE     unpark
	CMPQ    AX, header_parkLimit(R12)   // longer only if the process was frozen
	CMOVQGT header_parkLimit(R12), AX
	IMULQ   R14, AX
	MOVQ    header_debtEnd(R12), CX
	CMPQ    CX, SI
	CMOVQLT SI, CX
	ADDQ    AX, CX
	MOVQ    CX, header_debtEnd(R12)
	JMP     unpark

overflow:
	LOCK; ADDQ R15, header_lost(R12)
	CMPL frame_parkName(BP), $0
	JEQ  ringAndResume

unpark:
	XORL  AX, AX
	XCHGL AX, park_state(R13)
	MOVL  $0, park_taken(R13)
	JMP   resume

ringAndResume:
	MOVQ  frame_now(BP), AX
	CMPQ  AX, header_hushedUntil(R12)
	JLT   resume
	CLOCK(header_clockRing)

resume:
	MOVL  frame_site(BP), AX
	IMULQ $const_slotBytes, AX
	ADDQ  header_slots(R12), AX
	MOVQ  AX, const_contextPC(BX)
	MOVQ  (frame_saved+0)(BP), BX
	MOVQ  (frame_saved+16)(BP), R12
	MOVQ  (frame_saved+24)(BP), R13
	MOVQ  (frame_saved+32)(BP), R14
	MOVQ  (frame_saved+40)(BP), R15
	MOVQ  (frame_saved+8)(BP), BP
	ADDQ  $(frame__size|8), SP
	RET

	QUAD $const_fileMagic // marks the end
