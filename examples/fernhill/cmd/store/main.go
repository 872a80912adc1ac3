// Store serves Fernhill's transactional store, on bbolt or PostgreSQL.
package main

import (
	"context"
	"flag"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/mesh"
	"lull.example/fernhill/internal/store"
)

func main() {
	data := flag.String("data", "data", "the `folder` for the bbolt file")
	postgres := flag.String("postgres", "", "keep the data in the PostgreSQL server at this `URL` instead")
	member.Main(catalog.Store, func(ctx context.Context, m *member.Member) error {
		etcd, err := m.Etcd()
		if err != nil {
			return err
		}
		var s store.Store
		if *postgres == "" {
			s, err = store.OpenBolt(*data, m.Record)
		} else {
			s, err = store.OpenPostgres(ctx, *postgres, m.Record)
		}
		if err != nil {
			return err
		}
		server := mesh.NewServer(m)
		mesh.Handle(server, "Lock", s.Lock)
		mesh.Handle(server, "Commit", s.Commit)
		mesh.Handle(server, "List", s.List)
		return server.Serve(ctx, etcd)
	})
}
