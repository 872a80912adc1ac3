#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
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
	if (!strcmp(name, "default")) {
		signal(SIGTRAP, SIG_DFL);
		work(0);
		raise(SIGTRAP);
	}
	return sum;
}
