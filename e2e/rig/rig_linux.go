// Package rig is what the end-to-end tests share: programs that are built once
// for a test binary, and fleets whose every failure ends the test.
package rig

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// Patience is how long a test waits for something that should happen soon, on any machine.
const Patience = must.Patience

var (
	bin    string
	builds sync.Map // of func() string, by what is built
)

// Main is the TestMain of a package that builds programs.
func Main(m *testing.M) {
	bin = Must(os.MkdirTemp("", "lull-test"))
	defer os.RemoveAll(bin)
	Must(0, os.Chmod(bin, 0o755)) // some tests run them as another user
	// Most programs here have no timeouts, and a busy machine must not decide whether their snapshots are in time.
	Must(0, os.Setenv("LULL_SNAPSHOT_WAIT", "4s"))
	m.Run()
}

// Must returns a value that there is no going on without.
func Must[T any](value T, err error) T { return must.Get(value, err) }

// Check ends the test on an error.
func Check(t testing.TB, err error) {
	t.Helper()
	must.Succeed(t, err)
}

// once runs build the first time that key is asked for, in a folder of its own.
func once(key string, build func(dir string) string) string {
	entry, _ := builds.LoadOrStore(key, sync.OnceValue(func() string {
		dir := Must(os.MkdirTemp(bin, ""))
		Must(0, os.Chmod(dir, 0o755))
		return build(dir)
	}))
	return entry.(func() string)()
}

// Lull returns this checkout's lull binary.
func Lull() string {
	return once("lull", func(dir string) string { return Must(fleettest.BuildLull(context.Background(), dir)) })
}

// Program builds a folder of the checkout with a tool, which is "go" or Lull(), and returns the binary.
func Program(tool, folder string, flags ...string) string {
	return once(strings.Join(append([]string{tool, folder}, flags...), " "), func(dir string) string {
		program := filepath.Join(dir, filepath.Base(folder))
		return Must(program, fleettest.Build(context.Background(), tool, folder, append(flags, "-o", program, ".")...))
	})
}

// FernhillBin, if it is set, has Fernhill's programs already.
var FernhillBin string

// Fernhill plans a run of the sample fleet, whose main module is not optimised.
func Fernhill(t testing.TB, planFlags ...string) fleettest.Fernhill {
	t.Helper()
	fernhill := fleettest.Fernhill{Dir: Dir(t), Bin: once("fernhill", func(dir string) string {
		if FernhillBin != "" {
			return FernhillBin
		}
		return Must(dir, fleettest.BuildFernhill(context.Background(), Lull(), dir, "--debug-main"))
	})}
	Check(t, fernhill.Plan(t.Context(), planFlags...))
	return fernhill
}

// Dir returns a folder for a fleet, which goes when the test ends.
func Dir(t testing.TB) string {
	dir := Must(fleettest.TempDir())
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

// Until waits for something to become true.
func Until(t testing.TB, what string, done func() bool) {
	t.Helper()
	must.Happen(t, what, done)
}

// A Fleet runs until its test ends, and shows its logs if that fails.
type Fleet struct {
	*fleettest.Fleet
	T     testing.TB
	Dir   string
	Admin User
}

// Start starts a fleet with no services. It sets the configuration's Lull and Dir, if it has none.
func Start(t testing.TB, config fleettest.Config) Fleet {
	t.Helper()
	if config.Lull == "" {
		config.Lull = Lull()
	}
	if config.Dir == "" {
		config.Dir = Dir(t)
	}
	fleet, err := fleettest.Start(t.Context(), config)
	return own(t, config.Dir, fleet, err)
}

// StartFernhill starts the sample fleet under lull, and returns once it is steady.
func StartFernhill(t testing.TB, config fleettest.Config, planFlags ...string) (Fleet, fleettest.Fernhill) {
	t.Helper()
	config.Lull = Lull()
	fernhill := Fernhill(t, append(planFlags, "--hosts", strconv.Itoa(config.Hosts), "--launcher", fleettest.Launcher(config.Lull))...)
	fleet, err := fernhill.RunUnder(t.Context(), config)
	return own(t, fernhill.Dir, fleet, err), fernhill
}

func own(t testing.TB, dir string, fleet *fleettest.Fleet, err error) Fleet {
	t.Helper()
	Check(t, err)
	t.Cleanup(func() {
		if fleet.Close(); t.Failed() {
			t.Log(fleet.Logs())
		}
	})
	return Fleet{fleet, t, dir, User{fleet.Client, t}}
}

// Invite logs a new user in, in a home of their own.
func (f Fleet) Invite(name string, role api.Role) User {
	f.T.Helper()
	user := User{fleettest.Client{Binary: f.Binary, Home: filepath.Join(f.Dir, "users", name)}, f.T}
	user.Do("login", Ask[api.Invitation](f.Admin, "invite", "--user", name, "--role", string(role)).Ticket)
	return user
}

// A User runs lull commands in one home.
type User struct {
	fleettest.Client
	T testing.TB
}

// Ask runs a command that must succeed, and returns its JSON.
func Ask[Result any](u User, command string, args ...string) Result {
	u.T.Helper()
	result, err := fleettest.Ask[Result](u.T.Context(), u.Client, command, args...)
	Check(u.T, err)
	return result
}

// Do runs a command that must succeed, and returns what it printed.
func (u User) Do(args ...string) string {
	u.T.Helper()
	output, err := u.Run(u.T.Context(), args...)
	Check(u.T, err)
	return output
}

// Refused runs a command that must fail with an error that contains want.
func (u User) Refused(want string, args ...string) {
	u.T.Helper()
	if _, err := u.Run(u.T.Context(), args...); err == nil || !strings.Contains(err.Error(), want) {
		u.T.Errorf("lull %s gave %v, want an error with %q", strings.Join(args, " "), err, want)
	}
}

// Wait returns the hit at which the fleet stops.
func (u User) Wait() *api.Hit {
	u.T.Helper()
	return Ask[api.FleetState](u, "wait", "--timeout", Patience.String()).Hit
}

// Print returns the value of an expression.
func (u User) Print(expr string, flags ...string) string {
	u.T.Helper()
	return Ask[api.Variable](u, "print", append([]string{expr}, flags...)...).Value
}

// Finish clears the user's breakpoints and lets the fleet go.
func (u User) Finish() {
	u.T.Helper()
	u.Do("clear", "--all")
	u.Do("continue")
}

// API returns a connection of its own, with the user's ticket.
func (u User) API() *rpc.Client {
	client := Must(home.Home(u.Home).Client())
	u.T.Cleanup(client.Close)
	return client
}
