// Part of the stub. It copies the frame's note to the ring of notes, and leaves for matched. If there
// is no room it leaves for chooseOutcome, which then treats the pass as one that has no note.

keepNote:
	MOVB $0, frame_verdict(BP)
	MOVB $1, frame_noting(BP)
	MOVL const_notesAt(R12), R10
	ADDQ R12, R10
	MOVQ frame_noted(BP), CX
	ADDQ $const_noteHeadBytes, CX
	MOVQ CX, AX
	SHLQ $const_noteSizeAt, AX
	MOVQ AX, frame_noteHead(BP)
	ADDL $7, CX
	ANDL $~7, CX
	MOVL $const_noteRingBytes, R11
	CMPB trigger_backlog(R14), $const_lightBacklog
	JLS  claimNote
	SUBL $const_lightNoteBytes, R11

claimNote:
	// Touch both ends first: once the room is claimed, no fault may leave it empty.
	MOVQ noteRing_head(R10), AX
	LEAQ (AX)(CX*1), DX
	MOVQ DX, SI
	SUBQ noteRing_freed(R10), SI
	CMPQ SI, R11
	JGT  noRoomForNote
	MOVL AX, DI
	ANDL $(const_noteRingBytes-1), DI
	MOVL noteRing_at(R10), SI
	ADDL SI, DI
	ADDQ R12, DI
	LOCK; ORL $0, (DI)
	LOCK; ORL $0, -4(DI)(CX*1)
	LOCK; CMPXCHGQ DX, noteRing_head(R10)
	JNE  claimNote

	MOVQ DI, AX
	SUBQ R12, AX
	MOVL AX, (frame_matches+match_note)(BP)(R15*1)
	XORL SI, SI

copyNote:
	MOVQ frame_noteHead(BP)(SI*1), AX
	MOVQ AX, (DI)(SI*1)
	ADDL $8, SI
	CMPL SI, CX
	JNE  copyNote
	MOVB $0, frame_noting(BP)
	ADDL $match__size, frame_notedMatches(BP)
	MOVL $const_Recorded, DI
	JMP  matched

noRoomForNote:
	MOVB $0, frame_noting(BP)
	JMP  chooseOutcome
