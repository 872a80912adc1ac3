package reach

import (
	"context"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
)

// ReadImage asks a reader about one part of a recorded stack.
func ReadImage[Request, Reply any](ctx context.Context, c *Service, method rpc.Method[readerapi.InImage[Request], Reply], part image.Part, request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	in := readerapi.InImage[Request]{Part: part, Twin: c.TwinOf(part.Incarnation, part.Build), Request: request}
	return readers.Call(ctx, c.Readers, target.BuildID(part.Build), method, in)
}

// TwinOf returns a process, or if that has gone another of its build, whose host may have the binary and the source.
func (c *Service) TwinOf(incarnation uint64, build string) *readerapi.Subject {
	twins := []hosts.Resident{c.Hosts.Find(incarnation)}
	if twins[0].Link == nil {
		twins = c.Hosts.Residents(func(p api.Process) bool { return p.Build == build })
	}
	for _, twin := range twins {
		if twin.Link.Ctx.Err() == nil {
			c.Readers.Offer(target.BuildID(build), twin.Link.Client)
			return &readerapi.Subject{Process: twin.Process, Agent: twin.Link.Contact}
		}
	}
	if ended := c.Hosts.Ended(func(p api.Process) bool { return p.Build == build }); len(ended) > 0 { // its source may not have been copied yet
		return &readerapi.Subject{Process: ended[0].Process, Agent: ended[0].Link.Contact}
	}
	return nil
}

// ReadTimeout allows for fetching and loading the symbols of a large program.
const ReadTimeout = time.Minute

// Read asks a reader about a process.
func Read[Request, Reply any](ctx context.Context, c *Service, method rpc.Method[readerapi.About[Request], Reply], process hosts.Resident, request Request) (reply Reply, err error) {
	switch {
	case process.Link == nil:
		return reply, hosts.Exited(process)
	case process.Build == "":
		return reply, rpc.Errorf(rpc.Failed, "%s: %s", process.Name, process.Note)
	}
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	defer context.AfterFunc(process.Link.Ctx, cancel)()
	build, subject := target.BuildID(process.Build), readerapi.Subject{Process: process.Process, Agent: process.Link.Contact}
	c.Readers.Offer(build, process.Link.Client)
	reply, err = readers.Call(ctx, c.Readers, build, method, readerapi.About[Request]{Subject: subject, Request: request})
	if rpc.CodeOf(err) == readerapi.HostSilent || err != nil && process.Link.Ctx.Err() != nil {
		err = hosts.Silent(process)
	}
	return reply, err
}
