// Package release tests lull as a newcomer meets it: installed from each kind of
// package, beside other versions, and started by an impatient script.
package release
