// Go assembly, included by hook_linux_amd64.s: calls that wait.

#define SYS_fcntl         72
#define SYS_sigaltstack   131
#define SYS_semtimedop    220

#define F_GETFD    1
#define FD_SETSIZE 1024
#define SS_DISABLE 2

// To run a handler, the kernel writes a magic number within these words, which end at the red zone.
#define SIGNAL_WORDS 10
#define SIGNAL_FRAME (-128-8*SIGNAL_WORDS)(SP)

#define FUTEX_CLOCK_REALTIME 256
#define FUTEX_WAIT           0
#define FUTEX_LOCK_PI        6

// WAIT_BITSET, WAIT_REQUEUE_PI and LOCK_PI2 take a deadline on a clock of the caller's choice.
#define FUTEX_DEADLINE_OPS ((1<<9)|(1<<11)|(1<<13))

// READ_REAL puts the kernel's clock R12 in AX.
#define READ_REAL(failed) \
	MOVQ  R12, DI;                        \
	LEAQ  frame_setting(BP), SI;          \
	MOVQ  data<>+hookData_Source(SB), AX; \
	MOVQ  (AX), AX;                       \
	CALL  AX;                             \
	TESTL AX, AX;                         \
	JNE   failed;                         \
	LEAQ  frame_setting(BP), SI;          \
	CALL  load<>(SB)

TEXT relative<>(SB), BARE, $0
	MOVL $CLOCK_MONOTONIC, R12
	XORL R13, R13
	JMP  wait<>(SB)

TEXT wallDeadline<>(SB), BARE, $0
	MOVL $CLOCK_REALTIME, R12
	MOVL $1, R13
	JMP  wait<>(SB)

// selectSets keeps a copy of select's three sets, since a timeout clears them.
TEXT selectSets<>(SB), BARE, $0
	MOVLQSX GIVEN(0), R14
	TESTQ   R14, R14
	JLE     relative
	CMPQ    GIVEN(4), $0
	JEQ     relative
	CMPQ    R14, $FD_SETSIZE
	JLE     save

	// Some callers pass their limit on open files, with sets of the usual size.
	LEAQ  -1(R14), DI
	MOVL  $F_GETFD, SI
	SYS(SYS_fcntl)
	TESTQ AX, AX
	JPL   save
	MOVL  $FD_SETSIZE, R14

save:
	ADDQ   $63, R14
	SHRQ   $6, R14
	MOVQ   R14, frame_setWords(BP)
	IMUL3Q $24, R14, AX
	SUBQ   AX, SP
	MOVQ   SP, frame_sets(BP)
	XORL   AX, AX
	CALL   copySets<>(SB)
	CALL   relative<>(SB)
	LEAQ   -8(BP), SP
	RET

relative:
	JMP relative<>(SB)

// copySets saves select's sets, or if AX is not zero, puts them back.
TEXT copySets<>(SB), BARE, $0
	MOVQ frame_sets(BP), R8
	MOVL $1, DX

next:
	MOVQ  frame_given(BP)(DX*8), SI
	MOVQ  frame_setWords(BP), CX
	MOVQ  R8, DI
	LEAQ  (R8)(CX*8), R8
	TESTQ SI, SI
	JEQ   skip
	TESTL AX, AX
	JEQ   copy
	XCHGQ SI, DI

copy:
	REP
	MOVSQ

skip:
	INCL DX
	CMPL DX, $3
	JLE  next
	RET

// sleep is clock_nanosleep.
TEXT sleep<>(SB), BARE, $0
	MOVL GIVEN(0), R12
	MOVL GIVEN(1), R13
	ANDL $TIMER_ABSTIME, R13
	JMP  wait<>(SB)

TEXT futex<>(SB), BARE, $0
	MOVL GIVEN(1), AX
	ANDL $127, AX
	CMPL AX, $FUTEX_WAIT
	JEQ  relative
	CMPL AX, $FUTEX_LOCK_PI
	JEQ  wall
	MOVL $FUTEX_DEADLINE_OPS, CX
	BTL  AX, CX
	JCC  pass
	TESTL $FUTEX_CLOCK_REALTIME, GIVEN(1)
	JNE  wall
	MOVL $CLOCK_MONOTONIC, R12
	MOVL $1, R13
	JMP  wait<>(SB)

relative:
	JMP relative<>(SB)

wall:
	JMP wallDeadline<>(SB)

pass:
	PASS

// futexVector is futex_waitv and futex_wait, whose clock follows their deadline.
TEXT futexVector<>(SB), BARE, $0
	MOVBLZX rule_arg(BX), R12
	MOVL    (frame_given+8)(BP)(R12*8), R12
	MOVL    $1, R13
	JMP     wait<>(SB)

// wait repeats the call until it ends for another reason than time, or clock R12
// reaches the deadline. R13 says whether the program gave a deadline or a length.
// It never blocks outside the call, so a signal still interrupts it.
TEXT wait<>(SB), BARE, $0
	MOVBLZX rule_arg(BX), R14
	MOVQ    frame_given(BP)(R14*8), SI
	CMPW    rule_unit(BX), $const_milliseconds
	JNE     pointer
	MOVLQSX SI, AX
	IMUL3Q  $1000000, AX, AX
	JMP     loaded

pointer:
	TESTQ SI, SI
	JEQ   pass
	CALL  load<>(SB)

loaded:
	TESTQ AX, AX
	JLE   pass
	MOVQ  AX, R15 // the deadline
	LOAD_ARGS(frame_given)
	STORE_ARGS(frame_passed)
	PEEK(R12)
	TESTQ AX, AX
	JMI   pass
	TESTL R13, R13
	JNE   again
	ADDQ  AX, R15

again:
	NEGQ  AX
	ADDQ  R15, AX
	CALL  slice<>(SB)
	CMPQ  frame_number(BP), $SYS_semtimedop
	JEQ   readReal
	TESTL R13, R13
	JEQ   encode

readReal:
	MOVQ  AX, frame_value(BP)
	READ_REAL(pass)
	TESTL R13, R13
	JEQ   halfway
	ADDQ  frame_value(BP), AX
	JMP   encode

halfway:
	MOVQ frame_value(BP), CX
	SHRQ $1, CX
	ADDQ AX, CX
	MOVQ CX, frame_halfway(BP)
	MOVQ frame_value(BP), AX

encode:
	CMPW rule_unit(BX), $const_milliseconds
	JEQ  roundUp
	LEAQ frame_setting(BP), SI
	CALL store<>(SB)
	MOVQ SI, AX
	JMP  call

roundUp:
	ADDQ $999999, AX
	XORL DX, DX
	MOVL $1000000, CX
	DIVQ CX

call:
	MOVQ    AX, frame_passed(BP)(R14*8)
	LEAQ    SIGNAL_FRAME, DI
	MOVL    $SIGNAL_WORDS, CX
	XORL    AX, AX
	REP
	STOSQ
	CALL_KERNEL(frame_passed)
	QUAD    $const_sliceMark
	MOVQ    AX, frame_result(BP)
	CMPQ    AX, $-EINTR
	JNE     returned

	// A stop that no tracer ends interrupts epoll_wait and a few others. If no handler
	// has run, on this stack or another, that counts as the end of a slice.
	LEAQ    SIGNAL_FRAME, DI
	MOVL    $SIGNAL_WORDS, CX
	XORL    AX, AX
	REP
	SCASQ
	JNE     finish
	XORL    DI, DI
	LEAQ    frame_setting(BP), SI
	SYS(SYS_sigaltstack)
	TESTQ   AX, AX
	JNE     finish
	TESTL   $SS_DISABLE, 8(SI)
	JEQ     finish
	MOVBQSX rule_timedOut(BX), AX
	MOVQ    AX, frame_result(BP)
	JMP     sliceEnded

returned:
	MOVBQSX rule_timedOut(BX), CX
	CMPQ    AX, CX
	JNE     finish

	// semtimedop refuses an operation with IPC_NOWAIT by the error of a timeout, but sooner.
	CMPQ    frame_number(BP), $SYS_semtimedop
	JNE     sliceEnded
	READ_REAL(sliceEnded)
	CMPQ    AX, frame_halfway(BP)
	JLT     finish

sliceEnded:
	PEEK(R12)
	CMPQ    AX, R15
	JGE     finish
	CMPQ    frame_setWords(BP), $0
	JEQ     again
	MOVQ    DX, R9
	MOVQ    AX, R10
	MOVL    $1, AX
	CALL    copySets<>(SB)
	MOVQ    R9, DX
	MOVQ    R10, AX
	JMP     again

finish:
	// A sleep reports the time left if it was interrupted; select and ppoll always do.
	MOVBQSX rule_rest(BX), CX
	TESTQ   CX, CX
	JMI     done
	TESTL   R13, R13
	JNE     done
	CMPQ    CX, R14
	JEQ     report
	CMPQ    frame_result(BP), $-EINTR
	JNE     done

report:
	MOVQ    frame_given(BP)(CX*8), R14
	TESTQ   R14, R14
	JEQ     done
	PEEK(R12)
	XORL    CX, CX
	SUBQ    AX, R15
	CMOVQLT CX, R15
	MOVQ    R15, AX
	MOVQ    R14, SI
	CALL    store<>(SB)

done:
	MOVQ frame_result(BP), AX
	HANDLED

pass:
	PASS
