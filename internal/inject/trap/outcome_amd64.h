// Part of the stub. Given a condition's value in AX, it counts the pass, and adds
// a match with its outcome if that is a hit. It goes on to nextTrigger or tested.

end:
	TESTQ AX, AX
	JZ    nextTrigger
	MOVB  AX, frame_verdict(BP)
	SHRQ  $const_marksAt, AX
	SHLQ  $const_marksAt, AX
	MOVQ  AX, (frame_matches+match_pass)(BP)(R15*1)
	XORL  R10, R10
	MOVQ  trigger_counter(R14), SI
	TESTQ SI, SI
	JZ    hit
	MOVQ  trigger_epoch(R14), AX
	CMPQ  AX, const_counterEpoch(SI)
	JNE   hit

	// Count the pass, as R10, and drop it if its host knows that it is unmet.
	INCL  R10
	LOCK; XADDQ R10, const_counterPasses(SI)
	INCQ  R10
	MOVQ  const_counterVersion(SI), R11
	TESTL $1, R11
	JNZ   hit
	CMPQ  R10, const_counterFirst(SI)
	JCS   hit
	CMPQ  R10, const_counterLast(SI)
	JHI   hit
	CMPQ  R10, const_counterTo(SI)
	JHI   unmet
	MOVQ  R10, AX
	SUBQ  const_counterFrom(SI), AX
	JCS   unmet
	MOVQ  const_counterPeriod(SI), CX
	TESTQ CX, CX
	JZ    hit
	XORL  DX, DX
	DIVQ  CX
	TESTQ DX, DX
	JZ    hit

unmet:
	CMPQ R11, const_counterVersion(SI)
	JEQ  nextTrigger

hit:
	// One breakpoint's flood must leave room for the others. AX is how many hits wait.
	MOVQ header_acked(R12), CX
	MOVQ header_head(R12), AX
	SUBQ CX, AX
	CMPQ AX, $const_smallWindow
	JCC  behind
	CMPB trigger_backlog(R14), $0
	JEQ  fits
	MOVB $0, trigger_backlog(R14)
	JMP  fits

behind:
	MOVBLZX trigger_backlog(R14), CX
	CMPL    CX, $const_lightBacklog
	JHI     flooding
	INCL    CX
	MOVB    CX, trigger_backlog(R14)
	JMP     fits

flooding:
	IMUL3Q $match__size, AX, AX
	ADDQ   R15, AX
	CMPQ   AX, $(const_largestWindow*match__size)
	JCS    heavy
	MOVL   trigger_loss(R14), DI
	LOSE(R12, DI)
	JMP    nextTrigger

heavy:
	MOVB $1, frame_heavy(BP)

fits:
	ORQ   R10, (frame_matches+match_pass)(BP)(R15*1)
	TESTL R15, R15
	JNZ   chooseOutcome
	CLOCK(header_clockNow)
	MOVQ  AX, frame_now(BP)
	CLOCK(header_clockHoldUntil)
	MOVQ  AX, frame_holdUntil(BP)

chooseOutcome:
	// DI is the outcome, and SI the time.
	MOVL $0, (frame_matches+match_note)(BP)(R15*1)
	TESTB $const_verdictNoted, frame_verdict(BP)
	JNZ  keepNote
	MOVQ frame_now(BP), SI
	MOVL $const_Recorded, DI
	CMPB trigger_mode(R14), $const_Record
	JEQ  matched
	TESTB $const_faultedMark, MATCH_MARKS
	JNZ  matched
	CMPB trigger_mode(R14), $const_Stop
	JNE  noHold
	CMPQ SI, frame_holdUntil(BP)
	JGE  noHold
	MOVL $const_Held, DI
	MOVB $1, frame_holds(BP)
	MOVB $0, frame_keepsCopies(BP)
	JMP  parks

noHold:
	// A copy may push out an unread one if its breakpoint is quiet behind a flood, or if it is no flood and the debt is small.
	MOVBLZX trigger_backlog(R14), AX
	MOVL    $(const_quietSlots+1), DI
	CMPL    AX, $const_lightBacklog
	JHI     needsFreeSlot
	MOVQ    trigger_postponed(R14), CX
	ADDQ    $const_floodMemory, CX
	CMPQ    SI, CX
	JLT     wasPostponed
	MOVL    $1, DI
	DECL    AX
	CMPL    AX, $const_quietBacklog
	JCS     mayPushOut
	IMUL3Q  $const_copyDebtLimits, header_parkLimit(R12), AX
	ADDQ    SI, AX
	CMPQ    AX, header_debtEnd(R12)
	JGE     mayPushOut
	JMP     needsFreeSlot

wasPostponed:
	// A breakpoint that is over its budget is a flood, even if the agent keeps its ring short.
	CMPQ SI, trigger_postponed(R14)
	JLT  mayCopy

needsFreeSlot:
	// DI is how many must be free.
	MOVL $const_copySlots, CX

findFreeSlot:
	CMPL (header_unread-4)(R12)(CX*4), $0
	JNE  nextSlot
	DECL DI
	JZ   mayCopy

nextSlot:
	DECL CX
	JNZ  findFreeSlot
	MOVL $const_Overloaded, DI

mayNotPark:
	TESTB $const_verdictSpareNote, frame_verdict(BP)
	JNZ   keepNote
	JMP   matched

mayPushOut:
	MOVB $0, frame_keepsCopies(BP)

mayCopy:
	MOVL   $const_RateLimited, DI
	CMPQ   SI, trigger_postponed(R14)
	JLT    mayNotPark
	MOVB   trigger_holdsReply(R14), AX
	ORB    AX, frame_holdsReply(BP)
	MOVL   $const_Copied, DI
	IMUL3Q $const_debtLimits, header_parkLimit(R12), AX
	ADDQ   SI, AX
	CMPQ   AX, header_debtEnd(R12)
	JLT    parks
	MOVL   $const_Parked, DI
	MOVB   trigger_waits(R14), AX
	ORB    AX, frame_waits(BP)

parks:
	INCL frame_parkers(BP)

matched:
	MOVL trigger_id(R14), AX
	MOVL AX, (frame_matches+match_id)(BP)(R15*1)
	ORL  trigger_loss(R14), DI
	MOVL DI, (frame_matches+match_outcome)(BP)(R15*1)
	ADDL $match__size, R15
	CMPL R15, $(const_MaxSharers*match__size)
	JEQ  tested
