package store

import (
	"path/filepath"
	"sync"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestRehearsedWritesMakeTwoFilesAlikeInBoundedBatches(t *testing.T) {
	var files [2]*DB
	for i := range files {
		files[i] = must.Get(Open(filepath.Join(t.TempDir(), "db"), Migration{}))
		defer files[i].Close()
	}
	log, gone := Log[[]byte]("log"), Table[int]("gone")
	batches, queued := 0, make(chan struct{})
	db := files[0].Through(func(change func(*Tx)) error {
		<-queued
		before := must.Get(Read(files[0], log.Last))
		writes := must.Get(files[0].Rehearse(change))
		if must.Get(Read(files[0], log.Last)) != before {
			t.Error("a rehearsal has changed the file")
		}
		batches++
		must.Succeed(t, files[1].Update(writes.Apply))
		return files[0].Update(writes.Apply)
	})
	const changes = 12
	var posted sync.WaitGroup
	for range changes {
		posted.Add(1)
		db.Post(func(tx *Tx) {
			log.Delete(tx, log.Append(tx, make([]byte, fullBytes/2))-2)
			gone.Put(tx, "\xff", 1)
			gone.Drop(tx)
		}, func(err error) {
			if err != nil {
				t.Error(err)
			}
			posted.Done()
		})
	}
	close(queued)
	posted.Wait()
	for _, file := range files {
		must.Succeed(t, file.View(func(tx *Tx) {
			_, oldest := log.Get(tx, changes-1)
			_, deleted := log.Get(tx, changes-2)
			if log.Last(tx) != changes || !oldest || deleted || gone.At(tx, "\xff") != 0 || batches < changes/2 {
				t.Errorf("after %d batches the last entry is %d", batches, log.Last(tx))
			}
		}))
	}
}
