// Go assembly, included by hook_linux_amd64.s: a thread that is cancelled in a wait.
//
// Before 2.41, glibc unwinds such a thread from a signal's handler. No unwinder can pass
// the hook, so destructors would not run. A wrapper first moves the thread back to the library's own SYSCALL.

#define SIGCANCEL  32
#define SIG_IGN    1
#define SA_SIGINFO 4

#define INHERITED(field) (field-const_pageSize)

// Registers in the ucontext at DX.
#define CONTEXT(i)  (40+8*i)(DX)
#define CONTEXT_R8  CONTEXT(0)
#define CONTEXT_R9  CONTEXT(1)
#define CONTEXT_R10 CONTEXT(2)
#define CONTEXT_R12 CONTEXT(4)
#define CONTEXT_R13 CONTEXT(5)
#define CONTEXT_R14 CONTEXT(6)
#define CONTEXT_R15 CONTEXT(7)
#define CONTEXT_DI  CONTEXT(8)
#define CONTEXT_SI  CONTEXT(9)
#define CONTEXT_BP  CONTEXT(10)
#define CONTEXT_BX  CONTEXT(11)
#define CONTEXT_DX  CONTEXT(12)
#define CONTEXT_SP  CONTEXT(15)
#define CONTEXT_PC  CONTEXT(16)

#define PUT_BACK(at, register) MOVQ (at)(R8), AX; MOVQ AX, register

#define SYSCALL_CODE 0x050f
#define LONG_JEQ     0x840f
#define RED_ZONE     128

// setAction is rt_sigaction. It puts the wrapper in front of a handler of SIGCANCEL.
TEXT setAction<>(SB), BARE, $0
	CMPL  GIVEN(0), $SIGCANCEL
	JNE   pass
	MOVQ  GIVEN(1), SI
	TESTQ SI, SI
	JEQ   pass
	MOVQ  data<>+hookData_Timers(SB), R14
	MOVQ  (SI), AX
	CMPQ  AX, $SIG_IGN
	JLS   pass
	CMPQ  AX, INHERITED(inherited_cancelWrapper)(R14) // the program has read it, and sets it again
	JEQ   pass
	TESTL $SA_SIGINFO, 8(SI)
	JEQ   pass
	MOVQ  AX, INHERITED(inherited_cancelHandler)(R14)
	LEAQ  frame_setting(BP), DI
	MOVL  $4, CX
	REP
	MOVSQ
	LEAQ  cancelled<>(SB), AX
	MOVQ  AX, INHERITED(inherited_cancelWrapper)(R14)
	MOVQ  AX, frame_setting(BP)
	LOAD_ARGS(frame_given)
	LEAQ  frame_setting(BP), SI
	MOVQ  frame_number(BP), AX
	SYSCALL
	HANDLED

pass:
	PASS

// cancelled is the wrapper. Each library has a copy of the hook, so it knows a wait by its mark.
TEXT cancelled<>(SB), BARE, $0
	// R9 is how far back the kernel has set the thread, to make the call again.
	MOVQ CONTEXT_PC, CX
	XORL R9, R9
	CMPB (CX), $0x0f // only then is there surely a second byte
	JNE  handler
	CMPW (CX), $SYSCALL_CODE
	JNE  mark
	MOVL $2, R9
	ADDQ R9, CX

mark:
	MOVQ $const_sliceMark, AX

nextByte: // one at a time, since other code may end at a page's end
	CMPB AX, (CX)
	JNE  handler
	INCQ CX
	SHRQ $8, AX
	JNE  nextByte

	// The detour that called the hook goes on with a jump past the library's SYSCALL, unless it has displaced that.
	MOVQ    CONTEXT_BP, R8
	MOVQ    (frame__size+6*8)(R8), CX
	ADDQ    $const_unskipBytes, CX
	CMPW    (CX), $LONG_JEQ
	JNE     handler
	MOVLQSX 2(CX), AX
	LEAQ    6(CX)(AX*1), CX
	SUBQ    R9, CX
	MOVQ    CX, CONTEXT_PC
	LEAQ    (frame__size+7*8+RED_ZONE)(R8), AX
	MOVQ    AX, CONTEXT_SP
	PUT_BACK(frame_given+0, CONTEXT_DI)
	PUT_BACK(frame_given+8, CONTEXT_SI)
	PUT_BACK(frame_given+16, CONTEXT_DX)
	PUT_BACK(frame_given+24, CONTEXT_R10)
	PUT_BACK(frame_given+32, CONTEXT_R8)
	PUT_BACK(frame_given+40, CONTEXT_R9)
	PUT_BACK(frame__size+0, CONTEXT_R15)
	PUT_BACK(frame__size+8, CONTEXT_R14)
	PUT_BACK(frame__size+16, CONTEXT_R13)
	PUT_BACK(frame__size+24, CONTEXT_R12)
	PUT_BACK(frame__size+32, CONTEXT_BX)
	PUT_BACK(frame__size+40, CONTEXT_BP)

handler:
	MOVQ data<>+hookData_Timers(SB), AX
	MOVQ INHERITED(inherited_cancelHandler)(AX), AX
	JMP  AX
