package main

import "example.test/truth/tally"

func inFile() {
	var t tally.Tally
	t.InFile(1)
}
