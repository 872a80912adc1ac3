// Runs the scenario that its argument names, and prints one line.
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/select.h>
#include <sys/sem.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#include <atomic>

static std::atomic<long> destroyed, waiter;

struct Counted {
	long worth;
	~Counted() { destroyed += worth; }
};

static const long waits = 6;

static void *waitForLong(void *which) {
	Counted counted{1L << (long)which};
	timespec length = {1000}, deadline = {time(0) + 1000};
	pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
	pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
	sem_t semaphore;
	fd_set none = {};
	epoll_event event;
	int poller = epoll_create1(0);
	sem_init(&semaphore, 0, 0);
	pthread_mutex_lock(&mutex);
	waiter = syscall(SYS_gettid);
	switch ((long)which) {
	case 0: nanosleep(&length, 0); break;
	case 1: poll(0, 0, 1000000); break;
	case 2: pselect(64, &none, 0, 0, &length, 0); break;
	case 3: epoll_wait(poller, &event, 1, 1000000); break;
	case 4: pthread_cond_timedwait(&condition, &mutex, &deadline); break;
	case 5: sem_timedwait(&semaphore, &deadline); break;
	}
	counted.worth = 0;
	return 0;
}

static bool isAsleep(long thread) {
	char text[512], state = 0;
	snprintf(text, sizeof text, "/proc/self/task/%ld/stat", thread);
	if (FILE *file = fopen(text, "r")) {
		if (fgets(text, sizeof text, file)) state = strrchr(text, ')')[2];
		fclose(file);
	}
	return state == 'S';
}

// cancel prints a bit for each wait whose thread ran its destructor.
static void cancel() {
	for (long which = 0; which < waits; which++) {
		pthread_t thread;
		waiter = 0;
		pthread_create(&thread, 0, waitForLong, (void *)which);
		while (!isAsleep(waiter)) usleep(1000);
		pthread_cancel(thread);
		pthread_join(thread, 0);
	}
	printf("%lo\n", destroyed.load());
}

static long milliseconds() {
	timespec now;
	syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
	return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

// noCounter does only what works with no time-stamp counter. It prints whether that is off, and its waits were long enough.
static void noCounter() {
	int mode = 0;
	timespec coarse;
	prctl(PR_SET_TSC, PR_TSC_SIGSEGV);
	prctl(PR_GET_TSC, &mode);
	clock_gettime(CLOCK_MONOTONIC_COARSE, &coarse);
	long began = milliseconds(), ticks, end = began + 200;
	usleep(100000);
	timespec deadline = {end / 1000, end % 1000 * 1000000};
	clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, 0);
	itimerspec soon = {{0}, {0, 100000000}};
	int timer = timerfd_create(CLOCK_MONOTONIC, 0);
	timerfd_settime(timer, 0, &soon, 0);
	if (read(timer, &ticks, sizeof ticks) > 0) printf("%d %d\n", mode == PR_TSC_SIGSEGV, milliseconds() - began >= 300);
}

// dropCode gives back the pages of every executable mapping. It prints whether a sleep is then long enough, and data is still dropped.
static void dropCode() {
	char line[512], perms[5];
	unsigned long start, end;
	for (FILE *maps = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, maps);) {
		if (sscanf(line, "%lx-%lx %4s", &start, &end, perms) == 3 && perms[2] == 'x') madvise((void *)start, end - start, MADV_DONTNEED);
	}
	char *data = (char *)mmap(0, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	*data = 1;
	madvise(data, 1, MADV_DONTNEED);
	timespec began, ended;
	clock_gettime(CLOCK_MONOTONIC, &began);
	usleep(100000);
	clock_gettime(CLOCK_MONOTONIC, &ended);
	printf("%d %d\n", (ended.tv_sec - began.tv_sec) * 1000000000 + ended.tv_nsec - began.tv_nsec >= 100000000, !*data);
}

// noWait prints whether a semaphore refuses an operation that must not wait, and whether one that may waits out its time.
static void noWait() {
	int set = semget(IPC_PRIVATE, 2, 0600);
	sembuf refused[] = {{0, 0, 0}, {1, -1, IPC_NOWAIT}}, blocked[] = {{0, 0, IPC_NOWAIT}, {1, -1, 0}};
	timespec hour = {3600}, brief = {0, 100000000};
	int isRefused = semtimedop(set, refused, 2, &hour) < 0 && errno == EAGAIN;
	long began = milliseconds();
	int hasWaited = semtimedop(set, blocked, 2, &brief) < 0 && errno == EAGAIN && milliseconds() - began >= 100;
	semctl(set, 0, IPC_RMID);
	printf("%d %d\n", isRefused, hasWaited);
}

int main(int, char **argv) {
	if (!strcmp(argv[1], "no-wait")) noWait();
	if (!strcmp(argv[1], "cancel")) cancel();
	if (!strcmp(argv[1], "no-counter")) noCounter();
	if (!strcmp(argv[1], "drop-code")) dropCode();
}
