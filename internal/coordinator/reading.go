package coordinator

import (
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
)

// readTimeout allows for fetching and loading the symbols of a large program.
const readTimeout = time.Minute

// read asks a reader about a process.
func read[Request, Reply any](ctx context.Context, c *coordinator, method rpc.Method[readerapi.About[Request], Reply], process resident, request Request) (reply Reply, err error) {
	switch {
	case process.link == nil:
		return reply, exited(process)
	case process.Build == "":
		return reply, rpc.Errorf(rpc.Failed, "%s: %s", process.Name, process.Note)
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	defer context.AfterFunc(process.link.ctx, cancel)()
	build, subject := target.BuildID(process.Build), readerapi.Subject{Process: process.Process, Agent: process.link.contact}
	c.readers.Offer(build, process.link.client)
	reply, err = readers.Call(ctx, c.readers, build, method, readerapi.About[Request]{Subject: subject, Request: request})
	if rpc.CodeOf(err) == readerapi.HostSilent || err != nil && process.link.ctx.Err() != nil {
		err = silent(process)
	}
	return reply, err
}

// ownProcess returns a process of the agent that is calling, which may ask about no other.
func (c *coordinator) ownProcess(ctx context.Context, incarnation uint64) (resident, error) {
	link, err := c.hosts.calling(ctx)
	process := c.hosts.find(incarnation)
	if err == nil && process.link != link {
		err = exited(process)
	}
	return process, err
}

func exited(process resident) error {
	return rpc.Errorf(rpc.NotFound, "process %s has exited", process.Name)
}

func silent(process resident) error {
	return rpc.Errorf(rpc.Unavailable, "host %s, which runs %s, does not answer", process.Host, process.Name)
}

func (c *coordinator) joinReader(ctx context.Context, request readerapi.JoinRequest) (api.None, error) {
	return api.None{}, c.readers.Join(ctx, request, callerOf(ctx).from)
}

// briefReaders keeps the readers ready for the builds that the fleet runs.
func (c *coordinator) briefReaders(ctx context.Context) {
	for ; ctx.Err() == nil; notify.Sleep(ctx, housekeepingPeriod) {
		census := c.hosts.census()
		census.Needed = func(build target.BuildID) bool {
			needed, err := c.hits.Builds()
			return err != nil || slices.Contains(needed, string(build))
		}
		c.readers.Follow(census)
	}
}

func (t *hostTable) census() readers.Census {
	census := readers.Census{Running: map[target.BuildID][]*rpc.Client{}, Kept: map[target.BuildID][]*rpc.Client{}}
	links := t.connected()
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, link := range links {
		census.Agents = append(census.Agents, link.contact)
		for _, process := range link.inventory.Processes {
			if build := target.BuildID(process.Build); build != "" {
				census.Running[build] = append(census.Running[build], link.client)
			}
		}
		for _, build := range link.inventory.Kept {
			census.Kept[build] = append(census.Kept[build], link.client)
		}
	}
	return census
}
