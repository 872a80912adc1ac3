// The exec hook. It never runs where it is linked: it is copied into each member.
// The routines keep every register and the flags, and write only to the stack,
// so they are safe in a vfork child and in Go code that must not grow its stack.

#include "go_asm.h"
#include "textflag.h"

#define BARE NOSPLIT|NOFRAME

#define SYS_close          3
#define SYS_fstat          5
#define SYS_poll           7
#define SYS_mmap           9
#define SYS_munmap         11
#define SYS_rt_sigprocmask 14
#define SYS_ioctl          16
#define SYS_select         23
#define SYS_getpid         39
#define SYS_setsockopt     54
#define SYS_getsockopt     55
#define SYS_clone          56
#define SYS_fork           57
#define SYS_execve         59
#define SYS_exit           60
#define SYS_wait4          61
#define SYS_kill           62
#define SYS_fcntl          72
#define SYS_getrusage      98
#define SYS_getppid        110
#define SYS_sched_setscheduler 144
#define SYS_prctl          157
#define SYS_rt_sigtimedwait 128
#define SYS_gettid         186
#define SYS_futex          202
#define SYS_io_getevents   208
#define SYS_semtimedop     220
#define SYS_clock_gettime  228
#define SYS_exit_group     231
#define SYS_epoll_wait     232
#define SYS_ppoll          271
#define SYS_epoll_pwait    281
#define SYS_kcmp           312
#define SYS_seccomp        317
#define SYS_execveat       322
#define SYS_io_pgetevents  333
#define SYS_clone3         435
#define SYS_close_range    436

#define SIG_SETMASK    2
#define FUTEX_WAIT     0
#define FUTEX_WAKE     1
#define PR_SET_PTRACER 0x59616d61
#define PR_SET_SECCOMP 22
#define PR_SET_NAME    15
#define SIGKILL        9
#define WALL           0x40000000
#define WNOHANG        1

#define CLOSE_RANGE_UNSHARE 2
#define FIXED_SHARED_ZEROS  0x31 // MAP_FIXED|MAP_SHARED|MAP_ANONYMOUS

#define SECCOMP_SET_MODE_FILTER 1

#define KCMP_FILE 0

#define IPPROTO_TCP      6
#define TCP_USER_TIMEOUT 18
#define SIOCOUTQNSD      0x894B

#define EINTR  4
#define EBADF  9
#define EAGAIN 11

#define CLOCK_MONOTONIC 1

#define S_IFMT     0xF000
#define S_IFIFO    0x1000
#define S_IFDIR    0x4000
#define S_IFREG    0x8000
#define S_IXUGO    0x49
#define STAT_BYTES 144
#define STAT_INODE 8
#define STAT_MODE  24

#define CLONE_VM             0x100
#define CLONE_FILES          0x400
#define CLONE_VFORK          0x4000
#define CLONE_THREAD         0x10000
#define CLONE_CHILD_CLEARTID 0x200000
#define CLONE_CHILD_SETTID   0x1000000

// IF_FORBIDDEN jumps if the process's seccomp filters forbid a call. It destroys R11.
#define IF_FORBIDDEN(call, label) \
	MOVL  $const_sandboxAddress, R11;       \
	TESTB $(1<<(call&7)), (call>>3)(R11); \
	JNE   label

#define SETMASK \
	MOVL $SIG_SETMASK, DI;        \
	MOVL $8, R10;                 \
	MOVL $SYS_rt_sigprocmask, AX; \
	SYSCALL

// knock takes the number of the system call in AX. It returns if the agent cannot follow
// this thread, or has proved to be absent. Otherwise the agent returns for it: see knockFrame.
//	BX  the gate    R8  our slot, or 0    R9  pid<<32 | tid
//	R12 the exec's number    R13 the old signal mask
//	0(SP) a nap    16(SP) the old signal mask    24(SP) last beat    28(SP) naps left
TEXT knock<>(SB), BARE, $0
	PUSHFQ
	PUSHQ AX; PUSHQ BX; PUSHQ CX; PUSHQ DX; PUSHQ SI; PUSHQ DI
	PUSHQ R8; PUSHQ R9; PUSHQ R10; PUSHQ R11; PUSHQ R12; PUSHQ R13
	SUBQ  $32, SP
	MOVL  AX, R12
	MOVL  $const_gateAddress, BX
	XORL  R8, R8
	IF_FORBIDDEN(SYS_rt_sigprocmask, return)
	IF_FORBIDDEN(SYS_futex, return)
	IF_FORBIDDEN(SYS_getpid, return)
	IF_FORBIDDEN(SYS_gettid, return)

	// With no handler running, a thread that holds a slot is always found here.
	MOVQ $-1, (SP)
	MOVQ SP, SI
	LEAQ 16(SP), DX
	SETMASK
	MOVQ 16(SP), R13
	CALL consent<>(SB)

	MOVL $SYS_getpid, AX
	SYSCALL
	MOVQ AX, R9
	SHLQ $32, R9
	MOVL $SYS_gettid, AX
	SYSCALL
	ORQ  AX, R9
	MOVQ $0, (SP)
	MOVQ $const_napNanoseconds, 8(SP)

hope:
	MOVL shared_beat(BX), AX
	MOVL AX, 24(SP)
	MOVL $const_patientNaps, 28(SP)

again:
	CMPL  shared_absent(BX), $0
	JNE   leave
	TESTQ R8, R8
	JNE   wait
	LEAQ  shared_slots(BX), SI
	MOVL  $const_slotCount, CX
	MOVL  $const_reserved, DX

claim:
	XORL AX, AX
	LOCK
	CMPXCHGQ DX, (SI)
	JEQ  ring
	ADDQ $8, SI
	DECL CX
	JNE  claim
	LEAQ shared_absent(BX), DI // every slot is taken
	XORL DX, DX
	JMP  nap

ring:
	MOVQ SI, R8 // first, for the agent checks it
	MOVQ R9, (R8)
	LOCK
	INCL shared_bell(BX)
	LEAQ shared_bell(BX), DI
	MOVL $FUTEX_WAKE, SI
	MOVL $1, DX
	MOVL $SYS_futex, AX
	SYSCALL

wait:
	CMPQ (R8), R9
	JNE  done
	MOVQ R8, DI
	MOVL R9, DX

nap:
	MOVL $FUTEX_WAIT, SI
	MOVQ SP, R10
	MOVL $SYS_futex, AX
	SYSCALL
	MOVL shared_beat(BX), AX
	CMPL AX, 24(SP)
	JNE  hope
	DECL 28(SP)
	JNE  again
	MOVL $const_gaveUp, shared_absent(BX) // spare later execs the wait

leave:
	TESTQ R8, R8
	JEQ   done
	MOVQ  R9, AX
	XORL  CX, CX
	LOCK
	CMPXCHGQ CX, (R8)

done:
	XORL R9, R9 // too late to be diverted
	LEAQ 16(SP), SI
	XORL DX, DX
	SETMASK

return:
	ADDQ $32, SP
	POPQ R13; POPQ R12; POPQ R11; POPQ R10; POPQ R9; POPQ R8
	POPQ DI; POPQ SI; POPQ DX; POPQ CX; POPQ BX; POPQ AX
	POPFQ
	RET

// consent lets the agent trace this process under Yama. A fork does not inherit that.
TEXT consent<>(SB), BARE, $0
	PUSHFQ
	PUSHQ AX; PUSHQ CX; PUSHQ SI; PUSHQ DI; PUSHQ R11
	MOVL  $const_gateAddress, AX
	CMPL  shared_yama(AX), $0
	JEQ   done
	IF_FORBIDDEN(SYS_prctl, done)
	MOVL  $PR_SET_PTRACER, DI
	MOVQ  $-1, SI
	MOVL  $SYS_prctl, AX
	SYSCALL

done:
	POPQ R11; POPQ DI; POPQ SI; POPQ CX; POPQ AX
	POPFQ
	RET

// installs is Installs.
TEXT installs<>(SB), BARE, $0
	MOVL DI, CX
	MOVL SI, R11
	CMPL AX, $SYS_seccomp
	JEQ  mode
	CMPL AX, $SYS_prctl
	JNE  done
	CMPL CX, $PR_SET_SECCOMP
	JNE  done
	LEAL -1(SI), CX // as seccomp numbers the modes
	XORL R11, R11

mode:
	// libseccomp learns what the kernel has from calls that must fail.
	CMPL  CX, $SECCOMP_SET_MODE_FILTER
	JHI   done
	JNE   strict
	TESTQ DX, DX
	SETEQ R11
	TESTB R11, R11

done:
	RET

strict:
	TESTL R11, R11
	RET

// vet is Vet.
TEXT vet<>(SB), BARE, $0
	CMPL  AX, $SYS_close
	JEQ   close
	CMPL  AX, $SYS_exit_group
	JEQ   close
	CMPL  AX, $SYS_execve
	JEQ   move
	CMPL  AX, $SYS_execveat
	JEQ   exec
	CALL  forking<>(SB)
	PUSHQ AX
	PUSHQ DI
	CALL  installs<>(SB)
	JNE   done
	CALL  knock<>(SB)
	TESTQ AX, AX
	JEQ   done
	MOVL  $const_sandboxAddress, DI
	MOVL  $const_forbiddenBytes, CX
	MOVB  $-1, AX
	REP
	STOSB

done:
	POPQ DI
	POPQ AX
	RET

exec:
	JMP knock<>(SB)

move:
	JMP moveOut<>(SB)

close:
	JMP closing<>(SB)

// AWAIT_SIGNAL waits for one of a set in the ForkFrame, for a time that is there too.
#define AWAIT_SIGNAL(set, time) \
	LEAQ INPUT(set), DI;           \
	XORL SI, SI;                   \
	LEAQ INPUT(time), DX;          \
	MOVL $8, R10;                  \
	MOVL $SYS_rt_sigtimedwait, AX; \
	SYSCALL

// COLLECT waits for the child in DX.
#define COLLECT \
	MOVQ DX, DI;         \
	XORL SI, SI;         \
	MOVL $WALL, DX;      \
	XORL R10, R10;       \
	MOVL $SYS_wait4, AX; \
	SYSCALL

#define INPUT(field) (ForkFrame_ForkInput+field)(SP)

// RELAX ends the real-time priority of the task in DI. SCHED_OTHER is 0, and NoSignals serves as its priority of 0.
#define RELAX \
	CMPQ INPUT(ForkInput_Urgent), $0;    \
	JEQ  5(PC);                          \
	XORL SI, SI;                         \
	LEAQ INPUT(ForkInput_NoSignals), DX; \
	MOVL $SYS_sched_setscheduler, AX;    \
	SYSCALL

// fork is Forker. The fork shares the table of files until it drops that, so a socket that the process closes meanwhile is closed.
TEXT fork<>(SB), BARE, $0
	LEAQ  INPUT(ForkInput_AllSignals), SI
	XORL  DX, DX
	SETMASK
	MOVQ  $1, ForkFrame_Begun(SP)
	MOVL  $CLONE_FILES, DI
	XORL  SI, SI
	MOVL  $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ   child
	MOVQ  AX, ForkFrame_Child(SP)
	JMI   done
	MOVQ  AX, DX
	MOVL  $const_threadFlags, DI
	MOVQ  SP, SI // which the new thread never uses
	MOVL  $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ   collect
	JMI   uncollected
	MOVQ  AX, DI
	RELAX
	JMP   done

uncollected:
	MOVQ  DX, DI
	MOVL  $SIGKILL, SI
	MOVL  $SYS_kill, AX
	SYSCALL
	COLLECT

done:
	MOVQ  $1, ForkFrame_Done(SP)
	AWAIT_SIGNAL(ForkInput_NoSignals, ForkInput_Wait)
	XORL  DI, DI
	RELAX
	LEAQ  INPUT(ForkInput_Mask), SI
	XORL  DX, DX
	SETMASK
	PUSHQ INPUT(ForkInput_Flags)
	POPFQ
	MOVQ  INPUT(ForkInput_AX), AX
	MOVQ  INPUT(ForkInput_DI), DI
	MOVQ  INPUT(ForkInput_SI), SI
	MOVQ  INPUT(ForkInput_DX), DX
	MOVQ  INPUT(ForkInput_R10), R10
	MOVQ  INPUT(ForkInput_IP), CX
	MOVQ  INPUT(ForkInput_SP), SP
	JMP   CX

collect:
	JMP guard<>(SB)

child:
	XORL  DI, DI
	MOVL  $-1, SI
	MOVL  $CLOSE_RANGE_UNSHARE, DX
	MOVL  $SYS_close_range, AX
	SYSCALL
	TESTQ AX, AX
	JNE   exit
	LEAQ  INPUT(ForkInput_Unmapped), BX
	MOVL  $const_MaxUnmapped, R12

unmap:
	MOVQ (BX), DI
	MOVQ 8(BX), SI
	MOVL $SYS_munmap, AX
	SYSCALL
	ADDQ $16, BX
	DECL R12
	JNE  unmap
	CALL consent<>(SB)

	// With another page in the gate's place, the agent takes it for neither a member nor a stray.
	MOVL $const_gateAddress, DI
	MOVL $const_pageSize, SI
	XORL DX, DX
	MOVL $FIXED_SHARED_ZEROS, R10
	MOVQ $-1, R8
	XORL R9, R9
	MOVL $SYS_mmap, AX
	SYSCALL
	MOVL $PR_SET_NAME, DI
	LEAQ INPUT(ForkInput_Name), SI
	MOVL $SYS_prctl, AX
	SYSCALL
	XORL DI, DI
	RELAX

sleep:
	AWAIT_SIGNAL(ForkInput_Renewal, ForkInput_Life)
	TESTQ AX, AX
	JGT   sleep
	CMPQ  AX, $-EINTR
	JEQ   sleep

exit:
	XORL DI, DI
	MOVL $SYS_exit, AX
	SYSCALL

// finish is Finisher. After an error the result is what had been transferred, as in the kernel.
TEXT finish<>(SB), BARE, $0
	SYSCALL
	XORL    CX, CX
	TESTQ   AX, AX
	CMOVQMI CX, AX
	ADDQ    FinishFrame_Done(SP), AX
	MOVQ    FinishFrame_DI(SP), DI
	MOVQ    FinishFrame_SI(SP), SI
	MOVQ    FinishFrame_DX(SP), DX
	MOVQ    FinishFrame_R10(SP), R10
	MOVQ    FinishFrame_IP(SP), CX
	MOVQ    FinishFrame_SP(SP), SP
	JMP     CX

// execute comes just before the SYSCALL of an exec. It sets ZF if the ExecHook has made the call.
TEXT execute<>(SB), BARE, $0
	MOVL  $const_ExecHook, CX
	MOVQ  (CX), CX
	TESTQ CX, CX
	JEQ   plain
	JMP   CX

plain:
	CALL  knock<>(SB)
	TESTQ SP, SP
	RET

// forking tells the agent to look for forks from now on, if the call in AX makes one. It destroys RCX and the flags.
TEXT forking<>(SB), BARE, $0
	CMPL  AX, $SYS_fork
	JEQ   tell
	CMPL  AX, $SYS_clone
	JNE   done
	TESTL $(CLONE_THREAD|CLONE_VFORK), DI
	JNE   done

tell:
	MOVL $const_gateAddress, CX
	MOVL $1, shared_forks(CX)

done:
	RET

// noteFailurePipe notes in the room at BX which pipe the child needs to report a failed exec. BP is still the frame of
// syscall.forkAndExecInChild1, where that pipe is the third argument on the stack. It destroys AX, CX and R11.
TEXT noteFailurePipe<>(SB), BARE, $0
	PUSHQ DI; PUSHQ SI
	MOVQ  $0, room_failurePipe(BX)
	IF_FORBIDDEN(SYS_fstat, done)
	MOVQ  32(BP), DI
	LEAQ  room_arguments(BX), SI
	MOVL  $SYS_fstat, AX
	SYSCALL
	TESTQ AX, AX
	JNE   done
	MOVL  STAT_MODE(SI), AX
	ANDL  $S_IFMT, AX
	CMPL  AX, $S_IFIFO
	JNE   done
	MOVQ  STAT_INODE(SI), AX
	MOVQ  AX, room_failurePipe(BX)

done:
	POPQ SI; POPQ DI
	RET

// vfork stands in for the SYSCALL of Go's rawVforkSyscall, and returns to R13. The parent waits as in a
// vfork, but only until the child has moved into a room. Both have one stack till then, so the parent leaves it alone.
//	BX  the room    R12 Go's return address    R14 the goroutine    R15 the call's number, and then its result
TEXT vfork<>(SB), BARE, $0
	MOVQ AX, R15
	IF_FORBIDDEN(SYS_clone, plain) // which stands for mmap and futex too
	IF_FORBIDDEN(const_sharingFork, plain)
	MOVQ DI, CX
	CMPL AX, $SYS_clone
	JEQ  flags
	CMPL AX, $SYS_clone3
	JNE  plain
	MOVQ (DI), CX

flags:
	ANDL $(CLONE_VM|CLONE_FILES|CLONE_VFORK|CLONE_CHILD_CLEARTID|CLONE_CHILD_SETTID), CX
	CMPL CX, $(CLONE_VM|CLONE_VFORK)
	JNE  plain
	MOVL $const_roomsAddress, BX

search:
	MOVQ  room_next(BX), BX
	TESTQ BX, BX
	JEQ   build
	XORL  AX, AX
	LOCK
	CMPXCHGQ R14, room_parent(BX)
	JNE   search
	CMPL  room_child(BX), $0
	JEQ   fork
	MOVQ  $0, room_parent(BX)
	JMP   search

build:
	PUSHQ DI; PUSHQ SI; PUSHQ DX
	XORL  DI, DI
	MOVL  $const_roomBytes, SI
	MOVL  $3, DX     // PROT_READ|PROT_WRITE
	MOVL  $0x22, R10 // MAP_PRIVATE|MAP_ANONYMOUS
	MOVQ  $-1, R8
	MOVL  $SYS_mmap, AX
	SYSCALL
	XORL  R8, R8
	XORL  R10, R10
	POPQ  DX; POPQ SI; POPQ DI
	MOVQ  AX, BX
	TESTQ AX, AX
	JMI   plain
	MOVQ  R14, room_parent(BX)
	MOVL  $const_roomsAddress, CX
	MOVQ  (CX), AX

list:
	MOVQ AX, room_next(BX)
	LOCK
	CMPXCHGQ BX, (CX)
	JNE  list

fork:
	CALL noteFailurePipe<>(SB)
	MOVL $const_onParentsStack, room_child(BX)
	LEAQ room_child(BX), R10
	MOVQ R15, AX
	CMPL AX, $SYS_clone3
	JEQ  inMemory
	XORQ $(CLONE_VFORK|CLONE_CHILD_CLEARTID), DI
	JMP  clone

inMemory:
	XORQ $(CLONE_VFORK|CLONE_CHILD_CLEARTID), (DI)
	MOVQ R10, 16(DI) // child_tid

clone:
	SYSCALL
	MOVQ  AX, R15
	TESTQ AX, AX
	JEQ   done
	JPL   wait
	MOVL  $0, room_child(BX)

wait:
	CMPL room_child(BX), $const_onParentsStack
	JNE  leave
	LEAQ room_child(BX), DI
	MOVL $FUTEX_WAIT, SI
	MOVL $const_onParentsStack, DX
	XORL R10, R10
	MOVL $SYS_futex, AX
	SYSCALL
	JMP  wait

leave:
	MOVQ $0, room_parent(BX)
	MOVQ R15, AX

done:
	JMP R13

plain:
	MOVQ R15, AX
	SYSCALL
	JMP  R13

// While an exec's arguments are copied, lists grow up at R8 and strings down at R9.
#define IF_FULL(label) \
	LEAQ 32(R8), AX; \
	CMPQ R9, AX;     \
	JLT  label

// copyString copies the string at SI to R9, if it fits. It destroys AX, CX, SI and DI.
TEXT copyString<>(SB), BARE, $0
	MOVQ SI, DI
	XORL AX, AX
	MOVQ $-1, CX
	REPN
	SCASB
	NOTQ CX
	SUBQ CX, R9
	IF_FULL(done)
	MOVQ R9, DI
	REP
	MOVSB

done:
	RET

// copyList copies the list of strings at DX, as far as it fits.
TEXT copyList<>(SB), BARE, $0
next:
	MOVQ  (DX), SI
	TESTQ SI, SI
	JEQ   done
	CALL  copyString<>(SB)
	IF_FULL(done)
	MOVQ  R9, (R8)
	ADDQ  $8, R8
	ADDQ  $8, DX
	JMP   next

done:
	MOVQ $0, (R8)
	ADDQ $8, R8
	RET

// closeEarly closes the sockets, files, folders and pipes that the exec is about to, or what the parent has closed would stay open while the child waits.
// It keeps the failure pipe of the room at BX. If the path at R9 may name a descriptor, it also keeps folders and executable files.
// It destroys AX, BX, CX, DX, SI, DI, R8, R9 and R11.
TEXT closeEarly<>(SB), BARE, $0
	PUSHQ R10
	PUSHQ R12
	PUSHQ R13
	MOVL  (R9), R13 // the path's first bytes
	MOVQ  BX, R12
	SUBQ  $STAT_BYTES, SP
	PUSHQ $4 // the length of an option, and above it the option
	IF_FORBIDDEN(SYS_getsockopt, done)
	IF_FORBIDDEN(SYS_fcntl, done)
	IF_FORBIDDEN(SYS_close, done)
	MOVL  $2, BX

found:
	MOVL $const_longestGap, R9

next:
	INCL BX
	MOVL BX, DI
	MOVL $1, SI // F_GETFD
	MOVL $SYS_fcntl, AX
	SYSCALL
	CMPQ AX, $-EBADF
	JEQ  free
	CMPQ AX, $1 // FD_CLOEXEC
	JNE  found
	MOVL $3, DX // SO_TYPE; SI is now SOL_SOCKET
	MOVQ SP, R8
	LEAQ 4(SP), R10
	MOVL $SYS_getsockopt, AX
	SYSCALL
	TESTQ AX, AX
	JEQ  close
	IF_FORBIDDEN(SYS_fstat, found)
	LEAQ 8(SP), SI
	MOVL $SYS_fstat, AX
	SYSCALL
	TESTQ AX, AX
	JNE  found
	MOVL STAT_MODE(SI), AX
	ANDL $(S_IFMT|S_IXUGO), AX
	CMPL R13, $0x6f72702f // "/pro"
	JEQ  plain
	CMPL R13, $0x7665642f // "/dev"
	JEQ  plain
	ANDL $S_IFMT, AX
	CMPL AX, $S_IFDIR
	JEQ  close

plain:
	CMPL AX, $S_IFREG
	JEQ  close
	CMPL AX, $S_IFIFO
	JNE  found
	MOVQ room_failurePipe(R12), AX
	TESTQ AX, AX
	JEQ  found
	CMPQ STAT_INODE(SI), AX
	JEQ  found

close:
	MOVL $SYS_close, AX
	SYSCALL
	JMP  found

free:
	DECL R9
	JNE  next

	// Select refuses a free number that is within the table, and ignores one that is past its end.
	IF_FORBIDDEN(SYS_select, done)
	CMPL  BX, $const_probedDescriptors
	JCC   done
	LEAQ  room_probe(R12), SI
	BTSL  BX, (SI)
	LEAL  1(BX), DI
	XORL  DX, DX
	XORL  R10, R10
	LEAQ  8(SP), R8
	MOVQ  DX, (R8) // no wait
	MOVQ  DX, 8(R8)
	MOVL  $SYS_select, AX
	SYSCALL
	BTRL  BX, (SI)
	CMPQ  AX, $-EBADF
	JEQ   found

done:
	POPQ AX
	ADDQ $STAT_BYTES, SP
	POPQ R13
	POPQ R12
	POPQ R10
	RET

// moveOut comes before the knock of an execve. A child of vfork<> copies into its room all that it still
// needs of its parent: the arguments, and the frames that report a failure. Then it lets the parent go.
//	BX  the room    8(SP) the environment    16(SP) the arguments    24(SP) the path
TEXT moveOut<>(SB), BARE, $0
	MOVL $const_roomsAddress, R11

search:
	MOVQ  room_next(R11), R11
	TESTQ R11, R11
	JEQ   knock
	CMPQ  room_parent(R11), R14
	JNE   search
	CMPL  room_child(R11), $const_onParentsStack
	JNE   search

	PUSHQ AX; PUSHQ R8; PUSHQ R9; PUSHQ DI; PUSHQ SI; PUSHQ DX; PUSHQ BX
	MOVQ  R11, BX
	LEAQ  room_arguments(BX), R8
	LEAQ  (const_roomBytes-4)(BX), R9 // closeEarly reads four bytes of the path
	MOVQ  SI, DX
	CALL  copyList<>(SB)
	MOVQ  R8, R11
	MOVQ  8(SP), DX
	CALL  copyList<>(SB)
	MOVQ  24(SP), SI
	CALL  copyString<>(SB)
	IF_FULL(stay)
	MOVQ  R11, 8(SP)
	LEAQ  room_arguments(BX), AX
	MOVQ  AX, 16(SP)
	MOVQ  R9, 24(SP)

	MOVQ    8(R14), CX // the top of the goroutine's stack
	SUBQ    SP, CX
	MOVL    $const_framesBytes, AX
	CMPQ    CX, AX
	CMOVQHI AX, CX
	MOVQ    SP, SI
	LEAQ    room_frames(BX), DI
	REP
	MOVSB
	LEAQ    room_frames(BX), SP

	MOVL $const_inRoom, room_child(BX)
	LEAQ room_child(BX), DI
	MOVL $FUTEX_WAKE, SI
	MOVL $1, DX
	MOVL $SYS_futex, AX
	SYSCALL
	CALL closeEarly<>(SB)

stay:
	POPQ BX; POPQ DX; POPQ SI; POPQ DI; POPQ R9; POPQ R8; POPQ AX

knock:
	JMP knock<>(SB)

// epollWait stands in for the SYSCALL of a Go program's own epoll_wait, and returns to CX. A stop fails that call if it has a timeout,
// and loses what was left of it. ppoll keeps the rest and goes on by itself, so the waiting is done there.
// The stack has a FinishFrame, then a timespec and a pollfd.
#define REST   (FinishFrame__size+0)
#define POLLED (FinishFrame__size+16)

TEXT epollWait<>(SB), BARE, $0
	TESTL R10, R10
	JLE   plain
	IF_FORBIDDEN(SYS_ppoll, plain)
	MOVQ  SP, R11
	SUBQ  $(POLLED+8), SP
	MOVQ  R11, FinishFrame_SP(SP)
	MOVQ  CX, FinishFrame_IP(SP)
	MOVQ  DI, FinishFrame_DI(SP)
	MOVQ  SI, FinishFrame_SI(SP)
	MOVQ  DX, FinishFrame_DX(SP)
	MOVQ  R10, FinishFrame_R10(SP)
	MOVL  DI, POLLED(SP)
	MOVL  $1, (POLLED+4)(SP) // POLLIN
	MOVL  R10, AX
	XORL  DX, DX
	MOVL  $1000, CX
	DIVL  CX
	IMUL3Q $1000000, DX, DX
	MOVQ  AX, REST(SP)
	MOVQ  DX, (REST+8)(SP)

look:
	XORL R10, R10

call:
	MOVQ  FinishFrame_DI(SP), DI
	MOVQ  FinishFrame_SI(SP), SI
	MOVQ  FinishFrame_DX(SP), DX
	MOVL  $SYS_epoll_wait, AX
	SYSCALL
	TESTQ AX, AX
	JNE   done
	TESTL R10, R10
	JNE   done
	LEAQ  POLLED(SP), DI
	MOVL  $1, SI
	LEAQ  REST(SP), DX
	MOVL  $SYS_ppoll, AX
	SYSCALL
	TESTQ AX, AX
	JGT   look
	JEQ   done
	CMPQ  AX, $-EINTR
	JEQ   done
	MOVQ  FinishFrame_R10(SP), R10 // it cannot be used, as with no descriptors allowed
	JMP   call

done:
	MOVQ FinishFrame_IP(SP), CX
	MOVQ FinishFrame_SP(SP), SP
	JMP  CX

plain:
	SUBQ $2, CX // to the program's own SYSCALL
	JMP  CX

// timedWait is epollWait for the other calls that a stop fails. It notes when each try begins, so that CutWait can tell what is left.
//	BX  the call's number    R13 the timeout's address, and then its nanoseconds
TEXT timedWait<>(SB), BARE, $0
	IF_FORBIDDEN(SYS_clock_gettime, plain)
	MOVQ const_gThread(R14), R11
	CMPQ (R11), R14 // on the system stack, the runtime or lull build's code looks at the clock itself
	JEQ  plain
	CMPL AX, $SYS_epoll_pwait
	JNE  byAddress
	MOVLQSX R10, R13
	IMUL3Q  $1000000, R13, R13
	JMP  enter

byAddress:
	MOVQ    R10, R13
	CMPL    AX, $SYS_rt_sigtimedwait
	CMOVQEQ DX, R13
	CMPL    AX, $SYS_io_getevents
	CMOVQEQ R8, R13
	CMPL    AX, $SYS_io_pgetevents
	CMOVQEQ R8, R13
	CMPQ    R13, $const_pageSize
	JCS     plain
	MOVQ    8(R13), R11
	CMPQ    R11, $1000000000
	JCC     plain // which the kernel refuses
	MOVQ    (R13), R13
	TESTQ   R13, R13
	JMI     plain
	MOVL    $-1, BX // over a century
	CMPQ    R13, BX
	CMOVQHI BX, R13
	IMUL3Q  $1000000000, R13, R13
	ADDQ    R11, R13

enter:
	TESTQ R13, R13
	JLE   plain
	MOVL  AX, BX
	MOVQ  SP, R11
	SUBQ  $waitFrame__size, SP
	MOVQ  R11, FinishFrame_SP(SP)
	MOVQ  CX, FinishFrame_IP(SP)
	MOVQ  DI, FinishFrame_DI(SP)
	MOVQ  SI, FinishFrame_SI(SP)
	MOVQ  DX, FinishFrame_DX(SP)
	MOVQ  R13, waitFrame_Left(SP)

try:
	MOVQ $0, waitFrame_Cut(SP)
	MOVQ waitFrame_Left(SP), AX
	XORL DX, DX
	CMPL BX, $SYS_epoll_pwait
	JNE  split
	ADDQ $999999, AX
	MOVL $1000000, CX
	DIVQ CX
	MOVQ AX, R10
	MOVQ FinishFrame_DX(SP), DX
	JMP  begin

split:
	MOVL    $1000000000, CX
	DIVQ    CX
	LEAQ    waitFrame_Timeout(SP), CX
	MOVQ    AX, (CX)
	MOVQ    DX, 8(CX)
	MOVQ    FinishFrame_DX(SP), DX
	CMPL    BX, $SYS_rt_sigtimedwait
	CMOVQEQ CX, DX
	JEQ     begin
	CMPL    BX, $SYS_io_getevents
	CMOVQEQ CX, R8
	JEQ     begin
	CMPL    BX, $SYS_io_pgetevents
	CMOVQEQ CX, R8
	CMOVQNE CX, R10

begin:
	MOVL $CLOCK_MONOTONIC, DI
	LEAQ waitFrame_Began(SP), SI
	MOVL $SYS_clock_gettime, AX
	SYSCALL
	MOVQ FinishFrame_DI(SP), DI
	MOVQ FinishFrame_SI(SP), SI
	MOVL BX, AX
	SYSCALL
	QUAD $const_waitMark
	CMPQ waitFrame_Cut(SP), $0
	JEQ  done
	CMPQ AX, $-EAGAIN
	JEQ  try
	CMPL BX, $SYS_semtimedop // whose 0 is success
	JEQ  done
	TESTQ AX, AX
	JEQ  try

done:
	MOVQ FinishFrame_IP(SP), CX
	MOVQ FinishFrame_SP(SP), SP
	JMP  CX

plain:
	SUBQ $2, CX
	JMP  CX

// finishLong is LongFinisher.
TEXT finishLong<>(SB), BARE, $0
call:
	SYSCALL
	TESTQ AX, AX
	JLE   done
	CMPQ  AX, RestFrame_Whole(SP)
	JNE   done
	ADDQ  AX, FinishFrame_Done(SP)
	MOVQ  $0, RestFrame_Whole(SP)
	MOVQ  RestFrame_NextAX(SP), AX
	MOVQ  RestFrame_NextSI(SP), SI
	MOVQ  RestFrame_NextDX(SP), DX
	JMP   call

done:
	MOVQ RestFrame_R8(SP), R8
	MOVQ RestFrame_R9(SP), R9
	LEAQ finish<>+2(SB), CX // past its SYSCALL; the assembler would drop a jump's offset
	JMP  CX

// closing comes before a close or an exit_group. The kernel goes on sending a closed socket's data, and gives up after
// its TCP_USER_TIMEOUT in real time. No agent can reach that socket in a pause, so this clears the timeout of each
// socket that is about to be closed with data unsent. It leaves one that the parent has under the same number, as a
// fork's parent does, since that stays open. It destroys RCX, R11 and the flags.
//	DI  the descriptor    BX  the call's number    R9  how many more free descriptors may come in a row
//	0(SP) an option    4(SP) its length
TEXT closing<>(SB), BARE, $0
	PUSHQ AX; PUSHQ BX; PUSHQ DX; PUSHQ SI; PUSHQ DI
	PUSHQ R8; PUSHQ R9; PUSHQ R10; PUSHQ $0
	IF_FORBIDDEN(SYS_getsockopt, done)
	IF_FORBIDDEN(SYS_setsockopt, done)
	IF_FORBIDDEN(SYS_ioctl, done)
	MOVL  AX, BX
	MOVL  $const_longestGap, R9
	CMPL  BX, $SYS_close
	JEQ   look
	XORL  DI, DI

look:
	MOVL  $IPPROTO_TCP, SI
	MOVL  $TCP_USER_TIMEOUT, DX
	MOVQ  SP, R10
	LEAQ  4(SP), R8
	MOVL  $4, (R8)
	MOVL  $SYS_getsockopt, AX
	SYSCALL
	CMPQ  AX, $-EBADF
	JEQ   next
	MOVL  $const_longestGap, R9
	TESTQ AX, AX
	JNE   next
	CMPL  (SP), $0
	JEQ   next
	MOVL  $SIOCOUTQNSD, SI
	MOVQ  SP, DX
	MOVL  $SYS_ioctl, AX
	SYSCALL
	TESTQ AX, AX
	JNE   next
	CMPL  (SP), $0
	JEQ   next
	IF_FORBIDDEN(SYS_getpid, clear)
	IF_FORBIDDEN(SYS_getppid, clear)
	IF_FORBIDDEN(SYS_kcmp, clear)
	MOVL  DI, R10
	MOVL  DI, R8
	MOVL  $SYS_getpid, AX
	SYSCALL
	MOVL  AX, DI
	MOVL  $SYS_getppid, AX
	SYSCALL
	MOVL  AX, SI
	MOVL  $KCMP_FILE, DX
	MOVL  $SYS_kcmp, AX
	SYSCALL
	MOVL  R8, DI
	TESTQ AX, AX
	JEQ   next

clear:
	MOVQ  SP, R10
	MOVL  $0, (SP)
	MOVL  $IPPROTO_TCP, SI
	MOVL  $TCP_USER_TIMEOUT, DX
	MOVL  $4, R8
	MOVL  $SYS_setsockopt, AX
	SYSCALL

next:
	CMPL BX, $SYS_close
	JEQ  done
	DECL R9
	JNE  more

	// Select refuses a free number that is within the table, and ignores one that is past its end.
	// Its timeout and then its set are in a mapping of zeros.
	IF_FORBIDDEN(SYS_mmap, done)
	IF_FORBIDDEN(SYS_munmap, done)
	IF_FORBIDDEN(SYS_select, done)
	CMPL  DI, $const_probedDescriptors
	JCC   done
	MOVQ  DI, (SP)
	XORL  DI, DI
	MOVL  $(16+const_probedDescriptors/8), SI
	MOVL  $3, DX     // PROT_READ|PROT_WRITE
	MOVL  $0x22, R10 // MAP_PRIVATE|MAP_ANONYMOUS
	MOVQ  $-1, R8
	MOVL  $SYS_mmap, AX
	SYSCALL
	TESTQ AX, AX
	JMI   done
	MOVQ  AX, R8
	LEAQ  16(R8), SI
	MOVQ  (SP), DI
	BTSL  DI, (SI)
	INCL  DI
	XORL  DX, DX
	XORL  R10, R10
	MOVL  $SYS_select, AX
	SYSCALL
	MOVQ  AX, DX
	MOVQ  R8, DI
	MOVL  $(16+const_probedDescriptors/8), SI
	MOVL  $SYS_munmap, AX
	SYSCALL
	CMPQ  DX, $-EBADF
	JNE   done
	MOVQ  (SP), DI
	MOVL  $const_longestGap, R9

more:
	INCL DI
	JMP  look

done:
	POPQ AX; POPQ R10; POPQ R9; POPQ R8
	POPQ DI; POPQ SI; POPQ DX; POPQ BX; POPQ AX
	RET

#define RUSAGE_MAXRSS 32
#define RUSAGE_MINFLT 64

// guard is the life of the thread that collects the fork in DX. It kills the fork once the process's Usage passes the forkGuard's limit.
// It has no stack.
//	BX  the fork    R12 the forkGuard
TEXT guard<>(SB), BARE, $0
	MOVQ DX, BX
	MOVL $const_guardAddress, R12

look:
	CMPQ  forkGuard_Limit(R12), $0
	JEQ   collect
	MOVQ  BX, DI
	XORL  SI, SI
	MOVL  $(WALL|WNOHANG), DX
	XORL  R10, R10
	MOVL  $SYS_wait4, AX
	SYSCALL
	TESTQ AX, AX
	JNE   exit
	XORL  DI, DI // RUSAGE_SELF
	LEAQ  forkGuard__size(R12), SI
	MOVL  $SYS_getrusage, AX
	SYSCALL
	MOVQ  RUSAGE_MINFLT(SI), AX
	SHLQ  $2, AX
	ADDQ  RUSAGE_MAXRSS(SI), AX
	CMPQ  AX, forkGuard_Limit(R12)
	JHI   kill
	XORL  SI, SI
	MOVQ  forkGuard_Period(R12), DX
	MOVL  $SYS_poll, AX
	SYSCALL
	JMP   look

kill:
	MOVQ BX, DI
	MOVL $SIGKILL, SI
	MOVL $SYS_kill, AX
	SYSCALL

collect:
	MOVQ BX, DX
	COLLECT

exit:
	XORL DI, DI
	MOVL $SYS_exit, AX
	SYSCALL

TEXT end<>(SB), BARE, $0
	INT $3

GLOBL ·linked(SB), RODATA, $routines__size
DATA ·linked+routines_knock(SB)/8, $knock<>(SB)
DATA ·linked+routines_consent(SB)/8, $consent<>(SB)
DATA ·linked+routines_installs(SB)/8, $installs<>(SB)
DATA ·linked+routines_vet(SB)/8, $vet<>(SB)
DATA ·linked+routines_fork(SB)/8, $fork<>(SB)
DATA ·linked+routines_finish(SB)/8, $finish<>(SB)
DATA ·linked+routines_execute(SB)/8, $execute<>(SB)
DATA ·linked+routines_forking(SB)/8, $forking<>(SB)
DATA ·linked+routines_vfork(SB)/8, $vfork<>(SB)
DATA ·linked+routines_epollWait(SB)/8, $epollWait<>(SB)
DATA ·linked+routines_timedWait(SB)/8, $timedWait<>(SB)
DATA ·linked+routines_finishLong(SB)/8, $finishLong<>(SB)
DATA ·linked+routines_guard(SB)/8, $guard<>(SB)
DATA ·linked+routines_end(SB)/8, $end<>(SB)
