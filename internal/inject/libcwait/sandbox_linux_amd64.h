// Go assembly, included by hook_linux_amd64.s: calls with which a process confines itself.
// The program does not know of the keeper, so that is ended before each, and begun again after.

#define SYS_prctl               157
#define PR_SET_SECCOMP          22
#define SECCOMP_SET_MODE_FILTER 1
#define EINVAL                  22

// A thread gets this many milliseconds to end.
#define PATIENCE 500

// filter is seccomp and prctl. Before a filter is installed, it has the agent note the
// calls that the filter forbids. With no answer, all of them count as forbidden.
TEXT filter<>(SB), BARE, $0
	MOVL GIVEN(0), CX
	MOVL GIVEN(1), DX
	CMPQ frame_number(BP), $SYS_prctl
	JNE  seccomp
	CMPL CX, $PR_SET_SECCOMP
	JNE  pass
	LEAL -1(DX), CX // as seccomp numbers the modes
	XORL DX, DX

seccomp:
	// libseccomp learns what the kernel has from calls that must fail.
	CMPL  CX, $SECCOMP_SET_MODE_FILTER
	JHI   pass
	JEQ   program
	TESTL DX, DX
	JEQ   install // strict mode
	PASS

program:
	MOVQ  GIVEN(2), DX
	TESTQ DX, DX
	JEQ   pass

install:
	CMPQ  data<>+hookData_Knock(SB), $0
	JEQ   pass
	MOVQ  DX, frame_sets(BP)
	CALL  endKeeper<>(SB)
	MOVQ  frame_sets(BP), DX
	MOVQ  frame_number(BP), AX
	MOVQ  data<>+hookData_Knock(SB), CX
	CALL  CX
	TESTQ AX, AX
	JEQ   judged
	MOVQ  data<>+hookData_Forbidden(SB), DI
	MOVL  $const_forbiddenBytes, CX
	MOVB  $-1, AX
	REP
	STOSB

judged:
	FORBIDDEN(SYS_clone)
	JCC  call
	CALL resumeTimers<>(SB) // while the kernel's can still be set
	PASS

call:
	CALL_KERNEL(frame_given)
	MOVQ AX, frame_result(BP)
	CALL resumeTimers<>(SB)
	ANSWER

pass:
	PASS

// alone is unshare and setns, which refuse some namespaces to a process with two threads.
TEXT alone<>(SB), BARE, $0
	CALL endKeeper<>(SB)
	MOVL $PATIENCE, R12

again:
	CALL_KERNEL(frame_given)
	MOVQ AX, frame_result(BP)
	CMPQ AX, $-EINVAL
	JNE  done
	CMPQ frame_hadKeeper(BP), $0 // the kernel may not have finished with it
	JEQ  done
	CALL nap<>(SB)
	SUBL $10, R12
	JGT  again

done:
	CALL resumeTimers<>(SB)
	ANSWER

// endKeeper returns once the keeper, if there was one, has only its exit left to do.
TEXT endKeeper<>(SB), BARE, $0
	MOVQ $0, frame_hadKeeper(BP)
	MOVQ data<>+hookData_Timers(SB), R14
	CMPL timerTable_threads(R14), $0
	JEQ  done
	CALL enter<>(SB)
	JNE  another
	MOVQ $1, frame_hadKeeper(BP)
	MOVQ $0, timerTable_keeper(R14)
	CALL wakeKeeper<>(SB)
	CALL leave<>(SB)
	MOVL $PATIENCE, R12

wait:
	CALL nap<>(SB)
	CMPL timerTable_threads(R14), $0
	JEQ  done
	DECL R12
	JNE  wait

done:
	RET

another:
	JMP leave<>(SB)

TEXT nap<>(SB), BARE, $0
	LEAQ frame_setting(BP), R10
	MOVQ $0, 0(R10)
	MOVQ $1000000, 8(R10)
	MOVQ R10, DI
	MOVL $FUTEX_WAIT_PRIVATE, SI
	XORL DX, DX
	SYS(SYS_futex)
	RET

// resumeTimers undoes endKeeper. If no thread can be had, the kernel keeps the timers from now on.
TEXT resumeTimers<>(SB), BARE, $0
	CMPQ frame_hadKeeper(BP), $0
	JEQ  done
	CALL enter<>(SB)
	CALL startKeeper<>(SB)
	CMPQ timerTable_keeper(R14), $0
	JNE  leave
	LEAQ (timerTable_timers-timer__size)(R14), R13

next:
	ADDQ $timer__size, R13
	LEAQ timerTable_timers(R14), AX
	ADDQ timerTable_used(R14), AX
	CMPQ R13, AX
	JEQ  leave
	CMPQ timer_deadline(R13), $0
	JEQ  next

	// The rule says in which unit a setting is.
	MOVQ timer_key(R13), R12
	MOVQ data<>+hookData_Rules(SB), BX
	ADDQ $(SYS_setitimer*rule__size), BX
	CMPL (timer_key+4)(R13), $const_alarmTimer
	JEQ  give
	ADDQ $((SYS_timer_settime-SYS_setitimer)*rule__size), BX

give:
	CALL giveToKernel<>(SB)
	JMP  next

leave:
	CALL leave<>(SB)

done:
	RET
