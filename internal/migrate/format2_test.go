package migrate

import (
	"cmp"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
)

// The releases' own files are opened in e2e/release. These have what those lack: readings in
// several entries, passes that still waited, and a tally of hits that were dropped.
func TestMigrationOfAnAgentsLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	file := must.Get(bolt.Open(path, 0o600, nil))
	must.Succeed(t, errors.Join(file.Update(func(tx *bolt.Tx) (err error) {
		for _, e := range [][3]string{
			{"format", "version", "2"},
			{"hits", store.Key(7), `{"id":"stop","breakpoint":1,"kind":"stop"}`},
			{"hits", store.Key(8), `{"id":"stop","breakpoint":1,"kind":"stop","stack_index":3,"revision":1}`},
			{"hits", store.Key(9), `{"id":"stop","breakpoint":1,"kind":"stop","stack_index":2}`},
			{"hits", store.Key(10), `{"id":"unmet","breakpoint":2,"verdict":2,"pass":1}`},
			{"stacks", store.Key(2), "worse"},
			{"stacks", store.Key(3), "better"},
			{"stacks", store.Key(4), "waiting"},
			{"with-passes", store.Key(2), "true"},
			{"passes-2", store.Key(1), `{"id":"pass","breakpoint":2,"hit_condition":"2","stack_index":4}`},
			{"tallies", store.Key(1), `{"passes":70,"hits":70}`},
		} {
			err = cmp.Or(err, must.Get(tx.CreateBucketIfNotExists([]byte(e[0]))).Put([]byte(e[1]), []byte(e[2])))
		}
		return err
	}), file.Close()))

	db := must.Get(store.Open(path, Unsealed(hitlog.Limits{Hits: 1 << 20, StackBytes: 1 << 30}, false)))
	defer db.Close()
	must.Succeed(t, db.View(func(tx *store.Tx) {
		if hits := (hitlog.Filter{}).Page(tx, api.Cursor{}).Hits; len(hits) != 2 || hits[0].ID != "stop" || hits[1].ID != "pass" {
			t.Errorf("the hits are %+v", hits)
		}
		stop, _ := hitlog.Find(tx, "stop")
		pass, _ := hitlog.Find(tx, "pass")
		tally, _ := hitlog.Tallies.Get(tx, 1)
		if string(stop.Stack) != "better" || string(pass.Stack) != "waiting" || !strings.Contains(pass.Note, "not known") || tally.Hits != 70 {
			t.Errorf("got %+v, %+v and %+v", stop, pass, tally)
		}
		if parts := hitlog.Offer(tx, "", &hitlog.Message{}).Parts; len(parts) != 1 || len(parts[0].Items) != 5 {
			t.Errorf("a coordinator is offered %+v", parts)
		}
	}))
}
