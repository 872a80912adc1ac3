package sources

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/target"
)

const (
	// mostMisses is how many more files a further host may lack than it has, before it is left alone. Most fleets have no source on any host.
	mostMisses = 8
	// furtherHostTimeout keeps a stalled host from holding up the files that the others have.
	furtherHostTimeout = 2 * time.Second
)

// A search looks for a build's files on one host, and for those that it lacks, on the further hosts that run the build.
type search struct {
	ask     func(context.Context, hosts.Resident, target.SourceQuery) (string, error)
	first   hosts.Resident
	further []*furtherHost
}

type furtherHost struct {
	process hosts.Resident
	misses  int // less the files that it had
}

// add takes one process of each host that the search does not have yet.
func (s *search) add(processes []hosts.Resident) {
	has := map[string]bool{s.first.Host: true}
	for _, process := range processes {
		if !has[process.Host] {
			has[process.Host], s.further = true, append(s.further, &furtherHost{process: process})
		}
	}
}

func (s *search) find(ctx context.Context, query target.SourceQuery) (text string, found bool, err error) {
	if text, err = s.ask(ctx, s.first, query); rpc.CodeOf(err) != rpc.Failed { // which says that the host has looked
		return text, err == nil, err
	}
	brief, cancel := context.WithTimeout(ctx, furtherHostTimeout)
	defer cancel()
	texts := make([]string, len(s.further))
	var asking sync.WaitGroup
	for i, host := range s.further {
		asking.Go(func() {
			switch text, err := s.ask(brief, host.process, query); {
			case err == nil:
				texts[i] = text
				host.misses--
			case rpc.CodeOf(err) == rpc.Failed:
				host.misses++
			default:
				host.misses = mostMisses
			}
		})
	}
	asking.Wait()
	s.further = slices.DeleteFunc(s.further, func(host *furtherHost) bool { return host.misses >= mostMisses })
	text = cmp.Or(texts...)
	return text, text != "", ctx.Err()
}
