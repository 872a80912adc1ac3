package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"time"

	"lull.example/fernhill/internal/check"
	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/record"
)

var errNoticed = errors.New("the services noticed something")

func recordsFlag(flags *flag.FlagSet) *string {
	return flags.String("records", "records", "the `folder` with one run's record; it is searched at any depth")
}

func checkCommand(flags *flag.FlagSet) func(context.Context) error {
	var o check.Options
	records := recordsFlag(flags)
	asJSON := flags.Bool("json", false, "print one JSON object")
	phases := flags.String("phases", "", "print a row for each line of this `file`, which has a phase's --since, its --until and its name")
	flags.BoolVar(&o.Processes, "processes", false, "list when each process stopped and resumed in each pause")
	flags.Int64Var(&o.Since, "since", 0, "ignore what came before this Unix time, in `nanoseconds`")
	flags.Int64Var(&o.Until, "until", 0, "ignore what came after this Unix time, in `nanoseconds`")
	flags.DurationVar(&o.MaxSkew, "max-skew", 100*time.Millisecond, "fail if two clocks differ by more")
	flags.DurationVar(&o.MaxJump, "max-jump", 100*time.Millisecond, "fail if a clock jumps by more across a pause")
	return func(context.Context) error {
		processes, err := record.ReadAll(*records)
		if err != nil {
			return fmt.Errorf("read the record (--records names its folder): %w", err)
		}
		if *phases != "" {
			return checkPhases(processes, *phases, o)
		}
		report, err := check.Run(processes, o)
		if err != nil {
			return err
		}
		if !*asJSON {
			report.Print(os.Stdout)
		} else if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
			return err
		}
		if !report.Clean {
			return errNoticed
		}
		return nil
	}
}

func checkPhases(processes []*record.Process, path string, o check.Options) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	phases, err := check.ParsePhases(string(text))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	phases.Check(processes, o)
	phases.Print(os.Stdout)
	if !phases.Clean() {
		return errNoticed
	}
	return nil
}

func waitCommand(flags *flag.FlagSet) func(context.Context) error {
	records := recordsFlag(flags)
	timeout := flags.Duration("timeout", 2*time.Minute, "how long to wait")
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, *timeout)
		defer cancel()
		for {
			processes, err := record.ReadAll(*records)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if check.Steady(processes) {
				return nil
			}
			if !member.Sleep(ctx, 250*time.Millisecond) {
				return fmt.Errorf("the fleet is not steady: %d processes have a record in %s; %s", len(processes), *records, latestIncident(processes))
			}
		}
	}
}

func latestIncident(processes []*record.Process) string {
	text, latest := "none has recorded an incident", int64(0)
	for _, p := range processes {
		for _, e := range p.Entries {
			if e.Incident != nil && p.Epoch+e.Real > latest {
				text, latest = fmt.Sprintf("the latest incident is in %s: %s", p.Name, e.Incident.Detail), p.Epoch+e.Real
			}
		}
	}
	return text
}
