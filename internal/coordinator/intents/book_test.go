package intents

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

func TestChangesGoOnWhileTheDiskStallsAndAreStoredAfterwards(t *testing.T) {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	defer db.Close()
	book := must.Get(Open(db, "fleet", token.TagKey{}))
	stalled, recovered := make(chan struct{}), make(chan struct{})
	db.Post(func(*store.Tx) {
		close(stalled)
		<-recovered
	}, func(error) {})
	<-stalled
	func() {
		defer close(recovered)
		go func() {
			for id := 1; id <= 3; id++ {
				book.Change(func(orders *hostapi.Orders) { orders.Intents = orders.Intents.With(id, hostapi.Intent{}) })
			}
		}()
		must.Happen(t, "the changes take effect", func() bool { return book.Stands(3) })
	}()
	db.Settle()
	if reopened := must.Get(Open(db, "fleet", token.TagKey{})); !reopened.Stands(3) {
		t.Errorf("the disk has %+v", reopened.Get().Intents)
	}
}
