package stage

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"

	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// A Remote is a Fernhill that already runs on other machines. Its record is there too, so a benchmark
// only logs when each phase began and ended. `fernhill check --phases` judges the phases afterwards.
type Remote struct {
	Home, Gateways, Phases string
}

func (r *Remote) addFlags() {
	flag.StringVar(&r.Home, "home", "", "drive the running fleet of this administrator's LULL_HOME `folder`, and start none")
	flag.StringVar(&r.Gateways, "gateways", "", "with --home, the `addresses` of some of Fernhill's gateways, with commas")
	flag.StringVar(&r.Phases, "phases", "", "with --home, the `file` to add each timed phase to, for \"fernhill check --phases\"")
}

func (r *Remote) drive(lull string, measure func(*Stage) error) error {
	if r.Home == "" || r.Gateways == "" || r.Phases == "" || lull == "" {
		return errors.New("a fleet that already runs needs all of --home, --gateways, --phases and --lull")
	}
	admin, err := home.Home(r.Home).Client()
	if err != nil {
		return err
	}
	fleet := &fleettest.Fleet{Client: fleettest.Client{Binary: lull, Home: r.Home}}
	return measure(&Stage{Fleet: fleet, Admin: admin, gateways: strings.Split(r.Gateways, ","), remote: *r})
}

// IsRemote reports whether the fleet runs on other machines. The Stage then has no Hosts, Coordinator or Fernhill.
func (s *Stage) IsRemote() bool { return s.remote != Remote{} }

// LogPhase adds a timed phase to a remote fleet's file of phases.
func (s *Stage) LogPhase(name string, began, ended fleettest.Moment) error {
	file, err := os.OpenFile(s.remote.Phases, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, began, ended, name)
	return errors.Join(err, file.Close())
}
