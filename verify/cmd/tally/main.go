// Command tally runs one service of the workload. The verify command starts it.
package main

import "lull.example/lull/verify/tally"

func main() { tally.Main(nil) }
