// Package main is Go code for a C program to link in.
package main

import "C"

func main() {}
