#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include "_cgo_export.h"

enum { threads = 40, calls = 50, guard = 1 << 16, small = 8192 };

// onSmallStack calls Go from a thread whose signal stack is small, with a guard below.
static void *onSmallStack(void *sum) {
	char *at = mmap(0, guard + small, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	mprotect(at + guard, small, PROT_READ | PROT_WRITE);
	stack_t stack = {.ss_sp = at + guard, .ss_size = small}, after;
	sigaltstack(&stack, 0);
	for (int i = 0; i < calls; i++) __sync_fetch_and_add((int *)sum, work(0));
	sigaltstack(0, &after);
	if (after.ss_sp != stack.ss_sp || after.ss_flags) *(int *)sum = -1000000;
	return 0;
}

static volatile int caught;
static void count(int signal) { caught++; }
static void crash(int signal) { _exit(100 + signal); }

// workUnlessBare does not let a trap overwrite a goroutine's stack, which kills only now and then.
static int workUnlessBare(void) {
	stack_t now;
	sigaltstack(0, &now);
	return now.ss_flags & SS_DISABLE ? -100 : work(0);
}

// withNoSignalStack gives its thread a signal stack, calls Go, frees that stack and calls Go again.
static void *withNoSignalStack(void *sum) {
	stack_t stack = {.ss_sp = mmap(0, guard, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), .ss_size = guard};
	stack_t none = {.ss_flags = SS_DISABLE};
	sigaltstack(&stack, 0);
	*(int *)sum += work(0);
	*(int *)sum += sigaltstack(&none, 0) + mprotect(stack.ss_sp, guard, PROT_NONE);
	*(int *)sum += workUnlessBare();
	return 0;
}

// dropCode gives back the pages of every executable mapping, and returns how many calls failed.
static int dropCode(int byNumber) {
	char line[512], perms[5];
	unsigned long start, end;
	int failed = 0;
	FILE *maps = fopen("/proc/self/maps", "r");
	while (fgets(line, sizeof line, maps)) {
		if (sscanf(line, "%lx-%lx %4s", &start, &end, perms) == 3 && perms[2] == 'x' && !strstr(line, "[vsyscall]")) {
			failed += 0 != (byNumber ? syscall(SYS_madvise, start, end - start, MADV_DONTNEED) : madvise((void *)start, end - start, MADV_DONTNEED));
		}
	}
	fclose(maps);
	return failed;
}

typedef long anyCall(long number, long a, long b, long c, long d);
extern anyCall ownCall, libraryCall __attribute__((weak));

// undoWith blocks signals and resets SIGTRAP, and checks the results of other calls.
static int undoWith(anyCall *call) {
	unsigned long all = -1, mask, none[4] = {0}, action[4];
	int sum = call(SYS_rt_sigprocmask, SIG_BLOCK, (long)&all, (long)&mask, 8);
	sum += work(0);
	sum += call(SYS_rt_sigprocmask, SIG_SETMASK, (long)&mask, 0, 8);
	sum += call(SYS_rt_sigaction, SIGTRAP, (long)none, (long)action, 8);
	sum += work(0);
	sum += call(SYS_rt_sigaction, SIGTRAP, (long)action, 0, 8);
	sum += (call(SYS_rt_sigprocmask, SIG_BLOCK, (long)&all, 0, 7) == -EINVAL) + (call(SYS_getpid, 0, 0, 0, 0) == getpid());
	return sum + (call(SYS_close, -1, 0, 0, 0) == -EBADF) + work(0);
}

// switchedCall has a jump table, whose cases run into its instruction.
__attribute__((noinline, noclone)) long switchedCall(long number, int count, long *arguments) {
	register long fourth __asm__("r10") = 0, fifth __asm__("r8") = 0, sixth __asm__("r9") = 0;
	long first = 0, second = 0, third = 0;
	__asm__("" : "+D"(first), "+S"(second), "+d"(third), "+r"(fourth), "+r"(fifth), "+r"(sixth)); // so that only the table leads to the cases
	switch (count) {
	default: __builtin_unreachable();
	case 6: sixth = arguments[5];
	case 5: fifth = arguments[4];
	case 4: fourth = arguments[3];
	case 3: third = arguments[2];
	case 2: second = arguments[1];
	case 1: first = arguments[0];
	}
	__asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third), "r"(fourth), "r"(fifth), "r"(sixth) : "rcx", "r11", "memory");
	return number;
}

int scenario(const char *name) {
	int sum = 0;
	if (!strcmp(name, "small")) {
		pthread_t t[threads];
		for (int i = 0; i < threads; i++) pthread_create(&t[i], 0, onSmallStack, &sum);
		for (int i = 0; i < threads; i++) pthread_join(t[i], 0);
	}
	if (!strcmp(name, "block")) {
		sigset_t all, old;
		sigfillset(&all);
		sigprocmask(SIG_BLOCK, &all, &old);
		sum = work(0) + work(0);
		pthread_sigmask(SIG_SETMASK, &all, 0);
		sum += work(0);
		pthread_sigmask(SIG_SETMASK, &old, 0);
	}
	if (!strcmp(name, "handle")) { // the handler gets the program's own signals, and no others
		struct sigaction action = {.sa_handler = crash, .sa_flags = SA_ONSTACK | SA_RESETHAND}, segv, trap;
		sigaction(SIGSEGV, &action, &segv);
		sigaction(SIGTRAP, &action, &trap);
		sum = work(0) + (signal(SIGTRAP, count) == crash) + work(0);
		raise(SIGTRAP);
		sum += caught + (signal(SIGTRAP, SIG_IGN) == count);
		raise(SIGTRAP);
		sum += work(0);
		sigaction(SIGSEGV, &segv, 0);
		sigaction(SIGTRAP, &trap, 0);
	}
	if (!strcmp(name, "block-by-number")) {
		unsigned long all = -1, old;
		sum = work(0) + syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all, &old, 8) + work(0);
		sum += (syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all, 0, 7) == -1 && errno == EINVAL) + work(0);
		syscall(SYS_rt_sigprocmask, SIG_SETMASK, &old, 0, 8);
	}
	if (!strcmp(name, "block-by-instruction")) {
		unsigned long all = -1;
		register long size __asm__("r10") = 8;
		long result = SYS_rt_sigprocmask;
		__asm__ volatile("syscall" : "+a"(result) : "D"(SIG_BLOCK), "S"(&all), "d"(0), "r"(size) : "rcx", "r11", "memory");
		sum = work(0) + work(0) + work(0) + result;
	}
	if (!strcmp(name, "block-after-switch")) {
		unsigned long all = -1, old;
		sum = switchedCall(SYS_rt_sigprocmask, 4, (long[]){SIG_BLOCK, (long)&all, (long)&old, 8});
		sum += work(0);
		sum += switchedCall(SYS_rt_sigprocmask, 4, (long[]){SIG_SETMASK, (long)&old, 0, 8});
	}
	if (!strcmp(name, "any-by-instruction")) sum = undoWith(ownCall);
	if (!strcmp(name, "library")) sum = undoWith(libraryCall);
	if (!strcmp(name, "test-address")) {
		sum = work(0) + (syscall(SYS_rt_sigprocmask, -1, 8, 0, 8) == -1 && errno == EFAULT);
		sum += work(0) + (ownCall(SYS_rt_sigprocmask, -1, 8, 0, 8) == -EFAULT) + work(0);
	}
	if (!strcmp(name, "reset-by-number")) {
		unsigned long none[4] = {0}, old[4], seen[4] = {1};
		sum = work(0) + syscall(SYS_rt_sigaction, SIGTRAP, none, old, 8) + work(0);
		sum += work(0) + syscall(SYS_rt_sigaction, SIGTRAP, old, seen, 8) + seen[0];
	}
	if (!strcmp(name, "context")) {
		static ucontext_t here, left;
		static sigset_t old;
		static volatile int turn, calls;
		turn = calls = 0;
		pthread_sigmask(SIG_BLOCK, 0, &old);
		getcontext(&here);
		calls += work(0);
		sigfillset(&here.uc_sigmask);
		if (++turn == 1) setcontext(&here);
		if (turn == 2) swapcontext(&left, &here);
		pthread_sigmask(SIG_SETMASK, &old, 0);
		sum = calls;
	}
	if (!strcmp(name, "no-stack")) {
		stack_t none = {.ss_flags = SS_DISABLE};
		pthread_t t;
		pthread_create(&t, 0, withNoSignalStack, &sum);
		pthread_join(t, 0);
		sum += disableSignalStackInGo() + sigaltstack(&none, 0) + syscall(SYS_sigaltstack, &none, 0);
		sum += workUnlessBare();
	}
	if (!strcmp(name, "drop")) {
		char *data = mmap(0, small, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
		*data = 100;
		sum = dropCode(0) + work(0) + dropCode(1) + work(0) + dropCodeInGo() + work(0);
		sum += madvise(data, small, MADV_DONTNEED);
		sum += *data;
	}
	if (!strcmp(name, "default")) {
		signal(SIGTRAP, SIG_DFL);
		work(0);
		raise(SIGTRAP);
	}
	return sum;
}
