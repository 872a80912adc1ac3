package orders

import (
	"encoding/json"
	"os"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/hostapi"
)

// A full run folder cannot take new orders. Its last copy then gets another name, so that it does not win over the disk's.
// That file's time is the Changed of the orders that it lacks, which tells the next agent whether its disk has those. Neither takes room.

func outdatedFile(dir members.RunDir) string { return dir.OrdersFile() + ".outdated" }

func markOutdated(dir members.RunDir, latest hostapi.Orders) {
	if os.Rename(dir.OrdersFile(), outdatedFile(dir)) != nil {
		_ = os.Remove(dir.OrdersFile()) // mostly it has gone already
	}
	_ = os.Chtimes(outdatedFile(dir), time.Time{}, time.UnixMilli(latest.Changed)) // there may never have been a copy
}

// writeOverOutdated files orders in the room that the outdated copy has, and reports whether they fit.
func writeOverOutdated(dir members.RunDir, known *knownOrders) bool {
	file, err := os.OpenFile(outdatedFile(dir), os.O_WRONLY, 0) // with no truncation, so that nobody else can take that room
	if err != nil {
		return false
	}
	defer file.Close()
	data, err := json.Marshal(known)
	old, statErr := file.Stat()
	page := os.Getpagesize()
	if err != nil || statErr != nil || len(data) > (int(old.Size())+page-1)/page*page {
		return false
	}
	_, err = file.Write(data)
	return err == nil && file.Truncate(int64(len(data))) == nil && os.Rename(outdatedFile(dir), dir.OrdersFile()) == nil
}

// compareWithOutdated reports whether a disk's orders are not the latest. If the outdated copy is later, it replaces them.
func (k *knownOrders) compareWithOutdated(dir members.RunDir) (isBehind bool) {
	var outdated knownOrders
	file, err := os.Stat(outdatedFile(dir))
	if err != nil || k.Changed >= file.ModTime().UnixMilli() {
		return false
	}
	if members.ReadJSON(outdatedFile(dir), &outdated) == nil && outdated.Changed > k.Changed {
		*k = outdated
	}
	return true
}
