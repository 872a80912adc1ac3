package tally

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lull.example/lull/verify/record"
)

// WatchMachine records the machine's own stalls until stop is called. It measures as a witness
// does, from a process outside lull, and on every core: a virtual machine loses them one at a time.
func WatchMachine(notes *record.Writer) (stop func() error, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	before := runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + allowed.Count()) // a napping thread keeps its place
	ctx, cancel := context.WithCancel(context.Background())
	var watchers errgroup.Group
	for core, left := 0, allowed.Count(); left > 0; core++ {
		if allowed.IsSet(core) {
			left--
			watchers.Go(func() error { return watchCore(ctx, core, notes) })
		}
	}
	return func() error {
		cancel()
		defer runtime.GOMAXPROCS(before)
		return watchers.Wait()
	}, nil
}

func watchCore(ctx context.Context, core int, notes *record.Writer) error {
	runtime.LockOSThread() // and so the thread ends with the goroutine
	var only unix.CPUSet
	only.Set(core)
	if err := unix.SchedSetaffinity(0, &only); err != nil {
		return err
	}
	schedstat, err := openSchedstat()
	if err != nil {
		return err
	}
	defer unix.Close(schedstat)
	for ctx.Err() == nil {
		runtime.Gosched() // between naps, so that this process's own scheduler is not taken for the machine
		queued, since := queuedTime(schedstat), record.Now()
		record.Nap(witnessNap)
		now := record.Now()
		if lost := now.Sub(since) - witnessNap - (queuedTime(schedstat) - queued); lost > witnessNap {
			notes.Write(record.Event{At: now, Stall: &record.Stall{Since: since, Lost: lost}})
		}
	}
	return nil
}
