// Go assembly, included by hook_linux_amd64.s: calls with which a process confines itself.
// The program does not know of the keeper, so that is ended before each, and begun again after.

#define EINVAL 22

// A thread gets this many milliseconds to end.
#define PATIENCE 500

// CALL_FAMILY calls one of package family's routines, with the program's registers.
#define CALL_FAMILY(routine) LOAD_ARGS(frame_given); MOVQ frame_number(BP), AX; MOVQ data<>+routine(SB), CX; CALL CX

// filter is seccomp and prctl.
TEXT filter<>(SB), BARE, $0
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

// exec is execve and execveat. Package family finds only those whose number is in the code.
TEXT exec<>(SB), BARE, $0
	CMPQ data<>+hookData_Vet(SB), $0
	JEQ  pass
	CALL_FAMILY(hookData_Vet)
	SYSCALL
	HANDLED

pass:
	PASS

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
