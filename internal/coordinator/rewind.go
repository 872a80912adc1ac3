package coordinator

import (
	"context"
	"strings"
	"time"

	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/restore"
	"lull.example/lull/internal/ticket"
)

// hailLimit outlasts a leader's poll of a member that does not answer.
const hailLimit = 1200 * time.Millisecond

// rewind does what Config.Restore or Config.Alone asks for.
func rewind(ctx context.Context, config Config, join *ticket.Ticket) error {
	if config.Restore == "" && !config.Alone {
		return nil
	}
	db, err := openState(config.Home)
	if err != nil {
		return err
	}
	defer db.Close()
	if config.Alone {
		return restore.Alone(ctx, config.Home, db)
	}
	return restore.FromBackup(ctx, config.Home, db, config.Restore, hits.Migration, func() []string {
		others := whoHails(config.Listen)
		if join != nil {
			others = append(others, join.Addresses()...)
		}
		return others
	})
}

// whoHails returns the address of a coordinator that misses one at this port, if there is any. An empty home knows of none.
func whoHails(listen string) (addresses []string) {
	if listen == "" || strings.HasSuffix(listen, ":0") {
		return nil
	}
	port, err := endpoint.Listen(listen)
	if err != nil { // the start says so
		return nil
	}
	defer port.Close()
	_ = port.Calls.Close() // so that a poll fails at once
	for began := time.Now(); addresses == nil && time.Since(began) < hailLimit; {
		addresses = awaitHail(port)
	}
	return addresses
}
