//go:build ignore

package etcdserver

import (
	"context"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver/apply"
)

func lullPropose(ctx context.Context, id uint64) sync.LullCall {
	return apply.LullPropose(ctx, id)
}
