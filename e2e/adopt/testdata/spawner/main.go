// Spawner runs a command some number of times, and prints the median time in milliseconds: spawner N COMMAND...
package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"
)

func main() {
	count, _ := strconv.Atoi(os.Args[1])
	took := make([]float64, count)
	for i := range took {
		began := time.Now()
		if err := exec.Command(os.Args[2], os.Args[3:]...).Run(); err != nil {
			log.Fatal(err)
		}
		took[i] = time.Since(began).Seconds() * 1000
	}
	if slices.Sort(took); count > 0 {
		fmt.Println(took[count/2])
	}
}
