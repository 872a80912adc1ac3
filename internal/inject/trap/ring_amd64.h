// Part of the stub. It writes the matches to the rings, or leaves for overflow.

number:
	// Claim the numbers after R8, up to SI. Touch their entries first: once they
	// are claimed, no fault may leave them empty.
	MOVQ header_acked(R12), R9
	MOVQ header_head(R12), R8
	MOVQ R8, SI
	XORL DI, DI

touch:
	INCQ SI
	MOVQ SI, AX
	SUBQ R9, AX
	LEAQ header_rings(R12), R10
	CMPQ AX, ring_window(R10)
	JLS  inRing
	ADDQ $ring__size, R10
	CMPQ AX, ring_window(R10)
	JLS  inRing
	ADDQ $ring__size, R10
	CMPQ AX, ring_window(R10)
	JHI  full
	CMPQ AX, $const_largestWindow
	JLS  spill
	CMPL R15, $match__size // another thread took the last place; if it has company, it may stay
	JNE  spill
	CMPB frame_heavy(BP), $0
	JEQ  spill

full:
	CMPQ R9, header_acked(R12)
	JNE  number
	JMP  overflow

spill:
	MOVQ SI, header_spilled(R12)

inRing:
	MOVQ  SI, AX
	XORL  DX, DX
	MOVL  ring_length(R10), CX
	DIVQ  CX
	IMULQ $entry__size, DX
	MOVL  ring_at(R10), AX
	ADDQ  AX, DX
	LOCK; ORL $0, entry_seq(R12)(DX*1)
	MOVL  DX, (frame_matches+match_entry)(BP)(DI*1)
	ADDL  $match__size, DI
	CMPL  DI, R15
	JNE   touch
	MOVQ  R8, AX
	LOCK; CMPXCHGQ SI, header_head(R12)
	JNE   number

record:
	// The last is written first, so that the agent sees all of them or none.
	LEAQ (frame_matches-match__size)(BP)(R15*1), R8
	MOVL match_entry(R8), DX
	ADDQ R12, DX
	MOVQ frame_now(BP), AX
	MOVQ AX, entry_real(DX)
	MOVQ match_pass(R8), AX
	MOVQ AX, entry_pass(DX)
	MOVL match_id(R8), AX
	MOVL AX, entry_id(DX)
	MOVL match_outcome(R8), DI
	ANDL $const_outcomeMask, DI
	MOVL match_note(R8), AX
	TESTL AX, AX
	JZ   2(PC)
	ORQ  SI, (R12)(AX*1)
	MOVL $(1<<const_Held|1<<const_Parked|1<<const_Copied), CX
	BTL  DI, CX
	JCC  commit
	ORL  frame_parkName(BP), AX
	JNZ  commit
	MOVL frame_unparked(BP), DI

commit:
	MOVL AX, entry_park(DX)
	ADDQ frame_site(BP), DI
	SUBQ R12, DI
	MOVL DI, entry_site(DX)
	MOVL SI, entry_seq(DX)
	DECQ SI
	SUBL $match__size, R15
	JNZ  record
