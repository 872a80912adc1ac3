// Package lone leaves no code.
package lone

import "example.test/truth/tally"

func Count() {
	var t tally.Tally
	t.InPackage(1)
}
