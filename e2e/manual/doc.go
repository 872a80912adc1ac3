// Package manual types the commands that the manual shows, and compares their output with the manual's.
package manual
