// Package verify checks lull's promises from outside, with a workload of its own. Its tests are
// the short form; cmd/verify is the long one.
package verify
