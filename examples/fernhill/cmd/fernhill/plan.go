package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"lull.example/fernhill/internal/plan"
)

func planCommand(flags *flag.FlagSet) func(context.Context) error {
	var o plan.Options
	flags.IntVar(&o.Size, "size", plan.MinSize, "processes in all; 600 is the full fleet, at 20,000 requests a second")
	flags.IntVar(&o.Rate, "rate", 0, "front-door requests a second (default: follows from the size)")
	flags.IntVar(&o.Workers, "saturate", 0, "replace the open loop with this many closed loops")
	flags.BoolVar(&o.Symptoms, "symptoms", false, "add customers whose requests hang, fail or get a wrong price")
	flags.BoolVar(&o.Queue, "queue", false, "add a route that crosses a NATS queue")
	flags.BoolVar(&o.RealSize, "real-size", false, "give the API and pricing members real heaps, and the programs of the command build")
	o.Heaps = map[string]int{}
	flags.Func("heap", "`GROUP=MB` sets the live heap of each member of a group; it may be repeated", func(text string) (err error) {
		group, size, _ := strings.Cut(text, "=")
		o.Heaps[group], err = strconv.Atoi(size)
		return err
	})
	flags.StringVar(&o.Launcher, "launcher", "", "`words` before the commands of the autoscaler's members; {group} and {name} are filled in")
	flags.StringVar(&o.Bin, "bin", "", "the `folder` of Fernhill's programs (default: this program's)")
	flags.StringVar(&o.Data, "data", "", "the `folder` for the stores (default: data, beside the fleet file)")
	flags.StringVar(&o.Records, "records", "", "the `folder` for the record (default: records, beside the fleet file)")
	hosts := flags.String("hosts", "1", "a number of loopback hosts, or a `list` such as alpha,beta or h1=10.0.0.1,h2=10.0.0.2")
	store := flags.String("store", "bbolt", "bbolt or postgres")
	fleetFile := flags.String("fleet", "fleet.yaml", "the fleet `file` to write")

	return func(context.Context) error {
		if o.Postgres = *store == "postgres"; !o.Postgres && *store != "bbolt" {
			return fmt.Errorf("unknown store %q: choose bbolt or postgres", *store)
		}
		self, err := os.Executable()
		if err != nil {
			return err
		}
		dir := filepath.Dir(*fleetFile)
		for folder, standard := range map[*string]string{
			&o.Bin: filepath.Dir(self), &o.Data: filepath.Join(dir, "data"), &o.Records: filepath.Join(dir, "records"),
		} {
			if *folder, err = filepath.Abs(cmp.Or(*folder, standard)); err != nil {
				return err
			}
		}
		if o.Hosts, err = plan.ParseHosts(*hosts); err != nil {
			return err
		}
		fleet, err := plan.New(o)
		if err != nil {
			return err
		}
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
		return fleet.Write(*fleetFile)
	}
}
