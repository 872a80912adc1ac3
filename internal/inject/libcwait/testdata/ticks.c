// Reads a quick timerfd while it is always about one tick behind, and prints how many ticks it got that were not due.
#include <stdint.h>
#include <stdio.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

enum { period = 200000, periods = 10000 };

static int64_t nanoseconds(void) {
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now);
	return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

int main(void) {
	int timer = timerfd_create(CLOCK_MONOTONIC, 0);
	int64_t began = nanoseconds(), got = 0, due = 0, count;
	timerfd_settime(timer, 0, &(struct itimerspec){.it_interval.tv_nsec = period, .it_value.tv_nsec = period}, 0);
	while (due < periods && got <= due && read(timer, &count, sizeof count) > 0) {
		int64_t readAt = nanoseconds();
		got += count, due = (readAt - began) / period;
		while (nanoseconds() < readAt + period + period / 50) {}
	}
	printf("%ld\n", (long)(got > due ? got - due : 0));
}
