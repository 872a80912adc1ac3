// Command audit is a second plugin for host.
package main

// A Finding is a type that only the plugin has.
type Finding struct{ Text string }

// Apply is called by the host.
func Apply(int, func(int)) any {
	return Finding{"none"}
}

func main() {}
