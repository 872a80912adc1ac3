// Command verify checks lull's promises from outside. See the README beside it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/check"
	"lull.example/lull/verify/drive"
	"lull.example/lull/verify/local"
	"lull.example/lull/verify/record"
)

const usage = `usage: verify COMMAND [flags]

  local   run everything on this machine, and check the record
  storm   the same with three coordinators, relays, queues and two faults at once; needs root
  host    run one host's services, beside its agent
  drive   play the engineers, on the first host
  note    record a fault that is injected from outside
  admin   run and record a lull command of the administrator's
  knock   record whether an agent gets in with a revoked ticket
  login   record whether a user does
  check   check a record`

// A command declares its flags, and returns what to do once they are parsed.
type command func(flags *flag.FlagSet) func(context.Context) error

func main() {
	commands := map[string]command{
		"local": runLocal, "storm": runStorm, "host": runHost, "drive": runDrive, "note": runNote, "check": runCheck,
		"admin": asAdmin(func(a *drive.Admin, args []string) error { a.Do(args...); return nil }),
		"knock": asAdmin(func(a *drive.Admin, args []string) error { return a.Knock(args[0]) }),
		"login": asAdmin(func(a *drive.Admin, args []string) error { return a.KnockAsUser(args[0]) }),
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	run := commands[os.Args[1]](flags)
	_ = flags.Parse(os.Args[2:]) // exits on an error
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "verify:", err)
		os.Exit(1)
	}
}

func runLocal(flags *flag.FlagSet) func(context.Context) error {
	var c local.Config
	flags.StringVar((*string)(&c.Mode), "mode", string(local.Debugged), "debugged, or a control without lull: idle or signals")
	flags.StringVar(&c.Lull, "lull", "", "the lull `binary` (default: build the checkout's)")
	flags.IntVar(&c.Hosts, "hosts", 9, "the number of hosts")
	flags.IntVar(&c.Idle, "idle", 1, "further hosts, with no services; over 48 in all use relays")
	flags.DurationVar(&c.Calm, "calm", 15*time.Second, "the time between faults")
	flags.DurationVar(&c.Election, "election", 100*time.Millisecond, "the store's election timeout")
	flags.DurationVar(&c.Think, "think", 20*time.Millisecond, "a client's wait between requests")
	flags.IntVar(&c.Starters, "starters", 30, "members to start in each manual pause")
	flags.Uint64Var(&c.Seed, "seed", 1, "the seed of the engineers' and the faults' choices")
	faults := flags.String("faults", strings.Join(local.FaultNames(), ","), "the faults, in order; NAME@MOMENT aims one")
	aimed := flags.Int("aimed", 0, "in place of --faults, draw this many pairs of a fault and a moment")
	keep := flags.Bool("keep", false, "keep the record and the logs of a run that passes")
	return func(ctx context.Context) (err error) {
		c.Faults = strings.FieldsFunc(*faults, func(r rune) bool { return r == ',' })
		if *aimed > 0 {
			c.Faults = local.AimedFaults(*aimed, c.Seed)
		}
		if c.Dir, err = fleettest.TempDir(); err != nil {
			return err
		}
		if err = local.Run(ctx, c); ctx.Err() == nil {
			err = errors.Join(err, judge(c.Records(), c.Mode != local.Debugged))
		}
		if err != nil {
			return fmt.Errorf("%w\nthe record and the logs are in %s", err, c.Dir)
		}
		if *keep {
			fmt.Println("the record and the logs are in", c.Dir)
			return nil
		}
		return os.RemoveAll(c.Dir)
	}
}

// programFlags adds the flags of the commands that start services through the agent of $LULL_HOME.
func programFlags(flags *flag.FlagSet, c *drive.Config) {
	c.Layout.Flags(flags)
	c.Host.Home = os.Getenv("LULL_HOME")
	flags.StringVar(&c.Host.Binary, "lull", "lull", "the lull `binary`")
	flags.StringVar(&c.Tally, "tally", "tally", "the workload's `program`, built by lull build")
}

func runHost(flags *flag.FlagSet) func(context.Context) error {
	var c drive.Config
	programFlags(flags, &c)
	host := flags.String("host", "", "this host's `address`, one of --hosts")
	return func(ctx context.Context) error {
		if err := c.Layout.Validate(); err != nil {
			return err
		}
		var services errgroup.Group
		for _, s := range c.Layout.Services(*host) {
			cmd := c.Host.Command(ctx, drive.RunArgs(c.Layout, c.Tally, s)...)
			cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
			services.Go(cmd.Run)
		}
		return services.Wait()
	}
}

func runDrive(flags *flag.FlagSet) func(context.Context) error {
	var c drive.Config
	programFlags(flags, &c)
	flags.StringVar(&c.Homes, "homes", "homes", "the `folder` with a logged-in home for each of: "+strings.Join(drive.Users, ", "))
	flags.IntVar(&c.Starters, "starters", 30, "members to start in each manual pause")
	flags.Uint64Var(&c.Seed, "seed", 1, "the seed of the engineers' choices")
	length := flags.Duration("for", 5*time.Minute, "how long to work; SIGTERM ends the work sooner")
	return func(ctx context.Context) error {
		if err := c.Layout.Validate(); err != nil {
			return err
		}
		driver, err := drive.New(c)
		if err != nil {
			return err
		}
		if err := driver.Arm(); err != nil {
			return err
		}
		if err := driver.Begin(ctx); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, *length)
		defer cancel()
		driver.Work(ctx)
		return driver.End()
	}
}

func runNote(flags *flag.FlagSet) func(context.Context) error {
	var f record.Fault
	records := flags.String("records", "records", "the `folder` for the record")
	hosts := flags.String("hosts", "", "the `addresses` of the hosts that it strikes, with commas")
	flags.StringVar(&f.Name, "name", "", "what to call the fault")
	flags.StringVar((*string)(&f.Effect), "effect", "", "slow, reader, daemon, uplink, coordinator, outage or power-loss")
	flags.BoolVar(&f.LosesSnapshots, "loses-snapshots", false, "the coordinator's disk does not survive it")
	flags.DurationVar(&f.For, "for", 0, "how long it lasts, from now")
	return func(context.Context) error {
		switch f.Effect {
		case record.Slow, record.Reader, record.Daemon, record.Uplink, record.Coordinator, record.Outage, record.PowerLoss:
		default:
			return fmt.Errorf("there is no effect %q; see verify note --help", f.Effect)
		}
		w, err := record.Create(*records, record.Start{Process: "faults"})
		if err != nil {
			return err
		}
		f.Hosts = strings.Split(*hosts, ",")
		w.Write(record.Event{Fault: &f})
		return w.Close()
	}
}

// asAdmin makes a command that acts through the coordinator of $LULL_HOME.
func asAdmin(act func(admin *drive.Admin, args []string) error) command {
	return func(flags *flag.FlagSet) func(context.Context) error {
		client := fleettest.Client{Home: os.Getenv("LULL_HOME")}
		flags.StringVar(&client.Binary, "lull", "lull", "the lull `binary`")
		records := flags.String("records", "records", "the `folder` for the record")
		return func(context.Context) error {
			if flags.NArg() == 0 {
				return errors.New("admin takes a lull command, and knock and login a ticket")
			}
			w, err := record.Create(*records, record.Start{Process: "admin"})
			if err != nil {
				return err
			}
			return errors.Join(act(drive.NewAdmin(client, w), flags.Args()), w.Close())
		}
	}
}

func runCheck(flags *flag.FlagSet) func(context.Context) error {
	records := flags.String("records", "records", "the `folder` into which every machine's record was copied")
	control := flags.Bool("control", false, "the run had no lull, so judge only what the workload saw")
	return func(context.Context) error { return judge(*records, *control) }
}

func judge(records string, control bool) error {
	events, err := record.Read(records)
	if err != nil {
		return err
	}
	report, err := check.Check(events, check.Options{Control: control, Jump: check.PromisedJump, Skew: check.PromisedSkew, Wait: check.PromisedWait})
	if err != nil {
		return err
	}
	fmt.Print(report)
	if broken := report.Broken(); len(broken) > 0 {
		return fmt.Errorf("broken: %s", strings.Join(broken, ", "))
	}
	return nil
}
