// The start of the stub. It leaves for sigtrap with a SIGTRAP, R9 being its PC and R10
// that PC's offset in the slots. It deals with every other signal, or passes it on.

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
	// instruction's own address, so search the index for the slot's site.
	ANDQ $~(const_slotBytes-1), R9
	MOVL header_index(R8), R10
	ADDQ R8, R10

nextSite:
	MOVL (R10), AX
	ADDQ $4, R10
	CMPQ R9, site_slot(R8)(AX*1) // offset 0 has the nonce there
	JNE  nextSite
	MOVQ site_pc(R8)(AX*1), AX
	MOVQ AX, const_contextPC(DX)
	ANDQ $~TRAP_FLAG, const_contextFlags(DX)
	JMP  toGo

preempt:
	// Go cannot preempt outside its own code, and a signal that comes during a trap
	// is always delivered in the slot. So that a hot loop cannot starve the
	// collector, single-step out of the slot and repeat the signal there.
	ORQ $TRAP_FLAG, const_contextFlags(DX)

toGo:
	BTRQ $const_frontBit, DI
	JCS  toProgram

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

toProgram:
	MOVQ  header_handlers(R8)(DI*8), R8
	BTRQ  $const_resetsBit, R8
	JCS   reset
	CMPQ  R8, $SIG_IGN
	JCS   reset
	JNE   enterProgram
	RET

reset:
	// Do as the kernel would have: go back to the default action.
	PUSHQ SI
	PUSHQ DX
	XORL  DX, DX
	PUSHQ DX
	PUSHQ DX
	PUSHQ DX
	PUSHQ DX
	MOVQ  SP, SI
	MOVL  $8, R10
	MOVL  $const_setAction, AX
	SYSCALL
	POPQ  DX
	POPQ  DX
	POPQ  DX
	POPQ  DX
	POPQ  DX
	POPQ  SI
	CMPQ  R8, $SIG_IGN
	JHI   enterProgram
	MOVL  DI, DX
	MOVL  $SYS_getpid, AX
	SYSCALL
	MOVL  AX, DI
	MOVL  $SYS_gettid, AX
	SYSCALL
	MOVL  AX, SI
	MOVL  $SYS_tgkill, AX
	SYSCALL
	RET

enterProgram:
	JMP R8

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
