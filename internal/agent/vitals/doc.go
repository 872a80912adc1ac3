// Package vitals finds a host's own signs of life, and looks for those of a host that has gone silent.
package vitals
