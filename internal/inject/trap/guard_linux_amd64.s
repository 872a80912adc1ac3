#include "go_asm.h"
#include "textflag.h"

#define SIGTRAP      5
#define SIG_UNBLOCK  1
#define SIG_SETMASK  2
#define SIG_IGN      1
#define SS_DISABLE   2
#define SYS_getpid   39
#define SA_SIGINFO   4
#define SA_RESTORER  0x04000000
#define SA_ONSTACK   0x08000000
#define SA_RESETHAND 31 // a bit's number

#define MADV_NORMAL          0
#define MADV_DONTNEED        4
#define MADV_DONTNEED_LOCKED 24

// func guardStart() *byte
TEXT ·guardStart(SB), NOSPLIT, $0-8
	LEAQ guard<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET

// guard is copied into each process, so it may refer to no symbol. It stands in
// front of the calls that set a signal mask, handler or stack, and of madvise. AX is the
// number of the system call, and R8 the shared file. If R9 is zero, this is Go's Syscall6.
// Otherwise R9 is the C function that was called, and DI, SI and DX are its arguments.
// If that is syscall(), AX has anyFromC too, and R10 the argument that was in R8.
// It also stands in front of C's calls of Go, for which AX is enterGo.
TEXT guard<>(SB), NOSPLIT|NOFRAME, $0-0
	CMPL  AX, $const_enterGo
	JEQ   callback
	SUBQ  $(guardFrame__size|8), SP
	MOVQ  SP, R11
	MOVQ  $1, guardFrame_byNumber(R11)
	TESTQ R9, R9
	JZ    fromGo
	TESTL $const_anyFromC, AX
	JNZ   fromC
	MOVQ  $0, guardFrame_byNumber(R11)
	JMP   enter

fromC:
	MOVL DI, AX
	MOVQ SI, DI
	MOVQ DX, SI
	MOVQ CX, DX
	JMP  enter

fromGo:
	MOVQ SI, R10
	MOVQ DI, DX
	MOVQ CX, SI
	MOVQ BX, DI

enter:
	MOVQ AX, guardFrame_number(R11)
	MOVQ $0, guardFrame_old(R11)
	CMPL AX, $const_setAction
	JEQ  action
	CMPL AX, $const_setStack
	JEQ  stack
	CMPL AX, $const_advise
	JEQ  advice

	// Never block SIGTRAP. The kernel reads only a set's first word.
	TESTQ SI, SI
	JZ    call
	TESTL $~SIG_SETMASK, DI // SIG_BLOCK is 0. Unwinders test an address with a value that is not valid.
	JNE   call
	MOVQ  (SI), AX
	BTRQ  $(SIGTRAP-1), AX
	MOVQ  AX, guardFrame_words(R11)
	MOVQ  R11, SI
	JMP   call

stack:
	// A thread that Go knows gets Go's own signal stack in place of none. Go has
	// put that aside if the thread came with another, which may be about to be freed.
	TESTQ DI, DI
	JZ    call
	TESTL $SS_DISABLE, 8(DI)
	JZ    call
	MOVQ  header_gAt(R8), AX
	MOVQ  (AX)(FS), AX
	TESTQ AX, AX
	JZ    call
	MOVQ  const_gThread(AX), AX
	LEAQ  const_threadOwnSignalStack(AX), CX
	CMPQ  (CX), $0
	JNE   2(PC)
	MOVQ  const_threadSignalG(AX), CX
	MOVQ  (CX), AX // both begin with a stack's bounds
	MOVQ  8(CX), CX
	SUBQ  AX, CX
	MOVQ  AX, 0(R11)
	MOVQ  $0, 8(R11)
	MOVQ  CX, 16(R11)
	MOVQ  R11, DI
	JMP   call

advice:
	// Dropping code would drop its patches. To the program it reads the same if it stays.
	CMPL DX, $MADV_DONTNEED
	JEQ  3(PC)
	CMPL DX, $MADV_DONTNEED_LOCKED
	JNE  call
	MOVQ header_guard(R8), AX
	ADDQ $(const_keptAt-const_guardAt-span__size), AX
	LEAQ (DI)(SI*1), CX

nextKept:
	ADDQ $span__size, AX
	CMPQ span_End(AX), $0
	JEQ  call
	CMPQ DI, span_End(AX)
	JCC  nextKept
	CMPQ CX, span_Start(AX)
	JLS  nextKept
	MOVL $MADV_NORMAL, DX
	JMP  call

action:
	// Put the stub in front of a handler of the signals that it needs. A child of
	// a fork has its own handlers, and must not change its parent's.
	MOVL  DI, DI
	CMPL  DI, $const_guardedLimit
	JCC   call
	MOVL  $const_guardedSignals, AX
	BTL   DI, AX
	JCC   call
	MOVQ  header_forbidden(R8), AX
	TESTB $(1<<(SYS_getpid&7)), (SYS_getpid>>3)(AX)
	JNZ   call
	MOVL  $SYS_getpid, AX
	SYSCALL
	MOVQ  SP, R11
	CMPQ  AX, header_pid(R8)
	JNE   call
	MOVQ  DX, guardFrame_old(R11)
	MOVQ  header_front(R8), AX
	MOVQ  AX, guardFrame_front(R11)
	MOVQ  header_handlers(R8)(DI*8), AX
	BTRQ  $const_resetsBit, AX
	MOVQ  AX, guardFrame_previous(R11)
	TESTQ SI, SI
	JZ    call
	MOVQ  (SI), AX
	CMPQ  AX, header_front(R8)
	JEQ   call
	CMPL  DI, $SIGTRAP
	JEQ   3(PC)
	CMPQ  AX, $SIG_IGN
	JLS   call          // the program is about to die of a fault

	// Copy the action. C's is handler, mask and flags; the kernel's is handler, flags, restorer and mask.
	MOVL  $const_cActionWords, CX
	CMPQ  guardFrame_byNumber(R11), $0
	JEQ   copyWord
	MOVL  $4, CX

copyWord:
	MOVQ -8(SI)(CX*8), AX
	MOVQ AX, (guardFrame_words-8)(R11)(CX*8)
	DECL CX
	JNZ  copyWord
	LEAQ 8(R11), SI
	LEAQ 136(R11), CX
	CMPQ guardFrame_byNumber(R11), $0
	JEQ  change
	LEAQ 24(R11), SI
	LEAQ 8(R11), CX
	TESTL $SA_RESTORER, (CX)
	JNZ  change
	ORL  $SA_RESTORER, (CX)
	MOVQ header_restorer(R8), AX
	MOVQ AX, 16(R11)

change:
	// SI is the mask and CX the flags.
	MOVQ (R11), AX
	BTRL $SA_RESETHAND, (CX)
	JCC  2(PC)
	BTSQ $const_resetsBit, AX
	MOVQ AX, header_handlers(R8)(DI*8)
	MOVQ header_front(R8), AX
	MOVQ AX, (R11)
	ORL  $(SA_SIGINFO|SA_ONSTACK), (CX)
	CMPL DI, $SIGTRAP
	JNE  2(PC)
	MOVQ $-1, (SI)
	MOVQ R11, SI

call:
	TESTQ R9, R9
	JZ    callKernel
	CMPQ  guardFrame_byNumber(R11), $0
	JEQ   callC
	MOVQ  R10, R8
	MOVQ  DX, CX
	MOVQ  SI, DX
	MOVQ  DI, SI
	MOVQ  guardFrame_number(R11), DI

callC:
	CALL R9
	MOVL AX, CX
	JMP  called

callKernel:
	// Go returns the result in AX, and the error's number in CX.
	MOVQ guardFrame_number(R11), AX
	SYSCALL
	XORL BX, BX
	MOVQ AX, CX
	NEGQ CX
	JZ   called
	MOVQ $-1, AX

called:
	// The program sees its own handler as the old one.
	MOVQ  SP, R11
	MOVQ  guardFrame_old(R11), DX
	TESTL CX, CX
	JNZ   done
	TESTQ DX, DX
	JZ    done
	MOVQ  guardFrame_front(R11), SI
	CMPQ  SI, (DX)
	JNE   done
	MOVQ  guardFrame_previous(R11), SI
	MOVQ  SI, (DX)

done:
	ADDQ $(guardFrame__size|8), SP
	RET

callback:
	// C that was loaded or made after the start may have blocked SIGTRAP unseen. R9 is crosscall2, which has four arguments.
	CMPQ  const_callbackSignalsAt(R8), $0
	JEQ   intoGo
	MOVQ  header_forbidden(R8), AX
	TESTB $(1<<(const_setMask&7)), (const_setMask>>3)(AX)
	JNZ   intoGo
	PUSHQ DI
	PUSHQ SI
	PUSHQ DX
	PUSHQ CX
	MOVL  $SIG_UNBLOCK, DI
	LEAQ  const_callbackSignalsAt(R8), SI
	XORL  DX, DX
	MOVL  $8, R10
	MOVL  $const_setMask, AX
	SYSCALL
	POPQ  CX
	POPQ  DX
	POPQ  SI
	POPQ  DI

intoGo:
	JMP R9

	QUAD $const_fileMagic // marks the end
