// Package sharing tests a fleet with several users, and a coordinator that loses its disk.
package sharing

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/token"
)

func TestMain(m *testing.M) { rig.Main(m) }

// counters is a fleet with one member of the group "counter" on each host.
type counters struct {
	rig.Fleet
	addresses []string
}

func startCounters(t *testing.T) counters {
	t.Helper()
	t.Parallel()
	return countersOn(t, 2)
}

func countersOn(t testing.TB, hosts int, coordinatorArgs ...string) counters {
	t.Helper()
	return countersIn(t, fleettest.Config{Hosts: hosts, CoordinatorArgs: coordinatorArgs})
}

// startThree is startCounters with three coordinators.
func startThree(t *testing.T) counters {
	t.Helper()
	t.Parallel()
	return threeOn(t, 2)
}

// threeOn is countersOn with three coordinators, of which the founder leads at first.
func threeOn(t testing.TB, hosts int) counters {
	t.Helper()
	return countersIn(t, fleettest.Config{Hosts: hosts, Coordinators: 3})
}

func countersIn(t testing.TB, config fleettest.Config) counters {
	t.Helper()
	c := counters{Fleet: rig.Start(t, config)}
	for _, host := range c.Hosts {
		_, address := c.launch(host, "counter-"+host.Name, counterProgram())
		c.addresses = append(c.addresses, address)
	}
	return c
}

func counterProgram() string {
	return rig.Program(rig.Lull(), "e2e/sharing/testdata/counter", "--debug-main")
}

// launch starts a member of the group, and returns its address once it listens.
func (c counters) launch(host *fleettest.Host, name, program string) (*fleettest.Process, string) {
	c.Admin.T.Helper()
	file := filepath.Join(c.Dir, name+".address")
	member := rig.Must(host.Launch("counter", name, program, file))
	var address []byte
	rig.Until(c.Admin.T, "the counter listens", func() bool {
		address, _ = os.ReadFile(file)
		return len(address) > 0
	})
	return member, string(address)
}

// send makes a request, tagged as a user's unless tag is empty. The channel gets its reply, or its error.
func (c counters) send(member int, word, tag string) <-chan string {
	return sendTo(c.addresses[member]+"/", word, tag)
}

func sendTo(address, word, tag string) <-chan string {
	reply := make(chan string, 1)
	go func() {
		request := rig.Must(http.NewRequest(http.MethodGet, "http://"+address+"?"+word, nil))
		if tag != "" {
			request.Header.Set(token.TagHeader, tag)
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			reply <- err.Error()
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		reply <- string(body)
	}()
	return reply
}

// awaitHits returns the hits once there are at least so many.
func awaitHits(user rig.User, count int, flags ...string) (hits []api.Hit) {
	user.T.Helper()
	rig.Until(user.T, "the hits are listed", func() bool {
		hits = rig.Ask[api.HitList](user, "hits", flags...).Hits
		return len(hits) >= count
	})
	return hits
}

func stateOf(user rig.User) api.FleetState { return rig.Ask[api.Status](user, "status").FleetState }
