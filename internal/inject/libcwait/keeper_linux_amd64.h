// Go assembly, included by timer_linux_amd64.h: the thread that fires timers.

#define PROT_READ_WRITE       3
#define MAP_PRIVATE_ANONYMOUS 0x22

TEXT wakeKeeper<>(SB), BARE, $0
	LEAQ timerTable_changes(R14), DI
	INCL (DI)
	MOVL $FUTEX_WAKE_PRIVATE, SI
	MOVL $0x7fffffff, DX
	SYS(SYS_futex)
	RET

// startKeeper starts a thread, which inherits the blocked signals, and makes it
// the table's keeper. If it cannot, the table is as it was.
TEXT startKeeper<>(SB), BARE, $0
	FORBIDDEN(SYS_clone)
	JCS   done
	XORL  DI, DI
	MOVL  $const_keeperStack, SI
	MOVL  $PROT_READ_WRITE, DX
	MOVL  $MAP_PRIVATE_ANONYMOUS, R10
	MOVQ  $-1, R8
	XORL  R9, R9
	SYS(SYS_mmap)
	TESTQ AX, AX
	JMI   done
	MOVQ  AX, R9
	MOVL  $const_keeperFlags, DI
	LEAQ  (const_keeperStack-frame__size)(R9), SI
	SYS(SYS_clone)
	TESTQ AX, AX
	JMI   failed
	JEQ   child
	MOVQ  R9, timerTable_keeper(R14)
	LOCK
	INCL  timerTable_threads(R14)

done:
	RET

failed:
	MOVQ R9, DI
	MOVL $const_keeperStack, SI
	SYS(SYS_munmap)
	RET

child:
	JMP keep<>(SB)

// keep is the keeper, with its stack at R9. It ends when no timer is armed, or
// another has taken its place. R15 is how long it may sleep.
TEXT keep<>(SB), BARE, $0
	MOVQ BP, frame_sets(SP) // vet wants BP saved
	MOVQ SP, BP
	MOVQ R9, frame_sets(BP)

again:
	CALL lock<>(SB)
	MOVQ frame_sets(BP), AX
	CMPQ timerTable_keeper(R14), AX
	JNE  exit
	MOVQ $-1, R15
	LEAQ (timerTable_timers-timer__size)(R14), R13

next:
	ADDQ $timer__size, R13
	LEAQ timerTable_timers(R14), AX
	ADDQ timerTable_used(R14), AX
	CMPQ R13, AX
	JEQ  scanned

	CMPQ timer_deadline(R13), $0
	JEQ  next
	CALL now<>(SB)
	SUBQ timer_deadline(R13), AX
	JLT  later
	PUSHQ DX
	CALL fire<>(SB)
	POPQ DX
	CMPQ timer_deadline(R13), $0
	JEQ  next
	MOVQ frame_value(BP), AX

later:
	NEGQ    AX
	CALL    slice<>(SB)
	CMPQ    AX, R15
	CMOVQCS AX, R15
	JMP     next

scanned:
	CMPQ R15, $-1
	JEQ  idle
	MOVL timerTable_changes(R14), R8
	MOVL $0, timerTable_lock(R14)

	// Waking each second lets it end soon after its timers are disarmed.
	MOVL    $(const_second-1), AX
	CMPQ    R15, AX
	CMOVQLT R15, AX
	LEAQ    frame_setting(BP), R10
	MOVQ    $0, 0(R10)
	MOVQ    AX, 8(R10)
	LEAQ    timerTable_changes(R14), DI
	MOVL    $FUTEX_WAIT_PRIVATE, SI
	MOVL    R8, DX
	SYS(SYS_futex)
	JMP     again

idle:
	MOVQ $0, timerTable_keeper(R14)

exit:
	MOVL $0, timerTable_lock(R14)
	MOVQ frame_sets(BP), DI
	MOVL $const_keeperStack, SI
	SYS(SYS_munmap)
	XORL DI, DI
	MOVL $SYS_exit, AX
	LOCK
	DECL timerTable_threads(R14)
	SYSCALL
	INT  $3

// fire makes entry R13, which is overdue by AX, expire. If it repeats, the
// frame's value is how overdue it then is: a negative number.
TEXT fire<>(SB), BARE, $0
	MOVQ  timer_key(R13), R12
	MOVQ  timer_interval(R13), CX
	MOVL  $1, R8 // expirations
	TESTQ CX, CX
	JEQ   once
	XORL  DX, DX
	DIVQ  CX
	SUBQ  CX, DX
	MOVQ  DX, frame_value(BP)
	ADDQ  AX, R8
	IMULQ R8, CX
	ADDQ  CX, timer_deadline(R13)
	JMP   deliver

once:
	MOVQ $0, timer_deadline(R13)

deliver:
	MOVQ R12, AX
	SHRQ $32, AX
	CMPL AX, $const_posixTimer
	JEQ  signal
	CMPL AX, $const_fdTimer
	JNE  arm

	// The descriptor may have been closed, and its number used for something else.
	MOVL  R12, DI
	LEAQ  frame_setting(BP), SI
	SYS(SYS_timerfd_gettime)
	CMPQ  AX, $-ENOSYS
	JEQ   arm
	TESTQ AX, AX
	JNE   gone

	// Arming a timerfd would forget the expirations that have not been read.
	CALL  isUnread<>(SB)
	JLE   count
	CALL  takeUnread<>(SB)
	ADDQ  timer_unread(R13), R8

count:
	MOVQ  R8, timer_unread(R13)
	CALL  setTicks<>(SB)
	TESTQ AX, AX
	JNE   arm // a kernel without CONFIG_CHECKPOINT_RESTORE
	RET

signal:
	CALL settleOverruns<>(SB)
	ADDQ R8, timer_unread(R13)

arm:
	MOVL $1, AX
	JMP  setKernel<>(SB)

gone:
	MOVQ $0, timer_key(R13)
	MOVQ $0, timer_deadline(R13)
	RET

// isUnread compares with zero whether timerfd R12 can be read.
TEXT isUnread<>(SB), BARE, $0
	PUSHQ $0
	MOVQ  SP, DI
	MOVL  R12, 0(DI)
	MOVL  $POLLIN, 4(DI)
	MOVL  $1, SI
	XORL  DX, DX
	SYS(SYS_poll)
	POPQ  CX
	TESTQ AX, AX
	RET

// takeUnread reads timerfd R12 into entry R13's count, so that the program cannot get
// those expirations both now and as part of the next count. Before Linux 6.10 it does nothing.
TEXT takeUnread<>(SB), BARE, $0
	PUSHQ R8
	LEAQ  timer_unread(R13), AX
	PUSHQ $8
	PUSHQ AX
	MOVL  R12, DI
	MOVQ  SP, SI
	MOVL  $1, DX
	MOVQ  $-1, R10
	XORL  R8, R8
	MOVL  $RWF_NOWAIT, R9
	SYS(SYS_preadv2)
	POPQ  CX
	POPQ  CX
	POPQ  R8
	CMPQ  AX, $-WOULD_BLOCK
	JNE   done
	MOVQ  $0, timer_unread(R13)

done:
	RET

// setTicks makes a read of timerfd R12 give the count in entry R13.
TEXT setTicks<>(SB), BARE, $0
	MOVL R12, DI
	MOVL $TFD_IOC_SET_TICKS, SI
	LEAQ timer_unread(R13), DX
	SYS(SYS_ioctl)
	RET

// closeTimer is close. The keeper can no longer fire that timerfd, and a copy of it may live on, so the kernel gets it.
TEXT closeTimer<>(SB), BARE, $0
	CALL  vetClose<>(SB)
	MOVQ  data<>+hookData_Timers(SB), R14
	KEY(GIVEN(0))
	LEAQ  timerTable_timers(R14), SI
	MOVQ  timerTable_used(R14), R13
	ADDQ  SI, R13

next: // with no lock, since most descriptors are no timers
	CMPQ  R13, SI
	JEQ   pass
	SUBQ  $timer__size, R13
	CMPQ  timer_key(R13), R12
	JNE   next
	CALL  enter<>(SB)
	JNE   leave
	CMPQ  timer_key(R13), R12
	JNE   leave
	CALL  forget<>(SB)

leave:
	CALL leave<>(SB)

pass:
	PASS

// leaveTimers is exit_group, which closes every timerfd. A daemon's child goes on with them.
TEXT leaveTimers<>(SB), BARE, $0
	MOVQ data<>+hookData_Timers(SB), R14
	SYS(SYS_getpid)
	CMPQ AX, timerTable_starter(R14)
	JNE  timers // a fork's sockets may be its parent's, which stay open
	CALL vetClose<>(SB)

timers:
	CMPL timerTable_threads(R14), $0
	JEQ  pass
	CALL enter<>(SB)
	JNE  leave
	LEAQ (timerTable_timers-timer__size)(R14), R13

next:
	ADDQ $timer__size, R13
	LEAQ timerTable_timers(R14), AX
	ADDQ timerTable_used(R14), AX
	CMPQ R13, AX
	JEQ  leave
	MOVQ timer_key(R13), R12
	CMPL (timer_key+4)(R13), $const_fdTimer
	JNE  next
	CALL forget<>(SB)
	JMP  next

leave:
	CALL leave<>(SB)

pass:
	PASS

// forget frees entry R13, a timerfd's.
TEXT forget<>(SB), BARE, $0
	CMPQ timer_deadline(R13), $0
	JEQ  free
	FORBIDDEN(SYS_timerfd_settime)
	JCS  free
	CALL giveToKernel<>(SB)

free:
	MOVQ $0, timer_key(R13)
	MOVQ $0, timer_deadline(R13)
	RET
