// Package client holds what the front ends do alike on top of the API: waiting
// through a coordinator's restart, reading all hits, keeping a session alive,
// and finding source files.
package client

import (
	"context"
	"fmt"
	"strings"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
)

// retryPeriod is the wait between calls to a coordinator that does not answer.
const retryPeriod = 100 * time.Millisecond

// Retry repeats a call that only reads for as long as the coordinator is
// unavailable. If ctx ends between tries, it returns the last try's error.
func Retry[Request, Reply any](ctx context.Context, c *rpc.Client, method rpc.Method[Request, Reply], request Request) (Reply, error) {
	for {
		reply, err := method.Call(ctx, c, request)
		if rpc.CodeOf(err) != rpc.Unavailable || !rest(ctx) {
			return reply, err
		}
	}
}

// Advise adds what to do to the error of a coordinator that did not answer.
func Advise(err error) error {
	if rpc.CodeOf(err) == rpc.Unavailable && !strings.Contains(err.Error(), "`lull ") {
		retry := ", and try again"
		if strings.Contains(err.Error(), "try again") {
			retry = ""
		}
		return fmt.Errorf("%w; check that the coordinator runs (`lull up` or `lull coordinator`)%s", err, retry)
	}
	return err
}

// rest waits for retryPeriod, and reports whether ctx outlasted it.
func rest(ctx context.Context) bool {
	notify.Sleep(ctx, retryPeriod)
	return ctx.Err() == nil
}
