package main

// #include <unistd.h>
import "C"

// fetchInC stands for a client whose reads no hook sees.
func fetchInC() byte { return byte(C.getpid()) }
