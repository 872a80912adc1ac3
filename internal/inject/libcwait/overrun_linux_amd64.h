// Go assembly, included by timer_linux_amd64.h: the overruns of POSIX timers.
// The kernel sees only single expirations, so the hook counts those that come while the timer's signal is pending.

#define SYS_rt_sigpending 127

#define SIGALRM      14
#define EVENT_SIGNAL 8 // offsets in a sigevent
#define EVENT_NOTIFY 12

// noteSignal begins entry R13, for the arguments of timer_create.
TEXT noteSignal<>(SB), BARE, $0
	MOVQ  $0, timer_unread(R13)
	MOVQ  $0, timer_overruns(R13)
	MOVQ  $0, timer_signal(R13)
	MOVL  $SIGALRM, CX
	MOVQ  GIVEN(1), SI
	TESTQ SI, SI
	JEQ   note
	MOVL  EVENT_SIGNAL(SI), CX
	CMPL  EVENT_NOTIFY(SI), $0
	JNE   done // the keeper cannot see what is pending for one thread

note:
	DECL CX
	MOVL $1, AX
	SHLQ CX, AX
	MOVQ AX, timer_signal(R13)

done:
	RET

// settleOverruns closes the count of entry R13 if its signal has been taken, or may be another timer's.
TEXT settleOverruns<>(SB), BARE, $0
	CMPQ timer_unread(R13), $0
	JEQ  done
	MOVQ timer_signal(R13), DX
	LEAQ timerTable_timers(R14), SI
	MOVQ timerTable_used(R14), DI
	ADDQ SI, DI

next:
	CMPQ DI, SI
	JEQ  ask
	SUBQ $timer__size, DI
	CMPQ DI, R13
	JEQ  next
	CMPL (timer_key+4)(DI), $const_posixTimer
	JNE  next
	CMPQ timer_signal(DI), DX
	JNE  next
	JMP  taken

ask:
	PUSHQ $0
	MOVQ  SP, DI
	MOVL  $8, SI
	SYS(SYS_rt_sigpending)
	POPQ  AX
	TESTQ AX, DX
	JNE   done

taken:
	MOVQ timer_unread(R13), AX
	DECQ AX
	MOVQ AX, timer_overruns(R13)
	MOVQ $0, timer_unread(R13)

done:
	RET

// overrun is timer_getoverrun. The kernel has a count of its own only for a timer that it keeps.
TEXT overrun<>(SB), BARE, $0
	CALL_KERNEL(frame_given)
	MOVQ  AX, frame_result(BP)
	TESTQ AX, AX
	JNE   done
	KEY(GIVEN(0))
	CALL  enter<>(SB)
	JNE   leave
	CALL  find<>(SB)
	TESTQ R13, R13
	JEQ   leave
	CMPQ  timer_key(R13), R12
	JNE   leave
	CALL  settleOverruns<>(SB)
	MOVQ  timer_overruns(R13), AX
	MOVQ  AX, frame_result(BP)

leave:
	CALL leave<>(SB)

done:
	MOVQ frame_result(BP), AX
	HANDLED
