// The exec hook. It never runs where it is linked: it is copied into each member.
// The routines keep every register and the flags, and write only to the stack,
// so they are safe in a vfork child and in Go code that must not grow its stack.

#include "go_asm.h"
#include "textflag.h"

#define BARE NOSPLIT|NOFRAME

#define SYS_rt_sigprocmask 14
#define SYS_getpid         39
#define SYS_execve         59
#define SYS_prctl          157
#define SYS_gettid         186
#define SYS_futex          202
#define SYS_seccomp        317
#define SYS_execveat       322

#define SIG_SETMASK    2
#define FUTEX_WAIT     0
#define FUTEX_WAKE     1
#define PR_SET_PTRACER 0x59616d61
#define PR_SET_SECCOMP 22

#define SECCOMP_SET_MODE_FILTER 1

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
	CMPL  AX, $SYS_execve
	JEQ   exec
	CMPL  AX, $SYS_execveat
	JEQ   exec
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

TEXT end<>(SB), BARE, $0
	INT $3

GLOBL ·linked(SB), RODATA, $routines__size
DATA ·linked+routines_knock(SB)/8, $knock<>(SB)
DATA ·linked+routines_consent(SB)/8, $consent<>(SB)
DATA ·linked+routines_installs(SB)/8, $installs<>(SB)
DATA ·linked+routines_vet(SB)/8, $vet<>(SB)
DATA ·linked+routines_finish(SB)/8, $finish<>(SB)
DATA ·linked+routines_execute(SB)/8, $execute<>(SB)
DATA ·linked+routines_end(SB)/8, $end<>(SB)
