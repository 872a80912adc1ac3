package cli

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/up"
)

func hostCommands() []*cobra.Command {
	return append([]*cobra.Command{upCommand(), restartCommand(), coordinatorCommand(), readerCommand(), agentCommand(), runCommand(), buildCommand(), doctorCommand(), unfenceCommand(), toolexecCommand()}, hiddenCommands()...)
}

// inHome adapts a command that works in the home.
func inHome(run func(cmd *cobra.Command, h home.Home, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		h, err := home.Find()
		if err != nil {
			return err
		}
		return run(cmd, h, args)
	}
}

type coordinatorOptions struct {
	restore                    string
	alone, recover, foundThree bool
	join                       string
	listen, advertise          string
	tlsCert, tlsKey            string
	noReader                   bool
	goneCheck                  string
	stepWallClock              bool
	tightestTimeout, holdLimit time.Duration
	snapshotWait               time.Duration
	idleLimit, maxLag          time.Duration
	snapshotDisk               client.ByteSize
	snapshotLife               time.Duration
	buildsDisk                 client.ByteSize
	heapLife                   time.Duration
}

func (o *coordinatorOptions) flags() *pflag.FlagSet {
	flags := pflag.NewFlagSet("coordinator", pflag.ContinueOnError)
	flags.StringVar(&o.listen, "listen", "", "the coordinator's `host:port`, for TCP and UDP (default: on loopback)")
	flags.StringVar(&o.advertise, "advertise", "", "the `host:port` at which others reach the coordinator, if that differs")
	flags.StringVar(&o.tlsCert, "tls-cert", "", "give browsers the certificate chain in this PEM `file` (default: a self-signed one)")
	flags.StringVar(&o.tlsKey, "tls-key", "", "the PEM `file` with the key of --tls-cert")
	wait, _ := time.ParseDuration(os.Getenv("LULL_SNAPSHOT_WAIT")) // or else the default
	flags.DurationVar(&o.snapshotWait, "snapshot-wait", max(0, wait), "how long a request may wait for its snapshot while the fleet runs (default: LULL_SNAPSHOT_WAIT, or four fifths of --tightest-timeout)")
	flags.DurationVar(&o.tightestTimeout, "tightest-timeout", 0, "the shortest timeout in any service, which sets how far clocks may differ (default 100ms)")
	flags.DurationVar(&o.maxLag, "max-lag", 0, "end a pause, and allow no other, once the fleet is this far behind real time (default: no limit)")
	flags.BoolVar(&o.stepWallClock, "step-wall-clock", false, "repay the lag of pauses seven times as fast, by small steps of the wall clock, which a program can notice")
	flags.DurationVar(&o.holdLimit, "hold-limit", 0, "how long a pause lasts unless it is extended (default 15m)")
	flags.DurationVar(&o.idleLimit, "idle-limit", 0, "how long a pause lasts while its user does nothing and others wait (default 2m)")
	flags.StringVar(&o.goneCheck, "gone-check", "", "run this `program` with a silent host's name, machine id and boot id; exit 0 says that this boot has ended")
	flags.Var(&o.snapshotDisk, "snapshot-disk", "the most that all snapshots take, not counting their second copies; one user's take a quarter of that `size` (default: three quarters of what the hosts can hold, or 10GB)")
	flags.Var(&o.buildsDisk, "builds-disk", "the most disk for binaries that run no more; past that `size`, the oldest are compressed and move to the hosts (default 4GB)")
	flags.DurationVar(&o.heapLife, "heap-life", 0, "how long a snapshot that nobody has read keeps more than its request's own pages (default 1h)")
	flags.DurationVar(&o.snapshotLife, "snapshot-life", 0, "how long a snapshot is kept (default 24h)")
	return flags
}

// passOn writes the flags that were given, of those named, for another command.
func passOn(flags *pflag.FlagSet, names ...string) []string {
	var args []string
	for _, name := range names {
		if flag := flags.Lookup(name); flag.Changed {
			args = append(args, fmt.Sprintf("--%s=%s", name, flag.Value))
		}
	}
	return args
}

func logsFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("logs", "", "write each service's output to NAME.log in this `folder`")
}

func upCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "up [FLEET.yaml]", Short: "Run a coordinator, an agent and a file's services in the foreground", Args: takes(0, 1)}
	cmd.Flags().AddFlagSet(new(coordinatorOptions).flags())
	logs := logsFlag(cmd)
	cmd.RunE = inHome(func(cmd *cobra.Command, h home.Home, args []string) error {
		config := up.Config{Home: h, Logs: *logs, Coordinator: passOn(cmd.Flags(), "listen", "advertise", "tls-cert", "tls-key", "tightest-timeout", "step-wall-clock", "hold-limit", "idle-limit", "max-lag", "snapshot-disk", "snapshot-life", "heap-life", "builds-disk", "snapshot-wait", "gone-check")}
		if len(args) > 0 {
			config.Fleet = args[0]
		}
		return runUp(cmd, config)
	})
	return cmd
}

func restartCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "restart NAME | GROUP", Short: "Restart a service that `lull up` runs here, or a group's one by one", Args: takes(1, 1)}
	return reporting(cmd, func(in *invocation) (api.Restarted, error) {
		h, err := home.Find()
		if err != nil {
			return api.Restarted{}, err
		}
		return runRestart(cmd, h, in.args[0])
	}, func(in *invocation, restarted api.Restarted) {
		in.out.Linef("Restarted %s.", strings.Join(restarted.Names, ", "))
		for _, note := range restarted.Notes {
			in.out.Warnf("Note: %s.", note)
		}
	})
}

func coordinatorCommand() *cobra.Command {
	var options coordinatorOptions
	cmd := &cobra.Command{Use: "coordinator", Short: "Run a coordinator; clients with its home administer the fleet", Args: takes(0, 0)}
	cmd.Flags().AddFlagSet(options.flags())
	// With --no-reader a supervisor can limit the reader's memory by itself. It is off because nothing can be read without a reader.
	// Turn it on if `lull reader` runs apart, as in the systemd units. See journal/switches.md.
	cmd.Flags().BoolVar(&options.noReader, "no-reader", false, "start no reader, because \"lull reader\" runs apart")
	cmd.Flags().StringVar(&options.join, "join", "", "a `ticket` from \"lull invite --coordinator\", to be one of that fleet's three; give it at every start (default: $"+up.TicketVariable+")")
	cmd.Flags().BoolVar(&options.foundThree, "found-three", false, "found a fleet of three coordinators, none of which ever confirms alone")
	cmd.Flags().StringVar(&options.restore, "restore", "", "start as a lone coordinator, from a `file` that \"lull backup\" made")
	cmd.Flags().BoolVar(&options.alone, "alone", false, "go on as a lone coordinator from this one's disk, because the other two are lost for good")
	cmd.Flags().BoolVar(&options.recover, "recover", false, "run \"lull recover\" whenever it is needed, as \"lull up\" has it")
	cmd.Flags().Lookup("recover").Hidden = true
	cmd.MarkFlagsMutuallyExclusive("join", "restore", "alone")
	cmd.MarkFlagsMutuallyExclusive("found-three", "restore", "alone")
	client.RefuseEmpty(cmd.Flags().Lookup("join")) // or a script's unset ticket would found another fleet
	cmd.RunE = inHome(func(cmd *cobra.Command, h home.Home, _ []string) error {
		if options.join != "" {
			return hideTicket(cmd, options.join)
		}
		options.join = os.Getenv(up.TicketVariable)
		return runCoordinator(cmd, h, options)
	})
	return cmd
}

type readerOptions struct {
	listen, advertise string
	child             bool
}

func readerCommand() *cobra.Command {
	var options readerOptions
	cmd := &cobra.Command{Use: "reader", Short: "Run one more reader of symbols and memory, in a home that is logged in as an administrator", Args: takes(0, 0)}
	cmd.Flags().StringVar(&options.listen, "listen", "", "the reader's `host:port` (default: a free port on every interface)")
	cmd.Flags().StringVar(&options.advertise, "advertise", "", "the `host:port` at which the coordinator reaches the reader, if that differs")
	cmd.Flags().BoolVar(&options.child, "child", false, "end when the input does")
	cmd.Flags().Lookup("child").Hidden = true
	cmd.RunE = inHome(func(cmd *cobra.Command, h home.Home, _ []string) error { return runReader(cmd, h, options) })
	return cmd
}

type agentOptions struct {
	join, name, listen, advertise string
	podDir                        string
	users                         []int
	snapshotMemory                client.ByteSize
	disk                          client.ByteSize
}

func unfenceCommand() *cobra.Command {
	return &cobra.Command{
		Use: "unfence", Short: "Remove lull's firewall rules from this machine", Args: takes(0, 0),
		Long: "Remove the rules with which agents on this machine have fenced off lost hosts.\nStop the agent first, since it would put them back. This needs root or CAP_NET_ADMIN.",
		RunE: func(cmd *cobra.Command, _ []string) error { return runUnfence(cmd) },
	}
}

func agentCommand() *cobra.Command {
	var options agentOptions
	cmd := &cobra.Command{Use: "agent --join TICKET", Short: "Run a host's agent", Args: takes(0, 0)}
	cmd.Flags().StringVar(&options.join, "join", "", "a `ticket` from \"lull invite --host\" (default: $"+up.TicketVariable+", or the one that this home last joined with)")
	cmd.Flags().StringVar(&options.name, "name", "", "this host's name in the fleet (default: the machine's)")
	cmd.Flags().StringVar(&options.listen, "listen", "", "the agent's `host:port`, for TCP and UDP (default: a free port on the interface that leads to the coordinator)")
	cmd.Flags().StringVar(&options.advertise, "advertise", "", "the `host:port` at which others reach the agent, if that differs")
	// --allow-user lets services run as their own users. It is off because any service can stop the whole fleet.
	// Turn it on for the users that you trust with that. See journal/switches.md.
	cmd.Flags().IntSliceVar(&options.users, "allow-user", nil, "let this `uid` use \"lull run\" too; the agent then needs root or CAP_SYS_PTRACE")
	cmd.Flags().Var(&options.snapshotMemory, "snapshot-memory", "the most memory for copies of paused processes; beyond that `size` they wait on the disk (default 256MB)")
	cmd.Flags().Var(&options.disk, "disk", "the most disk that this host gives to snapshots and hits, with the second copies of other hosts' (`size`; default 20GB)")
	cmd.Flags().StringVar(&options.podDir, "pod-dir", "", "serve a Kubernetes node's pods through this `folder`")
	cmd.Flags().Lookup("pod-dir").Hidden = true
	fleet := cmd.Flags().String("fleet", "", "also run this host's services from a fleet `file`")
	logs := logsFlag(cmd)
	cmd.RunE = inHome(func(cmd *cobra.Command, h home.Home, _ []string) error {
		if options.join != "" {
			return hideTicket(cmd, options.join)
		}
		options.join = os.Getenv(up.TicketVariable)
		switch {
		case *fleet == "" && *logs != "":
			return usageError(cmd, "--logs is for the services of --fleet")
		case *fleet == "":
			return runAgent(cmd, h, options)
		case options.name == "":
			return usageError(cmd, "--fleet needs --name, to pick this host's services")
		}
		host := up.Host{Name: options.name, Ticket: options.join, Options: passOn(cmd.Flags(), "listen", "advertise", "snapshot-memory", "disk")}
		for _, uid := range options.users {
			host.Options = append(host.Options, fmt.Sprint("--allow-user=", uid))
		}
		return runUp(cmd, up.Config{Home: h, Fleet: *fleet, Logs: *logs, Host: &host})
	})
	return cmd
}

func runCommand() *cobra.Command {
	var request launch.Request
	cmd := &cobra.Command{
		Use:   "run --group GROUP [--name NAME] -- COMMAND...",
		Short: "Start a service in the fleet",
		Long:  "Start a service in the fleet. It takes the place of this process, so its arguments,\nenvironment, input, output, signals and exit code are its own.",
		Args:  takes(1, many),
	}
	cmd.Flags().SetInterspersed(false)
	cmd.Flags().StringVar(&request.Group, "group", "", "the group that the service belongs to")
	cmd.Flags().StringVar(&request.Name, "name", "", "the process's name (default: the group and a random suffix)")
	cmd.Flags().StringArrayVar(&request.Probes, "probe", nil, "have the agent answer probes, also during a pause: `LISTEN=TARGET`, as in :9090=http://127.0.0.1:8080/healthz or :9091=tcp://127.0.0.1:5432")
	socket := cmd.Flags().String("socket", "", "the agent's socket, in a pod, which has no home")
	cmd.Flags().StringVar(&request.Permit, "permit", "", "what the node's plugin gave this container")
	// With --or-outside a fault of lull's never keeps a service from starting. It is off because that service then notices pauses.
	// The node's plugin turns it on, since in a cluster `lull status` names such pods. See journal/switches.md.
	orOutside := cmd.Flags().Bool("or-outside", false, "if the command cannot join the fleet, run it all the same")
	for _, name := range []string{"socket", "permit", "or-outside"} {
		cmd.Flags().Lookup(name).Hidden = true
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if request.Group == "" {
			return usageError(cmd, "name the service's group with --group")
		}
		if *socket == "" {
			h, err := home.Find()
			if err != nil {
				return err
			}
			*socket = h.AgentSocket()
		}
		launch.Exec(*socket, request, args, func(err error) {
			if *orOutside {
				err = launch.ExecOutside(args, err)
			}
			os.Exit(report(cmd.ErrOrStderr(), exitError{launch.ExitCode(err), err}))
		})
		return nil
	}
	return cmd
}
