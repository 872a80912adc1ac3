// Go assembly, included by hook_linux_amd64.s: calls with which a process confines itself.
// The program does not know of the keeper, so that is ended before each, and begun again after.

#define EINVAL     22
#define SYS_prctl  157
#define PR_SET_TSC 26

#define MADV_DONTNEED        4
#define MADV_DONTNEED_LOCKED 24

// A thread gets this many milliseconds to end.
#define PATIENCE 500

// CALL_FAMILY calls one of package family's routines, with the program's registers.
#define CALL_FAMILY(routine) LOAD_ARGS(frame_given); MOVQ frame_number(BP), AX; MOVQ data<>+routine(SB), CX; CALL CX

// filter is seccomp and prctl.
TEXT filter<>(SB), BARE, $0
	CMPQ frame_number(BP), $SYS_prctl
	JNE  seccomp
	CMPL GIVEN(0), $PR_SET_TSC
	JNE  seccomp
	JMP  setCounter<>(SB)

seccomp:
	CMPQ data<>+hookData_Vet(SB), $0
	JEQ  pass
	CALL_FAMILY(hookData_Installs)
	JNE  pass
	CALL endKeeper<>(SB)
	CALL_FAMILY(hookData_Vet)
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

// vetClose shows the family's hook a call that closes descriptors.
TEXT vetClose<>(SB), BARE, $0
	CMPQ data<>+hookData_Vet(SB), $0
	JEQ  done
	CALL_FAMILY(hookData_Vet)

done:
	RET

// watchExecs has every exec come to the hook from now on. Until then only those by syscall() do.
TEXT watchExecs<>(SB), BARE, $0
	CMPQ data<>+hookData_Vet(SB), $0
	JEQ  done
	LEAQ hook<>(SB), AX
	MOVL $const_execHook, CX
	MOVQ AX, (CX)

done:
	RET

// exec is execve and execveat. A timerfd outlives them and the keeper does
// not, so the kernel gets each, and gives it back if the exec fails.
TEXT exec<>(SB), BARE, $0
	CMPQ data<>+hookData_Vet(SB), $0
	JEQ  pass
	CALL endKeeper<>(SB)
	LEAQ lendToKernel<>(SB), AX
	CALL eachTimerFD<>(SB)
	CALL_FAMILY(hookData_Vet)
	SYSCALL
	MOVQ AX, frame_result(BP)
	LEAQ takeBack<>(SB), AX
	CALL eachTimerFD<>(SB)
	CALL resumeTimers<>(SB)
	ANSWER

pass:
	PASS

// takeBack undoes lendToKernel for a timerfd.
TEXT takeBack<>(SB), BARE, $0
	LEAQ frame_passed(BP), DI
	MOVL $4, CX
	XORL AX, AX
	REP
	STOSQ
	JMP  setKeepingTicks<>(SB)

// eachTimerFD calls the routine at AX for each armed timerfd, if endKeeper has ended a keeper.
TEXT eachTimerFD<>(SB), BARE, $0
	CMPQ frame_hadKeeper(BP), $0
	JEQ  done
	MOVQ AX, frame_visit(BP)
	CALL enter<>(SB)
	LEAQ (timerTable_timers-timer__size)(R14), R13

next:
	ADDQ $timer__size, R13
	LEAQ timerTable_timers(R14), AX
	ADDQ timerTable_used(R14), AX
	CMPQ R13, AX
	JEQ  leave
	CMPL (timer_key+4)(R13), $const_fdTimer
	JNE  next
	CMPQ timer_deadline(R13), $0
	JEQ  next
	MOVQ timer_key(R13), R12
	MOVQ frame_visit(BP), AX
	CALL AX
	JMP  next

leave:
	CALL leave<>(SB)

done:
	RET

// unmap is munmap. It spares the vDSO, which the clock's stub calls, and which valgrind and its like would drop.
TEXT unmap<>(SB), BARE, $0
	MOVQ data<>+hookData_RealClockGettime(SB), AX
	SUBQ GIVEN(0), AX
	CMPQ AX, GIVEN(1)
	JCC  pass
	CMPQ GIVEN(1), $const_largestVDSO
	JHI  pass
	XORL AX, AX
	HANDLED

pass:
	PASS

// advise is madvise. Dropping patched code would drop the patches, and to the program it reads the same if it stays.
TEXT advise<>(SB), BARE, $0
	CMPL GIVEN(2), $MADV_DONTNEED
	JEQ  3(PC)
	CMPL GIVEN(2), $MADV_DONTNEED_LOCKED
	JNE  pass
	MOVQ GIVEN(0), DI
	MOVQ GIVEN(1), SI
	LEAQ (const_pageSize-1)(DI)(SI*1), SI
	ANDQ $-const_pageSize, SI
	LEAQ data<>+hookData_Patched(SB), AX
	MOVL $const_patchedSpans, CX

next:
	CMPQ DI, 8(AX)
	JCC  apart
	CMPQ SI, 0(AX)
	JLS  apart
	XORL AX, AX
	HANDLED

apart:
	ADDQ $16, AX
	DECL CX
	JNE  next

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
