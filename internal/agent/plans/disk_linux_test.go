package plans

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
)

func TestAStalledDiskHoldsUpNoPlan(t *testing.T) {
	dir := t.TempDir()
	book, path := Open(dir), filepath.Join(dir, "a"+suffix)
	must.Get(book.Get("a", nil, nil))
	must.Succeed(t, syscall.Mkfifo(path, 0o600)) // a writer waits until it is opened for reading
	mend := func() *os.File { return must.Get(os.OpenFile(path, os.O_RDWR, 0)) }
	rescue := time.AfterFunc(time.Minute, func() { mend() })
	for _, location := range []string{"x", "y"} {
		goal := hostapi.Goal{Location: location}
		plans, err := book.Get("a", []hostapi.Goal{goal}, func([]hostapi.Goal) ([]hostapi.Plan, error) { return []hostapi.Plan{{Function: location}}, nil })
		if err != nil || plans[goal].Function != location {
			t.Errorf("the plan of %s is %+v, %v", location, plans[goal], err)
		}
	}
	book.KeepOnly(nil)
	if !rescue.Stop() {
		t.Fatal("the plans waited for the disk")
	}
	defer mend().Close()
	<-book.disk.last
	if _, err := os.Stat(path); err == nil {
		t.Error("the changes were made out of order")
	}
}
