package rig

// SlowString returns a logpoint's message that is a string's value, in a form which the stub cannot read. Each hit then needs a copy and a reader.
func SlowString(expr string) string { return "{ []string{" + expr + "}[0] }" }

// SlowInt is SlowString for an integer.
func SlowInt(expr string) string { return "{ []int{int(" + expr + ")}[0] }" }
