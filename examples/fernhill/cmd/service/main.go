// Service is one member of any of Fernhill's API and pricing groups.
package main

import (
	"context"
	"flag"
	"fmt"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/mesh"
	"lull.example/fernhill/internal/shipping"
)

func main() {
	groups := flag.Int("groups", catalog.Required, "how many API and pricing groups the fleet has")
	heap := flag.Int64("heap", 0, "the `MB` of its cache; with one, it also has 3,000 goroutines")
	member.Main("pricing", func(ctx context.Context, m *member.Member) error {
		if _, ok := catalog.Find(m.Group); !ok {
			return fmt.Errorf("%q is not an API or pricing group", m.Group)
		}
		if *heap > 0 {
			m.FillCache(ctx, *heap*1e6)
		}
		etcd, err := m.Etcd()
		if err != nil {
			return err
		}
		server := mesh.NewServer(m)
		shipping.Register(server, etcd, m.Group, *groups)
		return server.Serve(ctx, etcd)
	})
}
