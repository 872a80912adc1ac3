#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "_cgo_export.h"

// mov $14,%eax; mov $8,%r10d; syscall; ret
unsigned char code[] = {0xb8, 14, 0, 0, 0, 0x41, 0xba, 8, 0, 0, 0, 0x0f, 0x05, 0xc3};

// quietly adds Go's answer to a sum, and 100 for each signal that the call has unblocked.
static void *quietly(void *sum) {
	void *page = mmap(0, sizeof code, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	void (*mask)(long how, unsigned long *set, unsigned long *old) = memcpy(page, code, sizeof code);
	unsigned long all = -1, old, before, after;
	mask(SIG_SETMASK, &all, &old);
	mask(SIG_SETMASK, 0, &before);
	*(int *)sum += work(4, 2);
	mask(SIG_SETMASK, &old, &after);
	*(int *)sum += 100 * __builtin_popcountl(before ^ after);
	return 0;
}

// Go unblocks some signals itself at a C thread's first call.
static void *onOwnThread(void *sum) {
	work(0, 0);
	return quietly(sum);
}

int scenario(const char *name) {
	int sum = 0;
	if (!strcmp(name, "quietly")) quietly(&sum);
	if (!strcmp(name, "thread")) {
		pthread_t t;
		pthread_create(&t, 0, onOwnThread, &sum);
		pthread_join(t, 0);
	}
	if (!strcmp(name, "sandbox")) { // the filter kills for an unblocking, and spares the masks that Go sets for a new thread
		struct sock_filter filter[] = {
			BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
			BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_rt_sigprocmask, 0, 3),
			BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args)),
			BPF_JUMP(BPF_JMP | BPF_JEQ, SIG_UNBLOCK, 0, 1),
			BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS),
			BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
		};
		struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
		sum = prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
		sum += prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
		sum += work(4, 2);
	}
	if (!strcmp(name, "many")) for (int i = 0; i < 1000; i++) sum += work(0, 1);
	return sum;
}
