package sharing

import (
	"os"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/home"
)

func TestAFleetThatWentOnAloneRecoversLikeAnyLoneOne(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	founder := c.Coordinator
	own := rig.User{Client: founder.Client, T: t}
	own.Do("break", "counter", "main.serve", "--log", "{word}")
	file := c.saveBackup()
	rig.Check(t, c.AddCoordinators(t.Context(), 2))
	rig.Until(t, "the host has heard of several", func() bool {
		_, err := os.Stat(home.Home(c.Hosts[0].Home).KnownCoordinators())
		return err == nil
	})
	for _, d := range c.Coordinators {
		d.Crash()
	}
	rig.Check(t, founder.RestartInPlaceOfTicket("--restore", file))
	c.awaitProcesses(1)
	founder.Crash()
	rig.Check(t, os.Remove(home.Home(founder.Home).CoordinatorDB()))
	rig.Check(t, founder.RestartInPlaceOfTicket())
	c.awaitRefusal(c.Hosts...)
	_, err := own.Run(t.Context(), "recover")
	if err != nil && !strings.Contains(err.Error(), "knows of several coordinators") {
		t.Fatal(err)
	}
	knownbug.Expect(t, "recover-refused-after-alone", err)
}
