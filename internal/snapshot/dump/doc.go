// Package dump copies whole processes. A Copy is first held on its host, where it can be read: as a fork, or in a spool if the process was frozen.
// It is then written to a segment, as the live words that have changed since its process's last one.
package dump
