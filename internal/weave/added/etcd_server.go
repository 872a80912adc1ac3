//go:build ignore

package etcdserver

import (
	"context"

	"go.etcd.io/etcd/server/v3/etcdserver/apply"
)

func lullPropose(ctx context.Context, id uint64) apply.LullProposal {
	return apply.LullPropose(ctx, id)
}
