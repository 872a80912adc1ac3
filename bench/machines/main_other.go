//go:build !linux

package main

import "log"

func main() { log.Fatal("the benchmark runs a fleet, which needs Linux") }
