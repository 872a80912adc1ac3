// Package counts is a host's part in the fleet's hit counts: it keeps a counter for
// each breakpoint that has one, and trades reports for verdicts and shares.
package counts
