package tally

import (
	"errors"
	"log"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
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
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	snmp, err := self.Snmp()
	if err != nil {
		return 0, err
	}
	if snmp.RetransSegs == nil {
		return 0, errors.New("/proc/net/snmp has no RetransSegs")
	}
	return int64(*snmp.RetransSegs), nil
}
