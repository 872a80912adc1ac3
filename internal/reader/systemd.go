package reader

import (
	"context"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/readerapi"
)

// feedWatchdog tells systemd that the reader lives, for as long as it answers a call from itself.
// With no WatchdogSec it does nothing.
func feedWatchdog(ctx context.Context, self *rpc.Client) error {
	defer self.Close()
	limit, err := daemon.SdWatchdogEnabled(false)
	for ; limit > 0 && ctx.Err() == nil; notify.Sleep(ctx, min(limit/4, time.Second)) {
		if _, err := readerapi.Ping.Call(ctx, self, api.None{}); err == nil {
			_, _ = daemon.SdNotify(false, daemon.SdNotifyWatchdog) // if it never arrives, the reader is restarted
		}
	}
	return err
}
