package coordinator

import (
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
)

// readTimeout allows for fetching and loading the symbols of a large program.
const readTimeout = time.Minute

// The readService answers for stacks and variables, live or recorded.
type readService struct {
	*fleet
	images *imageService
}

// read asks a reader about a process.
func read[Request, Reply any](ctx context.Context, c *fleet, method rpc.Method[readerapi.About[Request], Reply], process hosts.Resident, request Request) (reply Reply, err error) {
	switch {
	case process.Link == nil:
		return reply, hosts.Exited(process)
	case process.Build == "":
		return reply, rpc.Errorf(rpc.Failed, "%s: %s", process.Name, process.Note)
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	defer context.AfterFunc(process.Link.Ctx, cancel)()
	build, subject := target.BuildID(process.Build), readerapi.Subject{Process: process.Process, Agent: process.Link.Contact}
	c.readers.Offer(build, process.Link.Client)
	reply, err = readers.Call(ctx, c.readers, build, method, readerapi.About[Request]{Subject: subject, Request: request})
	if rpc.CodeOf(err) == readerapi.HostSilent || err != nil && process.Link.Ctx.Err() != nil {
		err = hosts.Silent(process)
	}
	return reply, err
}

func (c *readService) joinReader(ctx context.Context, request readerapi.JoinRequest) (api.None, error) {
	return api.None{}, c.readers.Join(ctx, request, callerOf(ctx).from)
}

// briefReaders keeps the readers ready for the builds that the fleet runs.
func (c *readService) briefReaders(ctx context.Context) {
	for ; ctx.Err() == nil; notify.Sleep(ctx, housekeepingPeriod) {
		c.readers.Brief()
	}
}

func (c *fleet) census() readers.Census {
	census := c.hosts.Census()
	census.Whole = c.hasEveryHit()
	census.Needed = func(build target.BuildID) bool {
		needed, err := c.hits.Builds()
		return err != nil || slices.Contains(needed, string(build)) || c.snapshots.Needs(string(build))
	}
	return census
}
