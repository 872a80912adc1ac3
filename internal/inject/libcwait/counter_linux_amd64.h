// Go assembly, included by hook_linux_amd64.s: a thread that turns off its time-stamp counter.
// The vDSO would then fault, so from then on the process's clock stub asks the kernel.

#define SYS_mprotect      10
#define SYS_clock_gettime 228

#define EPERM          1
#define PR_GET_TSC     25
#define PR_TSC_SIGSEGV 2

#define PROT_READ_EXEC       5
#define PROT_READ_WRITE_EXEC 7

#define PROTECT_SOURCE(prot) \
	MOVQ data<>+hookData_Source(SB), DI; \
	ANDQ $-const_pageSize, DI;           \
	MOVL $const_pageSize, SI;            \
	MOVL $prot, DX;                      \
	SYS(SYS_mprotect)

// setCounter is prctl(PR_SET_TSC). It refuses what the next read of the clock would die of.
TEXT setCounter<>(SB), BARE, $0
	CMPL GIVEN(1), $PR_TSC_SIGSEGV
	JNE  pass
	CALL avoidCounter<>(SB)
	JEQ  pass
	MOVQ $-EPERM, AX
	HANDLED

pass:
	PASS

// inheritCounter notices a counter that was turned off before the exec.
TEXT inheritCounter<>(SB), BARE, $0
	MOVL $PR_GET_TSC, DI
	LEAQ frame_value(BP), SI
	MOVQ $0, (SI)
	SYS(SYS_prctl)
	CMPL frame_value(BP), $PR_TSC_SIGSEGV
	JNE  done
	CALL avoidCounter<>(SB)

done:
	RET

// avoidCounter changes the stub's source of time, and sets ZF if it has. The
// word is in code, where it costs a read of the clock nothing more.
TEXT avoidCounter<>(SB), BARE, $0
	CALL  enter<>(SB) // so that no other thread protects the page meanwhile
	FORBIDDEN(SYS_clock_gettime)
	JCS   leave
	PROTECT_SOURCE(PROT_READ_WRITE_EXEC)
	TESTQ AX, AX
	JNE   leave
	MOVQ  data<>+hookData_Source(SB), DI
	MOVQ  data<>+hookData_AskKernel(SB), AX
	MOVQ  AX, (DI)
	PROTECT_SOURCE(PROT_READ_EXEC)

leave:
	CALL leave<>(SB)
	MOVQ data<>+hookData_Source(SB), DI
	MOVQ data<>+hookData_AskKernel(SB), AX
	CMPQ AX, (DI)
	RET
