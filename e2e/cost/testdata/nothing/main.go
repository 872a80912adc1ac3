// Nothing exits at once.
package main

func main() {}
