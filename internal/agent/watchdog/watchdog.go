package watchdog

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"time"

	"lull.example/lull/internal/agent"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/probe"
	"lull.example/lull/internal/agent/session"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
)

// ChildCommand is the subcommand of lull that must call RunAgent.
const ChildCommand = "agent-child"

const (
	beatPeriod = 250 * time.Millisecond
	// missedBeats make an agent hung. Counting them, not the time, spares an
	// agent that was only stopped together with its watchdog.
	missedBeats = 6
	// An agent that dies sooner than steadyAfter is restarted only after restartPause.
	steadyAfter  = 100 * time.Millisecond
	restartPause = 200 * time.Millisecond
)

// Config says how to run the agent.
type Config = agent.Config

// A note is one line from the agent to the watchdog: a heartbeat, a folder whose files have been removed, or the error that ends both.
type note struct {
	Fatal string         `json:"fatal,omitempty"`
	Hold  members.RunDir `json:"hold,omitempty"`
}

// Run keeps an agent running until ctx ends, or until the agent says that it cannot work.
func Run(ctx context.Context, config Config) error {
	held, probes := members.HeldFiles{}, probe.NewKeeper(context.WithoutCancel(ctx)) // the agent takes a while to end
	for ctx.Err() == nil {
		began := time.Now()
		if err := watchOne(ctx, config, held, probes); err != nil {
			return err
		}
		if time.Since(began) < steadyAfter {
			notify.Sleep(ctx, restartPause)
		}
	}
	return nil
}

// watchOne runs one agent to its end.
func watchOne(ctx context.Context, config Config, held members.HeldFiles, probes *probe.Keeper) error {
	settings, err := json.Marshal(config)
	if err != nil {
		return err
	}
	notes, writeEnd, err := os.Pipe()
	if err != nil {
		return err
	}
	defer notes.Close()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	go probes.Serve(os.NewFile(uintptr(pair[0]), "agent"))
	agentsEnd := os.NewFile(uintptr(pair[1]), "probes")
	child := exec.CommandContext(ctx, "/proc/self/exe", ChildCommand)
	child.Args[0] = os.Args[0]
	child.Stdin, child.Stderr, child.ExtraFiles = bytes.NewReader(settings), os.Stderr, []*os.File{writeEnd, agentsEnd}
	// In a session of its own, Ctrl-Z cannot stop the agent while it has processes frozen.
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	child.WaitDelay = 5*time.Second + agent.FrozenPatience + agent.StoringPatience + session.LeavePatience
	if err := errors.Join(child.Start(), writeEnd.Close(), agentsEnd.Close()); err != nil {
		return err
	}
	fatal := listen(notes, child.Process, held)
	if err := child.Wait(); fatal == nil && ctx.Err() == nil {
		slog.Warn("the agent ended; starting another", "status", err)
	}
	return fatal
}

// listen reads an agent's notes until it ends, and kills it if they stop coming.
func listen(notes *os.File, child *os.Process, held members.HeldFiles) (fatal error) {
	lines := bufio.NewReader(notes)
	for missed := 0; ; {
		beats := 1
		if missed == 0 { // a wait of one period would end just before each beat, and wake us twice
			beats = 2
		}
		deadline := time.Now().Add(time.Duration(beats) * beatPeriod)
		_ = notes.SetReadDeadline(deadline) // a pipe has deadlines
		line, err := lines.ReadBytes('\n')
		if time.Since(deadline) > beatPeriod {
			// We were stopped, and perhaps the agent too. Only it knows where its frozen processes' clock stood.
			_ = child.Signal(syscall.SIGCONT)
			missed = 0
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			if missed += beats; missed == missedBeats {
				slog.Warn("the agent is hung; killing it", "pid", child.Pid)
				_ = child.Kill()
			}
			continue
		}
		var n note
		if err != nil || json.Unmarshal(line, &n) != nil {
			return fatal
		}
		if missed = 0; n.Fatal != "" {
			fatal = errors.New(n.Fatal)
		}
		if held.Prune(); n.Hold != "" {
			held.Hold(n.Hold, child.Pid)
		}
	}
}

// RunAgent is the watchdog's child. It ends when the watchdog does.
func RunAgent(ctx context.Context) error {
	var config Config
	if err := json.NewDecoder(os.Stdin).Decode(&config); err != nil {
		return errors.New("this command is only for `lull agent` to run")
	}
	const notes, probes = 3, 4
	syscall.CloseOnExec(probes)
	config.Probes = probe.NewClient(os.NewFile(probes, "probes"))
	syscall.CloseOnExec(notes) // the watchdog learns of our death when the last copy closes
	watchdog := os.NewFile(notes, "watchdog")
	tell := func(n note) error { return json.NewEncoder(watchdog).Encode(n) }
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	parent := os.Getppid()
	go func() {
		for tell(note{}) == nil {
			if config.Probes.IsUsed() {
				continueIfStopped(parent) // Ctrl-Z would otherwise fail every probe
			}
			time.Sleep(notify.UntilBeat(beatPeriod))
		}
		stop(agent.ErrAbandoned)
	}()
	config.Hold = func(dir members.RunDir) { _ = tell(note{Hold: dir}) } // the next beat fails too
	err := agent.Run(ctx, config)
	if err == nil || errors.Is(err, agent.ErrRestart) {
		return err
	}
	return tell(note{Fatal: err.Error()})
}

func continueIfStopped(pid int) {
	if stat, _ := proc.ReadStat(pid); stat.State == 'T' {
		_ = syscall.Kill(pid, syscall.SIGCONT) // it may have ended
	}
}
