package main

// #include <pthread.h>
//
// void climb(int depth);
// static volatile long sum;
//
// __attribute__((noinline)) static void relay(int depth) { climb(depth); sum++; }
// void descend(int depth) { relay(depth); sum++; }
//
// static void *run(void *unused) { descend(0); return unused; }
// void onNewThread(void) { pthread_t thread; pthread_create(&thread, 0, run, 0); }
//
// long labour(int n) { while (n--) sum += n; return sum; }
import "C"
