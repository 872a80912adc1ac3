package local

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"lull.example/lull/verify/drive"
	"lull.example/lull/verify/record"
)

// parseFault takes NAME, or NAME@MOMENT.
func parseFault(text string) (name string, moment record.Moment, err error) {
	name, at, aimed := strings.Cut(text, "@")
	if _, ok := faults[name]; !ok {
		return "", "", fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(slices.Sorted(maps.Keys(faults)), ", "))
	}
	if moment = record.Moment(at); !aimed {
		return name, "", nil
	}
	if !slices.Contains(record.Moments, moment) {
		return "", "", fmt.Errorf("there is no moment %q; choose from %v", at, record.Moments)
	}
	if !slices.Contains(aimable, name) {
		return "", "", fmt.Errorf("%s cannot be aimed; choose from %s", name, strings.Join(aimable, ", "))
	}
	return name, moment, nil
}

// aimable lists the faults that strike at once, and need no pause of their own.
var aimable = []string{
	"kill-coordinator", "old-coordinator", "empty-coordinator", "stop-coordinator", "stall-coordinator", "cut-coordinator", "cut-calls-coordinator",
	"kill-agent", "stop-agent", "restart-agent", "empty-agent", "old-agent", "cut-agent", "cut-calls-agent", "cut-uplink", "long-cut-uplink", "cut-one-way",
	"nothing", "kill-idle-agents", "slow-agent", "kill-readers", "stop-readers", "revoke-user", "reboot-host", "reboot-without-coordinator",
}

// AimedFaults draws n pairs of a fault and a moment, none twice until all have come.
func AimedFaults(n int, seed uint64) (drawn []string) {
	var pairs []string
	for _, name := range aimable {
		for _, moment := range record.Moments {
			pairs = append(pairs, name+"@"+string(moment))
		}
	}
	rand.New(rand.NewPCG(seed, 0xa13)).Shuffle(len(pairs), func(i, j int) { pairs[i], pairs[j] = pairs[j], pairs[i] })
	for i := range n {
		drawn = append(drawn, pairs[i%len(pairs)])
	}
	return drawn
}

// aim has the driver bring about a moment, and strikes in it.
func (s scene) aim(name string, moment record.Moment) (err error) {
	came := s.driver.Play(drive.Aim{
		Moment: moment, Host: s.victim, Agent: s.host().Client, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		Strike: func(host int) {
			s.victim = host
			err = s.strike(name, moment)
		},
	})
	if !came {
		s.missed = errors.Join(s.missed, fmt.Errorf("%s@%s: lull did not let the moment come about; the driver's record has its answers", name, moment))
	}
	return err
}
