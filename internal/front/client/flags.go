package client

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// BreakpointFlags defines the options of a breakpoint.
func BreakpointFlags(flags *pflag.FlagSet, spec *api.BreakpointSpec) {
	flags.StringVar(&spec.Condition, "if", "", "fire only when this Go `expression` is true")
	flags.BoolVar(&spec.Capture, "capture", spec.Capture, "record the stack with its variables, and don't stop the fleet")
	flags.Var((*ByteSize)(&spec.CaptureSize), "capture-size", "copy up to this `size` of what the frames reach in each process, such as 1MB (default 64KB, and at most 8MB)")
	flags.BoolVar(&spec.Snapshot, "snapshot", spec.Snapshot, "copy the request's processes while the fleet runs, and read them later; --times is then 1 unless it is given")
	flags.BoolVar(&spec.Pause, "pause", spec.Pause, "with --snapshot, pause the fleet for the copies, so that all are of one moment, however large or far")
	flags.BoolVar(&spec.AlwaysReady, "always-ready", false, "keep the fleet ready for this stop even where that slows its clock, for a hit that comes later than 10s and not through lull send")
	flags.IntVar(&spec.Record, "record", 0, "take a snapshot, and keep each of up to `N` steps after it")
	flags.BoolVar(&spec.Checkpoints, "checkpoints", false, "with --snapshot, also copy what the rest of the request reads, so that private steps pass its calls")
	flags.BoolVar(&spec.Into, "into", false, "with --record, step into calls, remote ones too")
	flags.BoolVar(&spec.Mine, "mine", false, `fire only for requests sent with the header "Lull-Tag: YOUR-NAME", or the cookie or baggage lull-tag=YOUR-NAME`)
	flags.StringVar(&spec.Trace, "trace", "", "fire only for the request with this W3C trace `id`")
	flags.Var(&spec.Header, "header", "fire only for requests that entered the fleet with this header or gRPC metadata, as `NAME=VALUE`")
	flags.Var(&spec.Query, "query", "fire only for requests that entered the fleet with this in their URL's query, as `NAME=VALUE`")
	flags.Var(&spec.Baggage, "baggage", "fire only for requests that entered the fleet with this in their W3C baggage, as `NAME=VALUE`")
	flags.StringVar(&spec.Log, "log", spec.Log, "record only this `message`, with its {expressions} filled in")
	flags.StringVar(&spec.HitCondition, "hit-count", "", "fire only when the fleet-wide count passes this `test`: 5, '>= 5', '% 5'")
	flags.IntVar(&spec.Times, "times", spec.Times, "clear the breakpoint after `N` hits in the whole fleet")
	flags.BoolVar(&spec.Force, "force", false, "arm even a member with a system call that lull cannot guard; if that call blocks SIGTRAP, a hit kills the member")
	flags.BoolVar(&spec.NewGroup, "new-group", false, "accept a group with no members whose name looks like a typing error")
	flags.DurationVar(&spec.For, "for", 0, "how long the breakpoint lasts (default 4h, and at most 168h)")
}

// A ByteSize is an option that is written as a number, with K, M or G for KiB, MiB or GiB.
type ByteSize int

// mostBytes has 18 digits, so Set takes whatever String gives.
const mostBytes = 1 << 59

var sizePattern = lazy.Regexp(`^(?i)([0-9]{1,18}) ?(?:([KMG])(?:i?B)?|B)?$`)

func (s *ByteSize) String() string { return strconv.Itoa(int(*s)) }

// Type implements pflag.Value.
func (*ByteSize) Type() string { return "size" }

// Set implements pflag.Value.
func (s *ByteSize) Set(text string) error {
	match := sizePattern().FindStringSubmatch(text)
	if match == nil {
		return errors.New("write a size such as 256KB or 2MB")
	}
	number, _ := strconv.Atoi(match[1])
	shift := map[string]int{"K": 10, "M": 20, "G": 30}[strings.ToUpper(match[2])]
	switch {
	case number == 0:
		return errors.New("a size cannot be zero")
	case number > mostBytes>>shift:
		return errors.New("that size is too large")
	}
	*s = ByteSize(number << shift)
	return nil
}

// PageFlags defines the options that pick a page of a value's elements.
func PageFlags(flags *pflag.FlagSet, page *api.Page) {
	flags.IntVar(&page.Start, "start", 0, "the first element of an array, slice or map to show")
	flags.IntVar(&page.Count, "count", 0, "how many elements to show")
	page.Depth = api.Whole
	flags.Func("depth", "follow pointers this many `levels` down; by default, all of a request's data is shown", func(text string) (err error) {
		if page.Depth, err = strconv.Atoi(text); err != nil || page.Depth < 1 || page.Depth > api.MaxDepth {
			return fmt.Errorf("it must be a number from 1 to %d", api.MaxDepth)
		}
		return nil
	})
}

// leastTimeout is the shortest that clocks can be kept within.
const leastTimeout = 14 * time.Millisecond

// An option with one of these names would mean something else if it were zero or empty, as a script's unset variable is.
var (
	notZero  = strings.Fields("for snapshot-life heap-life snapshot-wait hold-limit idle-limit max-lag tightest-timeout last count stop goroutine breakpoint times record")
	notEmpty = strings.Fields("if changes hit process group log hit-count trace label user fleet restore")
)

const longestKey, notEmptyKey = "longest", "not-empty"

// Limit has CheckFlags refuse a longer duration.
func Limit(flag *pflag.Flag, longest time.Duration) {
	flag.Annotations = map[string][]string{longestKey: {longest.String()}}
}

// RefuseEmpty has CheckFlags refuse an empty value, where another command's option of that name may have one.
func RefuseEmpty(flag *pflag.Flag) {
	flag.Annotations = map[string][]string{notEmptyKey: {}}
}

// CheckFlags refuses the first option that was given a value which makes no sense, whichever command has it.
func CheckFlags(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if problem := problemWith(flag, flags); problem != "" && err == nil {
			err = fmt.Errorf("--%s %s", flag.Name, problem)
		}
	})
	return err
}

func problemWith(flag *pflag.Flag, all *pflag.FlagSet) string {
	name, kind, value := flag.Name, flag.Value.Type(), flag.Value.String()
	isNumber := kind == "duration" || strings.Contains(kind, "int") || strings.Contains(kind, "float")
	length, _ := time.ParseDuration(value)
	longest, errLongest := time.ParseDuration(strings.Join(flag.Annotations[longestKey], ""))
	number, _ := strconv.Atoi(value)
	switch {
	case isNumber && strings.Contains(value, "-"):
		return "cannot be negative"
	case isNumber && (value == "0" || value == "0s") && slices.Contains(notZero, name):
		return "must be more than 0"
	case strings.TrimSpace(value) == "" && (slices.Contains(notEmpty, name) || flag.Annotations[notEmptyKey] != nil):
		return "cannot be empty"
	case name == "tightest-timeout" && length < leastTimeout:
		return fmt.Sprintf("must be at least %v, since clocks cannot be kept closer", leastTimeout)
	case errLongest == nil && length > longest:
		return fmt.Sprint("can be at most ", longest)
	case name == "count" && number > api.MaxPage:
		return fmt.Sprint("can be at most ", api.MaxPage)
	case name == "trace":
		if _, err := token.ParseTrace(value); err != nil {
			return "is wrong: " + err.Error()
		}
	case name == "goroutine" && !all.Changed("process"):
		return "needs --process"
	case value != "" && strings.Contains(flag.Usage, "`host:port`"):
		_, port, err := net.SplitHostPort(value)
		if number, portErr := net.LookupPort("tcp", port); err != nil || portErr != nil || strings.ContainsAny(value, " /") || number == 0 && name != "listen" {
			return fmt.Sprintf("must be HOST:PORT, not %.80q", value)
		}
	}
	return ""
}

// StepFlags adds the options that every step has.
func StepFlags(flags *pflag.FlagSet, request *api.StepRequest) {
	flags.DurationVar(&request.Wait, "wait", 0, "give up after this much fleet time of waiting, up to 1m (default 5.5s)")
	Limit(flags.Lookup("wait"), hostapi.StepLimit)
}

// Into is where a step's flags send it.
type Into struct{ Remote, Libraries bool }

// IntoFlags adds those that only `step` has.
func IntoFlags(flags *pflag.FlagSet) *Into {
	var into Into
	flags.BoolVar(&into.Remote, "remote", false, "run the request to a handler in another service: the next one, or one of GROUP")
	// --libraries lets a step end in a library. It is off because a step then reaches a handler or a callback only through all of the
	// library's lines. Turn it on to debug the library itself. See journal/stepping.md.
	flags.BoolVar(&into.Libraries, "libraries", false, "end in a library's function too, and not only in the program's own code")
	return &into
}

// Apply gives a request its kind and its group, which may be empty.
func (into Into) Apply(request *api.StepRequest, group string) error {
	switch {
	case into.Remote && into.Libraries:
		return errors.New("a step is either --remote or --libraries")
	case into.Remote:
		request.Kind, request.Group = api.StepRemote, group
	case group != "":
		return errors.New("a group goes with --remote")
	case into.Libraries:
		request.Kind = api.StepLibraries
	}
	return nil
}
