//go:build extra

package main

func init() { routes["extra"] = extra }

//go:noinline
func extra(n int) any { return pass(n) }
