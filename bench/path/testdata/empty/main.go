// Empty does nothing, so that starting a Go program can be timed.
package main

func main() {}
