package stacks

// A message's sender has moved on, but its host may have a copy of it from the moment at which it sent.

import (
	"context"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/readerapi"
)

var errNoSender = rpc.Errorf(rpc.NotFound, "that frame sent a message and has moved on; "+
	"its variables are kept only for a while, and only if the request was tagged and a --mine breakpoint waited for it")

func (c *Service) senderCopy(ctx context.Context, place api.Place) (image.Part, error) {
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	part, err := hosts.Ask(ctx, hostapi.SenderCopy, c.Hosts.Find(place.Incarnation), place)
	if rpc.CodeOf(err) == rpc.NotFound {
		err = errNoSender
	}
	return part, err
}

// readSender asks a reader about a sender's frame.
func readSender[Request, Reply any](ctx context.Context, c *Service, method rpc.Method[readerapi.InImage[Request], Reply], place api.Place, request Request) (reply Reply, err error) {
	part, err := c.senderCopy(ctx, place)
	if err != nil {
		return reply, err
	}
	return reach.ReadImage(ctx, c.Reach, method, part, request)
}

// addSendersLocals gives senders' frames the variables that can be had. A request for one frame's says why the others have none.
func (c *Service) addSendersLocals(ctx context.Context, frames []api.Frame, detail api.Detail) {
	copies := map[api.Place]func() (image.Part, error){}
	var reads sync.WaitGroup
	for i, frame := range frames {
		if frame.Place.Message == 0 || frame.Library && !detail.Library {
			continue
		}
		sender := api.Place{Incarnation: frame.Place.Incarnation, Message: frame.Place.Message}
		if copies[sender] == nil {
			copies[sender] = sync.OnceValues(func() (image.Part, error) { return c.senderCopy(ctx, sender) })
		}
		getCopy := copies[sender]
		reads.Go(func() {
			if part, err := getCopy(); err == nil {
				list, _ := reach.ReadImage(ctx, c.Reach, readerapi.ImageLocals, part, frame.Place)
				frames[i].Locals = list.Variables
			}
		})
	}
	reads.Wait()
}
