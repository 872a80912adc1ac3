package main

import (
	"context"
	"flag"
	"strings"

	"lull.example/fernhill/internal/builds"
)

func buildCommand(flags *flag.FlagSet) func(context.Context) error {
	tool := flags.String("tool", "lull", "the `program` that builds: lull or go")
	buildFlags := flags.String("flags", "", "further `words` for its build command, such as --debug-main")
	source := flags.String("source", ".", "the `folder` of Fernhill's module")
	bin := flags.String("bin", "bin", "the `folder` for the programs")
	return func(ctx context.Context) error {
		return builds.Build(ctx, *tool, *source, *bin, strings.Fields(*buildFlags)...)
	}
}
