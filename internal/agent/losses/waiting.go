package losses

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/passlog"
)

// The run folder has the log of the passes that wait on the disk and in no ring. Each of its gaps is listed as a run.

// The file is compacted once it has so many bytes for each record, and spareBytes more.
const bytesPerRecord, spareBytes = 16, 64 << 10

// A passFile stores a passlog.Log.
type passFile struct {
	*passlog.Log
	path    string
	size    int
	isWhole bool // so that frames may be appended
}

func openPassFile(dir members.RunDir) (passFile, error) {
	frames, err := os.ReadFile(dir.PassesFile())
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return passFile{Log: passlog.Replay(frames), path: dir.PassesFile()}, err
}

func (f *passFile) store() {
	frames := f.Unwritten()
	if len(frames) == 0 {
		return
	}
	if f.size += len(frames); f.isWhole && f.size < bytesPerRecord*f.Len()+spareBytes && appendTo(f.path, frames) == nil {
		return
	}
	f.compact()
}

func (f *passFile) compact() {
	frames := f.Compacted()
	err := members.WriteFile(f.path, frames)
	if err != nil && f.isWhole {
		slog.Warn("cannot save which passes wait on the disk, so its loss might go unnoticed", "error", err)
	}
	f.size, f.isWhole = len(frames), err == nil
}

func appendTo(path string, frames []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(frames)
	return errors.Join(err, file.Close())
}

// EditPasses changes the log of passes, and stores the change before it returns. Edit must not call the Table.
func (l *Table) EditPasses(edit func(*passlog.Log)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.editPasses(edit)
}

func (l *Table) editPasses(edit func(*passlog.Log)) {
	if l.passes.Log == nil { // in a Table that was never opened
		return
	}
	edit(l.passes.Log)
	l.passes.store()
	l.listGaps()
}

// listGaps makes the runs agree with the log's gaps. A listed run cannot shrink, so one that is out of date is withdrawn.
// They follow from the log alone, so the next agent makes up for a kill in between.
func (l *Table) listGaps() {
	gaps, before := l.passes.Gaps(), len(l.counts.Gaps)
	l.counts.Gaps = slices.DeleteFunc(l.counts.Gaps, func(run Run) bool {
		gap := passlog.Gap{Breakpoint: run.Breakpoint, IsUnsure: run.Reason == api.AtMostOnLostDisk}
		if gaps[gap] != run.Passes {
			l.withdraw(run)
			return true
		}
		delete(gaps, gap)
		return false
	})
	if len(gaps) == 0 && len(l.counts.Gaps) == before {
		return
	}
	for _, gap := range slices.SortedFunc(maps.Keys(gaps), func(a, b passlog.Gap) int { return cmp.Compare(a.Breakpoint, b.Breakpoint) }) {
		reason := api.WaitedOnLostDisk
		if gap.IsUnsure {
			reason = api.AtMostOnLostDisk
		}
		run := l.newRun(givenUp(Source{}, gap.Breakpoint, reason), gaps[gap])
		l.counts.Gaps, l.counts.Runs = append(l.counts.Gaps, run), append(l.counts.Runs, &run)
	}
	l.saveNow()
	l.RunsChanged.Broadcast()
}
