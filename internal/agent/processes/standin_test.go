package processes

import (
	"os"
	"testing"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

func TestTheNextAgentLearnsOfProgramsThatEndedUnarmed(t *testing.T) {
	dir := members.RunDir(t.TempDir())
	must.Succeed(t, os.Chmod(string(dir), 0o700))
	s := new(standIn)
	s.Keeper = &Keeper{config: Config{Dir: dir, Members: new(members.Table)}}
	for i, group := range []string{"a", "a", "a", "b", "shell"} {
		m := &members.Member{Record: members.Record{Process: api.Process{Incarnation: uint64(i + 1), Group: group}, StartedUnarmed: group != "shell"}}
		dir.Save(m.Record)
		s.started.Store(m, nil)
	}
	s.isNeeded()
	records, unarmed := must.Get(dir.Records()), map[string]int{}
	for _, record := range records {
		unarmed[record.Group] += 1 + record.OthersUnarmed
	}
	if len(records) != 2 || unarmed["a"] != 3 || unarmed["b"] != 1 {
		t.Errorf("%d records are left, which count %v", len(records), unarmed)
	}
}
