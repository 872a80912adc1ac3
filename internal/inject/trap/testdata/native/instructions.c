// ownCall's instruction can make any call.
__attribute__((noinline, noclone)) long ownCall(long number, long a, long b, long c, long d) {
	register long fourth __asm__("r10") = d;
	__asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(fourth) : "rcx", "r11", "memory");
	return number;
}
