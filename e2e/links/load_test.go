//go:build linux

package links

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

var (
	stacks = flag.Int("stacks", 150, "how many stacks to check under load")
	seed   = flag.Uint64("seed", 1, "of the routes under load")
)

// Many requests are in flight, some messages are delivered twice, and a sender is killed now and then.
func checkUnderLoad(f *fleet) {
	const clients, stacksPerKill = 12, 100
	f.Admin.Do("break", "relay", "main.leaf")
	ctx, stop := context.WithCancel(f.t.Context())
	var sending sync.WaitGroup
	defer sending.Wait()
	defer stop()
	for client := range uint64(clients) {
		sending.Go(func() {
			all := slices.Concat(routes(), poolRoutes, []string{"pool-batch:door"}, slices.Repeat([]string{everyHop}, len(ways)))
			for random := rand.New(rand.NewPCG(*seed, client)); ctx.Err() == nil; {
				ctx, cancel := context.WithTimeout(ctx, 3*time.Second) // its message may have gone with a process
				route := all[random.IntN(len(all))]
				_, request := f.request(ctx, route, followed(route)...)
				if do(request) != nil {
					<-ctx.Done()
				}
				cancel()
			}
		})
	}
	whole, killed := 0, 0
	for i := 1; i <= *stacks; i++ {
		hit := rig.Must(api.Wait.Call(f.t.Context(), f.api, api.None{})).Hit
		kills := i%stacksPerKill >= stacksPerKill/2 && hit.Process == "b" && killed < (i+stacksPerKill/2)/stacksPerKill
		if kills {
			killed++
			rig.Check(f.t, f.members["a"].Kill())
			f.members["a"].Wait()
		}
		if f.check(f.stack("")) {
			whole++
		}
		if f.resume(); kills {
			f.launch("a")
		}
	}
	if f.t.Logf("%d of %d stacks were whole, with %d kills", whole, *stacks, killed); whole == 0 || killed == 0 {
		f.t.Error("the load did not do what it is for")
	}
}
