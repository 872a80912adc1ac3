// Package frontend tests lull as its users meet it: the command line, lull up,
// the prompt, an editor and a browser, each against real processes.
package frontend
