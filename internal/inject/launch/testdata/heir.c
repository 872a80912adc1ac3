// Sets up what its argument names, execs itself, and prints what has become of that.
#define _GNU_SOURCE
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

enum { once = 20, unread = 21 };

static void arm(int number, long nanoseconds, long seconds) {
	struct itimerspec setting = {{seconds}, {0, nanoseconds}};
	dup2(timerfd_create(CLOCK_MONOTONIC, 0), number);
	timerfd_settime(number, 0, &setting, 0);
}

static int isReady(int timer) { return poll(&(struct pollfd){timer, POLLIN}, 1, 20000); }

static long ticks(int timer) {
	long count;
	return isReady(timer) && read(timer, &count, sizeof count) > 0 ? count : 0;
}

// kernelCounts reports whether the kernel's own timer runs, which is on real time.
static int kernelCounts(int timer) {
	char text[512] = "";
	snprintf(text, sizeof text, "/proc/self/fdinfo/%d", timer);
	return fread(text, 1, sizeof text - 1, fopen(text, "r")) && !strstr(text, "it_value: (0, 0)");
}

int main(int argc, char **argv) {
	char *again[] = {argv[0], argv[1], "after", 0};
	if (!strcmp(argv[1], "no-counter")) {
		if (argc == 2 && !prctl(PR_SET_TSC, PR_TSC_SIGSEGV)) execv(argv[0], again);
		usleep(1000);
		return printf("%d\n", argc) < 0;
	}
	if (argc == 2) {
		arm(unread, 1, 1000);
		isReady(unread);
		arm(once, 500000000, 0);
		execv("/no/such/file", again);
		if (!strcmp(argv[1], "exec")) execv(argv[0], again);
		if (!strcmp(argv[1], "by-number")) syscall(SYS_execve, argv[0], again, environ);
	}
	printf("%d %d", argc, kernelCounts(unread));
	printf(" %ld %ld\n", ticks(once), ticks(unread));
}
