// Runs one scenario of timers, and prints "ok" or what went wrong.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static long now_ms(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

// Each signal is taken only after many more periods.
static void overruns(void) {
	sigset_t alarms;
	timer_t timer;
	sigemptyset(&alarms);
	sigaddset(&alarms, SIGALRM);
	sigprocmask(SIG_BLOCK, &alarms, NULL);
	timer_create(CLOCK_MONOTONIC, NULL, &timer);
	long start = now_ms(), counted = 0, due = 0;
	timer_settime(timer, 0, &(struct itimerspec){{0, 20000000}, {0, 20000000}}, NULL);
	for (int i = 0; i < 5; i++) {
		if (i < 3) { // the last two signals bring whatever was due by then
			usleep(210000);
			due = (now_ms() - start) / 20;
		}
		sigwaitinfo(&alarms, NULL);
		counted += timer_getoverrun(timer) + 1;
	}
	long most = (now_ms() - start + 1) / 20;
	counted >= 30 && counted <= most ? puts("ok") : printf("%ld ticks of %ld to %ld\n", counted, due, most);
}

static void ignore(int signal) {}

int main(int count, char **words) {
	setlinebuf(stdout);
	if (strcmp(words[1], "overruns") == 0) {
		overruns();
	} else {
		signal(SIGTERM, ignore);
		puts("sleeping");
		sleep(1000);
	}
}
