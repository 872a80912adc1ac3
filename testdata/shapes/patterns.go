package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A transport sends text to a peer and waits for the answer.
type transport func(ctx context.Context, mark string, to card, text string) error

// A call is the next step of a route.
type call struct {
	send transport
	to   card
	text string
}

// A pattern is a way in which a handler comes to make its call.
type pattern func(ctx context.Context, mark string, c call) error

var (
	patterns   map[string]pattern
	transports map[string]transport
	errRefused = errors.New("refused")
)

func init() {
	patterns = map[string]pattern{
		"direct":   direct,
		"dropped":  dropped,
		"fanout":   fanOut,
		"spawn":    spawn,
		"nested":   nested,
		"ownpool":  ownPool,
		"retry":    retry,
		"hedge":    hedge,
		"pool":     pooled(true, func(j job) { jobs <- j }),
		"pooldrop": pooled(false, func(j job) { jobs <- j }),
		"lazypool": pooled(false, submitLazily),
		"condpool": pooled(false, submitToQueue),
		"pollpool": pooled(false, submitToPoller),
		"timer":    pooled(true, func(j job) { time.AfterFunc(0, j.run) }),
		"orphan":   orphan,
		"forget":   forget,
	}
	transports = map[string]transport{
		"here":     here,
		"http1":    post(plainClient, "http://", "http", "/"),
		"https":    post(tlsClient, "https://", "https", "/"),
		"h2":       post(h2Client, "https://", "https", "/"),
		"h2c":      post(h2cClient, "http://", "http", "/"),
		"xnet":     post(xnetClient, "http://", "xnet", "/"),
		"body1":    post(plainClient, "http://", "http", "/flush"),
		"body2":    post(h2Client, "https://", "https", "/flush"),
		"late1":    post(plainClient, "http://", "http", "/flush?late"),
		"late2":    post(h2Client, "https://", "https", "/flush?late"),
		"proxy":    viaProxy,
		"abandon":  abandon,
		"grpc":     unary("grpc"),
		"grpctls":  unary("grpctls"),
		"grpchttp": unary("https"),
		"watch":    stream(watchDesc),
		"chat":     stream(chatDesc),
		"unread":   unread(false),
		"handed":   unread(true),
		"shared":   sharedStream,
	}
}

//go:noinline
func direct(ctx context.Context, mark string, c call) error {
	return keep(c.send(ctx, mark, c.to, c.text), mark)
}

// here ends the route on this goroutine.
func here(_ context.Context, m string, _ card, _ string) error {
	leaf(m)
	return nil
}

func dropped(_ context.Context, m string, c call) error { return direct(context.Background(), m, c) }

// await is the frame of a goroutine that waits for another.
//
//go:noinline
func await(mark string, start func() error) error {
	return keep(start(), mark)
}

// fanOut makes the call beside two others that last as long.
func fanOut(ctx context.Context, m string, c call) error {
	return await(m, func() error {
		siblings, cancel := context.WithCancel(ctx)
		var group errgroup.Group
		for range 2 {
			group.Go(func() error { decoy(siblings, c, "stall"); return nil })
		}
		group.Go(func() error {
			defer cancel()
			return direct(ctx, m, c)
		})
		return group.Wait()
	})
}

func decoy(ctx context.Context, c call, text string) { _ = unary("grpc")(ctx, "", c.to, text) }

// spawn makes the call on a new goroutine, with no context.
func spawn(_ context.Context, m string, c call) error {
	return await(m, func() error {
		result := make(chan error)
		go func() { result <- direct(context.Background(), m, c) }()
		return <-result
	})
}

// nested makes the call under many goroutines, each of which collects its child's result.
func nested(_ context.Context, m string, c call) error {
	var descend func(levels int) error
	descend = func(levels int) (err error) {
		if levels == 0 {
			return direct(context.Background(), m, c)
		}
		results := make(chan error, 1)
		go func() { results <- descend(levels - 1) }()
		for range cap(results) {
			err = <-results
		}
		return err
	}
	return await(m, func() error { return descend(80) })
}

// ownPool hands the call, with no context, to a worker that only this request uses.
func ownPool(_ context.Context, m string, c call) error {
	return await(m, func() error {
		own, result := make(chan job), make(chan error)
		defer close(own)
		go work(own)
		own <- job{context.Background(), m, c, result}
		return <-result
	})
}

func retry(ctx context.Context, m string, c call) error {
	decoy(ctx, c, "fail")
	return direct(ctx, m, c)
}

// hedge makes the call when a first try is slow, and then cancels that.
func hedge(ctx context.Context, m string, c call) error {
	first, cancel := context.WithCancel(ctx)
	defer cancel()
	return await(m, func() error {
		go decoy(first, c, "stall")
		<-time.After(time.Millisecond)
		result := make(chan error)
		go func() { result <- direct(ctx, m, c) }()
		return <-result
	})
}

// orphan makes the call on a goroutine whose parent has ended, or soon will.
func orphan(_ context.Context, m string, c call) error {
	return await(m, func() error {
		result := make(chan error)
		go func() {
			go func() { result <- direct(context.Background(), m, c) }()
		}()
		return <-result
	})
}

// forget makes the call after its handler has returned.
func forget(ctx context.Context, m string, c call) error {
	go func() {
		time.Sleep(20 * time.Millisecond)
		_ = direct(ctx, m, c)
	}()
	return nil
}

type job struct {
	ctx    context.Context
	mark   string
	call   call
	result chan error
}

func (j job) run() { j.result <- direct(j.ctx, j.mark, j.call) }

func work(from chan job) {
	for j := range from {
		j.run()
	}
}

func pooled(keepContext bool, submit func(job)) pattern {
	return func(ctx context.Context, m string, c call) error {
		if !keepContext {
			ctx = context.Background()
		}
		return await(m, func() error {
			result := make(chan error, 1)
			submit(job{ctx, m, c, result})
			return <-result
		})
	}
}

var (
	jobs     = make(chan job, 16)
	lazyJobs = make(chan job)
)

func startPools() {
	const workers = 256 // enough that routes which come back to a member cannot deadlock
	for range workers {
		go work(jobs)
	}
}

// submitLazily starts a worker if none is idle, so workers begin as one
// request's goroutine and go on to serve others.
func submitLazily(j job) {
	select {
	case lazyJobs <- j:
	default:
		go func() {
			j.run()
			work(lazyJobs)
		}()
	}
}

var queue struct {
	sync.Mutex
	jobs []job
	idle int
}

var queueReady = sync.NewCond(&queue)

// submitToQueue is submitLazily without channels.
func submitToQueue(j job) {
	queue.Lock()
	defer queue.Unlock()
	if queue.idle > len(queue.jobs) {
		queue.jobs = append(queue.jobs, j)
		queueReady.Signal()
		return
	}
	go func() {
		for {
			j.run()
			queue.Lock()
			queue.idle++
			for len(queue.jobs) == 0 {
				queueReady.Wait()
			}
			queue.idle--
			j, queue.jobs = queue.jobs[0], queue.jobs[1:]
			queue.Unlock()
		}
	}()
}

var polled struct {
	sync.Mutex
	jobs []job
	idle int
}

// submitToPoller is submitToQueue with workers that look for jobs, and are never woken.
func submitToPoller(j job) {
	polled.Lock()
	defer polled.Unlock()
	if polled.jobs = append(polled.jobs, j); polled.idle < len(polled.jobs) {
		polled.idle++
		go poll()
	}
}

func poll() {
	for {
		polled.Lock()
		if len(polled.jobs) == 0 {
			polled.Unlock()
			time.Sleep(5 * time.Millisecond)
			continue
		}
		j := polled.jobs[0]
		polled.jobs, polled.idle = polled.jobs[1:], polled.idle-1
		polled.Unlock()
		j.run()
		polled.Lock()
		polled.idle++
		polled.Unlock()
	}
}
