package hitcount

// MaxCounted is the most breakpoints with a count in a fleet. Every host has a counter for each.
const MaxCounted = 1024
