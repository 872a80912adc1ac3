// Load sends Fernhill's front-door requests, and audits the writes among them.
package main

import (
	"context"
	"errors"
	"flag"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/load"
	"lull.example/fernhill/internal/member"
)

func main() {
	rate := flag.Float64("rate", 200, "requests a second, in an open loop")
	workers := flag.Int("workers", 0, "saturate the fleet with this many closed loops instead")
	deliver := flag.Bool("deliver", false, "also send four Deliver requests a second")
	member.Main(catalog.Load, func(ctx context.Context, m *member.Member) error {
		if *rate <= 0 {
			return errors.New("--rate must be above 0")
		}
		etcd, err := m.Etcd()
		if err != nil {
			return err
		}
		generator := load.New(m, etcd)
		generator.Delivers = *deliver
		generator.Run(ctx, *rate, *workers)
		return nil
	})
}
