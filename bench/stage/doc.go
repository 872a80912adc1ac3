// Package stage runs Fernhill under lull for a benchmark, and sends it requests that can be told from its load.
package stage
