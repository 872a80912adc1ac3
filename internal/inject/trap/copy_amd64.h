// Part of the stub. The agent has not come, so leave it a copy of the thread, at
// R15. R14 is the part of the work that a fault skips:
#define TAKING    0
#define REGISTERS 1
#define HOLDING   2
#define COPYING   3
#define GLOBALS   4

#define COPY(from, to, bytes) MOVQ from, SI; LEAQ to, DI; MOVL $(bytes), CX; REP; MOVSB

	// Take the first free slot from the oldest on, as DX. With none free, the oldest may give way.
	MOVL  $1, DX
	LOCK; XADDL DX, header_copiesMade(R12)
	MOVL  frame_parkName(BP), SI
	MOVL  $const_copySlots, CX

takeSlot:
	ANDL  $(const_copySlots-1), DX
	XORL  AX, AX
	LOCK; CMPXCHGL SI, header_unread(R12)(DX*4)
	JEQ   tookSlot
	INCL  DX
	DECL  CX
	JNZ   takeSlot
	CMPB  frame_keepsCopies(BP), $0
	JNE   copied

	// A place that has half of the copies gives up one of its own, or else a flood would push out a quiet place's.
	// DI counts those, R8 is the first from the oldest on, and CX goes back to the oldest.
	MOVB  $1, frame_copying(BP)
	MOVL  $TAKING, R14
	XORL  DI, DI
	MOVL  $const_copySlots, CX

countOwnCopies:
	LEAL  -1(DX)(CX*1), AX
	ANDL  $(const_copySlots-1), AX
	IMUL3Q $threadCopy__size, AX, R15
	ADDQ  header_scratch(R12), R15
	MOVQ  (scratch_copies+copyHead_context+const_contextPC)(R15), R15
	CMPQ  R15, const_contextPC(BX)
	JNE   countedCopy
	INCL  DI
	MOVL  AX, R8

countedCopy:
	DECL  CX
	JNZ   countOwnCopies
	CMPL  DI, $(const_copySlots-const_quietSlots)
	CMOVLCC R8, DX
	ANDL  $(const_copySlots-1), DX
	MOVL  SI, header_unread(R12)(DX*4)

tookSlot:
	LEAQ  header_unread(R12)(DX*4), AX
	MOVQ  AX, frame_copySlot(BP)
	IMUL3Q $threadCopy__size, DX, AX
	MOVQ  header_scratch(R12), R15
	LEAQ  scratch_copies(R15)(AX*1), R15
	MOVB  $1, frame_copying(BP)
	MOVL  $TAKING, R14
	MOVL  $1, AX
	XCHGL AX, copyHead_taken(R15)
	TESTL AX, AX
	JNZ   copied
	MOVL  $0, copyHead_park(R15)
	MOVL  $REGISTERS, R14
	MOVQ  $0, copyHead_count(R15)
	MOVQ  park_tid(R13), AX
	MOVQ  AX, copyHead_tid(R15)
	MOVQ  frame_g(BP), AX
	MOVQ  AX, copyHead_g(R15)
	COPY(BX, copyHead_context(R15), const_contextFloat+8)
	COPY(const_contextFloat(BX), copyHead_float(R15), 512)
	ORQ   $0, (threadCopy_pages-8)(R15) // all but the pages now has memory

	MOVQ frame_g(BP), R8
	MOVQ R8, frame_matches(BP)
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
	MOVQ (DI)(CX*1), SI
	NOTQ SI
	CMPQ SI, AX
	JEQ  copyStack // a snapshot holds the reply, and for longer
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
	JCC  copyGlobals
	MOVQ frame_matches(BP)(CX*8), R8
	LEAQ const_copyObjectBytes(R8), R9
	LEAQ const_scanObjectBytes(R8), R10

copyRange:
	MOVQ R8, R11
	ANDQ $~(const_pageBytes-1), R11

copyPage:
	CMPQ R11, R9
	JCC  scan
	MOVQ copyHead_count(R15), DX
	XORL CX, CX

findPage:
	CMPQ CX, DX
	JEQ  addPage
	INCQ CX
	CMPQ R11, (copyHead_addrs-8)(R15)(CX*8)
	JNE  findPage
	JMP  nextPage

addPage:
	CMPQ  DX, $const_copyObjectPages
	JEQ   copyGlobals
	IMUL3Q $const_pageBytes, DX, AX
	COPY(R11, threadCopy_pages(R15)(AX*1), const_pageBytes)
	MOVQ  R11, copyHead_addrs(R15)(DX*8)
	INCQ  copyHead_count(R15)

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
	CMPQ AX, (frame_matches-8)(BP)(CX*8)
	JEQ  scan
	DECQ CX
	JNZ  findObject
	MOVQ AX, frame_matches(BP)(DX*8)
	INCQ frame_queued(BP)
	JMP  scan

copyGlobals:
	// These come last, since they have the collector's counters, which must be no older than the objects.
	MOVL $GLOBALS, R14
	MOVQ $0, frame_scanned(BP)

nextGlobal:
	MOVQ  frame_scanned(BP), CX
	CMPQ  CX, $const_copyGlobalPages
	JEQ   publishCopy
	INCQ  frame_scanned(BP)
	MOVQ  header_globalPages(R12)(CX*8), R11
	TESTQ R11, R11
	JZ    publishCopy
	MOVQ  copyHead_count(R15), DX
	IMUL3Q $const_pageBytes, DX, AX
	COPY(R11, threadCopy_pages(R15)(AX*1), const_pageBytes)
	MOVQ  R11, copyHead_addrs(R15)(DX*8)
	INCQ  copyHead_count(R15)
	JMP   nextGlobal

copyFaulted:
	CMPL R14, $GLOBALS
	JEQ  nextGlobal
	CMPL R14, $COPYING
	JEQ  nextRange
	CMPL R14, $HOLDING
	JEQ  copyStack
	CMPL R14, $TAKING
	JEQ  copied
	JMP  leaveCopy

publishCopy:
	MOVL frame_parkName(BP), AX
	MOVL AX, copyHead_park(R15)

leaveCopy:
	MOVL $0, copyHead_taken(R15)
