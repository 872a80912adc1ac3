// It sleeps in a switch whose second case begins just before the SYSCALL, and prints what each case returns.
#include <stdio.h>
#include <time.h>

#ifdef __PIE__
#define DISPATCH "lea 0f(%rip), %rcx; movslq (%rcx,%rdx,4), %rdx; add %rcx, %rdx; jmp *%rdx\n"
#define TABLE ".long 1b - 0b, 2b - 0b\n"
#else
#define DISPATCH "jmp *0f(,%rdx,8)\n"
#define TABLE ".quad 1b, 2b\n"
#endif

long sleepByCase(struct timespec *first, struct timespec *second, long which);

__asm__(".text\n"
	"sleepByCase: .cfi_startproc\n"
	"mov $35, %eax\n" // nanosleep
	DISPATCH
	"1: mov %rsi, %rdi\n"
	"2: xor %esi, %esi\n"
	"syscall\n"
	"add $1, %rax\n"
	"ret\n"
	".cfi_endproc\n"
	".section .rodata\n"
	".balign 8\n"
	"0:" TABLE
	".text\n");

int main(void) {
	struct timespec brief = {0, 1000};
	long first = sleepByCase(&brief, &brief, 0);
	printf("%ld %ld\n", first, sleepByCase(&brief, &brief, 1));
}
