package client

import (
	"errors"
	"time"

	"github.com/spf13/pflag"

	"lull.example/lull/internal/api"
)

// RequestFlags defines the options that pick among the requests in flight, and --all.
func RequestFlags(flags *pflag.FlagSet, request *api.RequestsRequest) (all *bool) {
	flags.Func("older", "list only those that are at least this `old`, such as 2s", func(text string) error {
		age, err := time.ParseDuration(text)
		if err != nil || age < 0 {
			return errors.New("give an age such as 2s or 500ms")
		}
		request.OlderMS = age.Milliseconds()
		return nil
	})
	flags.StringVar(&request.Group, "group", "", "list only those that the group with this `name` is serving")
	flags.BoolVar(&request.Mine, "mine", false, "list only those that have your tag")
	return flags.Bool("all", false, "list each request, and not only the oldest few at each place")
}

// TakeFlags defines the options that say what a snapshot with no breakpoint is of.
func TakeFlags(flags *pflag.FlagSet, request *api.TakeRequest) {
	flags.StringVar(&request.Request, "request", "", "copy the processes of the request with this `id`, which requests lists")
	flags.StringVar(&request.Group, "group", "", "copy every member of the group with this `name`, or of '*'")
}
