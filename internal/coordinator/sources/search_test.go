package sources

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/target"
)

func TestSourceIsFoundOnWhicheverHostHasIt(t *testing.T) {
	on := func(host string) hosts.Resident { return hosts.Resident{Process: api.Process{Host: host}} }
	calls := map[string]*atomic.Int32{"first": {}, "bare": {}, "silent": {}, "builder": {}}
	s := search{first: on("first"), ask: func(_ context.Context, process hosts.Resident, query target.SourceQuery) (string, error) {
		calls[process.Host].Add(1)
		switch {
		case process.Host == "silent":
			return "", rpc.Errorf(rpc.Unavailable, "no answer")
		case process.Host == "builder" && query.File != "0":
			return "text " + query.File, nil
		}
		return "", rpc.Errorf(rpc.Failed, "not here")
	}}
	s.add([]hosts.Resident{on("first"), on("bare"), on("bare"), on("silent"), on("builder")})
	for i := range 100 {
		text, found, err := s.find(t.Context(), target.SourceQuery{File: fmt.Sprint(i)})
		if err != nil || found != (i > 0) || found && text != fmt.Sprint("text ", i) {
			t.Fatalf("file %d gives %q, %v and %v", i, text, found, err)
		}
	}
	if first, bare, silent := calls["first"].Load(), calls["bare"].Load(), calls["silent"].Load(); first != 100 || bare != mostMisses || silent != 1 {
		t.Errorf("the hosts with no source were asked %d, %d and %d times", first, bare, silent)
	}
}
