package tally

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

// retransmitsEvery is how late a retransmission can be counted, and so put in the next period.
const retransmitsEvery = witnessReport / 4

// countRetransmits keeps adding this machine's retransmitted TCP segments to count. It reads
// them in a goroutine of its own, so that the witness's thread never waits for the kernel's file.
func countRetransmits(count *atomic.Int64) error {
	last, err := readRetransmits()
	if err != nil {
		return err
	}
	go func() {
		for range time.Tick(retransmitsEvery) {
			total, err := readRetransmits()
			if err != nil {
				log.Fatal(err) // a hole would read as a network that lost nothing
			}
			count.Add(total - last)
			last = total
		}
	}()
	return nil
}

func readRetransmits() (int64, error) {
	snmp, err := os.ReadFile("/proc/net/snmp")
	if err != nil {
		return 0, fmt.Errorf("count retransmissions: %w", err)
	}
	return parseRetransmits(snmp)
}

// parseRetransmits reads the two lines for TCP: one of names, then one of values.
func parseRetransmits(snmp []byte) (int64, error) {
	column := -1
	for line := range bytes.Lines(snmp) {
		if !bytes.HasPrefix(line, []byte("Tcp:")) {
			continue
		}
		fields := bytes.Fields(line)
		if 0 <= column && column < len(fields) {
			return strconv.ParseInt(string(fields[column]), 10, 64)
		}
		column = slices.IndexFunc(fields, func(name []byte) bool { return string(name) == "RetransSegs" })
	}
	return 0, errors.New("/proc/net/snmp has no RetransSegs")
}
