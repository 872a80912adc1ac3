// Crasher crashes in C, in the way that its argument names. A signal that does no harm comes to a thread of C's first.
package main

/*
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>

static void *fault(void *address) { return *(void *volatile *)address; }
static void *give_up(void *unused) { abort(); }
static void *resize(void *unused) { raise(SIGWINCH); return 0; }

static void on_thread(int way) {
	void *(*ways[])(void *) = {resize, fault, give_up};
	pthread_t thread;
	pthread_create(&thread, 0, ways[way], 0);
	pthread_join(thread, 0);
}

static void fault_here(void) { fault(0); }
*/
import "C"

import "os"

func main() {
	C.on_thread(0)
	switch os.Args[1] {
	case "fault":
		C.fault_here()
	case "abort":
		C.abort()
	case "thread-fault":
		C.on_thread(1)
	case "thread-abort":
		C.on_thread(2)
	}
}
