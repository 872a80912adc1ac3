# The front ends

Figures are from one 32-core AMD EPYC machine that other work kept busy (load average 30 to 130).

## `lull up` leaves nothing behind

A killed `lull up` must not leave a paused fleet, or an autoscaler's children.

| Option | Why not |
|---|---|
| A parent-death signal on each child | It does not reach grandchildren, and a frozen service cannot act on SIGTERM. |
| One process group for everything | A child can leave it, and Ctrl-C would reach the daemons before the services had stopped. |
| A cgroup or PID namespace | It needs delegation or user namespaces, and a namespace changes the pids that `lull status` shows. |
| **A guard and a supervisor, both subreapers** | Chosen. Whichever survives inherits every orphan and ends it. |

The others were ruled out by reasoning and not built. The supervisor has its own session and reaps with one `wait4`
loop, since `os/exec` cannot share a process with a reaper of orphans. If both are killed at once, only the parent-death
signals are left, and grandchildren may survive.

Scripts run `lull up &` and poll `lull status`. With the coordinator in the same home, that would succeed before any
agent listens. So the coordinator has a home of its own, and its ticket is copied out once everything has joined.

The first test that killed the coordinator found that one started with port 0 came back on another port, where no agent
could find it. It now keeps its port.

## The prompt's line editor

Delve's editor, liner, has no way to print while a line is being typed. That suits a program that runs only during
`continue`, but a fleet runs all the time, and a hit can stop it while the user types. `golang.org/x/term` redraws the
line under new output, so it was chosen, at the price of Ctrl-R.

The same difference makes Delve's `continue` unsafe in a script: after `break`, the fleet may already be at the hit
that `continue` was meant to wait for. So `continue` shows a stop that has not been shown, and resumes only one that
has. For the same reason a pushed state is only a signal to ask again: it may be older than the reply to the last command.

## Editors see one thread

A goroutine list for 600 processes is of no use in an editor, and nvim-dap is reported to resume by itself when a second
thread stops. One thread carries the request's stack, and queued hits follow in turn. The cost is that a pause by hand
shows no frames in the editor.

A port on loopback is open to every local user, and the adapter holds a ticket. Linux lists the owner of the peer's
socket, so the usual case needs no set-up. A closed socket is listed as root's, so one with no inode counts as unknown.
Elsewhere a secret is needed.

Neither Debian 12 nor conda-forge has nvim-dap, so the real editor in the tests is Emacs with dap-mode.

A test that set `cents` just before `cents += x` saw no effect. The disassembly showed why: even with `-N`, the compiler
keeps the value in a register from the line before, and the debug information names only the stack slot.

## Start-up

Every one-shot command pays for the daemons' packages: 5 ms of initialisation in 172 packages, none over 1 ms, so
there is no one import to remove. Medians of 40 runs on Fernhill at 25 processes, with a stack of 11 processes and
199 frames:

| Command | Default collector | `GOGC` at 1000, as now |
|---|---|---|
| `lull version` | 12.4 ms | 12.2 ms |
| `lull status --json` | 18.5 ms | 17.2 ms |
| `lull print kilos --json` | 18.5 ms | 19.3 ms |
| `lull stack --json` | 19.8 ms | 19.8 ms |
| `lull stack --locals --json` (370 KB) | 38.2 ms | 32.9 ms |

The two columns are one run each, minutes apart, so only the last row's difference is more than noise. A second
pair of runs, back to back, gave 40.2 ms and 33.4 ms for it with the collector off.

## Reading well

What changed after using each front end on Fernhill:

- `stack --locals` printed up to 1,000 characters for each context. Lists now cut values at 100.
- In the call tree, ten services all showed the same RPC helper as their innermost frame. Each call is now titled by
  the frame that the fewest other calls share.
- On the page, picking an outer frame scrolled its source out of sight. The stack now scrolls by itself.
- The page draws processes only for a picked group or host, and past 60 hosts draws each as a square. A made-up fleet of
  10,000 processes on 1,000 hosts takes 2,700 elements, and 0.6 to 1.0 s from typing the ticket to the whole page.
  It was also looked at with real fleets of 25 and 600 processes.

## The fleet file

It is read as YAML nodes and not into structs, which keeps each value's text (`0755`, `no`) and line. Of 31 generated
variants of a sample file, 22 read the same, 4 changed a value and read as changed, and 5 were refused. Two of those
refusals did not name the cause (a no-break space and a Markdown fence), and now do.
