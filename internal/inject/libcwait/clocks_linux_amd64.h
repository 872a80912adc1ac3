// Go assembly, included by hook_linux_amd64.s: calls that tell the time with no vDSO.
// Each is made first, so that the kernel checks its arguments, and then corrected.

#define TIMEX_STATUS 40
#define TIMEX_TIME   72
#define STA_NANO     0x2000

// ASK makes the call and reads a clock into AX. It leaves if either fails.
#define ASK(clock) \
	CALL_KERNEL(frame_given);   \
	MOVQ  AX, frame_result(BP); \
	CMPQ  AX, $-4096;           \
	JHI   done;                 \
	PEEK(clock);                \
	TESTQ AX, AX;               \
	JMI   done

#define ANSWER MOVQ frame_result(BP), AX; HANDLED

// DIVIDE leaves the quotient of AX in AX, and the remainder in DX.
#define DIVIDE(by) XORL DX, DX; MOVL by, CX; DIVQ CX

// clockTime is clock_gettime.
TEXT clockTime<>(SB), BARE, $0
	ASK(GIVEN(0))
	MOVQ GIVEN(1), SI
	MOVL $1, R8
	CALL stamp<>(SB)

done:
	ANSWER

// dayTime is gettimeofday.
TEXT dayTime<>(SB), BARE, $0
	ASK($CLOCK_REALTIME)
	MOVQ  GIVEN(0), SI
	TESTQ SI, SI
	JEQ   done
	MOVL  $const_timevalUnit, R8
	CALL  stamp<>(SB)

done:
	ANSWER

// seconds is time.
TEXT seconds<>(SB), BARE, $0
	ASK($CLOCK_REALTIME)
	DIVIDE($const_second)
	MOVQ  AX, frame_result(BP)
	MOVQ  GIVEN(0), SI
	TESTQ SI, SI
	JEQ   done
	MOVQ  AX, (SI)

done:
	ANSWER

// adjust is adjtimex and clock_adjtime, and so ntp_gettime. Only the wall clock's gives a time.
TEXT adjust<>(SB), BARE, $0
	MOVBLZX rule_arg(BX), R12
	TESTL   R12, R12
	JEQ     wall
	CMPL    GIVEN(0), $CLOCK_REALTIME
	JEQ     wall
	PASS

wall:
	ASK($CLOCK_REALTIME)
	MOVQ    frame_given(BP)(R12*8), SI
	MOVL    $const_timevalUnit, R8
	MOVL    $const_timespecUnit, CX
	TESTL   $STA_NANO, TIMEX_STATUS(SI)
	CMOVLNE CX, R8
	ADDQ    $TIMEX_TIME, SI
	CALL    stamp<>(SB)

done:
	ANSWER

// ticks is times, whose result counts from any point in the past.
TEXT ticks<>(SB), BARE, $0
	ASK($CLOCK_MONOTONIC)
	DIVIDE($const_clockTick)
	MOVQ AX, frame_result(BP)

done:
	ANSWER

// uptime is sysinfo. The kernel rounds up.
TEXT uptime<>(SB), BARE, $0
	ASK($CLOCK_BOOTTIME)
	ADDQ $(const_second-1), AX
	DIVIDE($const_second)
	MOVQ GIVEN(0), SI
	MOVQ AX, (SI)

done:
	ANSWER

// stamp stores the nanoseconds in AX at SI, as seconds and units of R8 nanoseconds.
TEXT stamp<>(SB), BARE, $0
	DIVIDE($const_second)
	MOVQ AX, 0(SI)
	MOVL DX, AX
	DIVIDE(R8)
	MOVQ AX, 8(SI)
	RET
