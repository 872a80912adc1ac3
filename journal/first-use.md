# What a newcomer's script ran into

To find what the tests' own harness hides, lull was installed from the .deb and from a git URL as `nobody`. A script
then drove four services from another module (HTTP, gRPC with generated code, an `errgroup` fan-out, one behind `sh`)
on three homes, waiting for nothing and killing daemons as it went. It used five builds: `lull build` plain, with
`-trimpath` in `GOFLAGS`, with `-N -l` and as PIE, and `go build`. No request failed, but these things did.
`e2e/release` and the packages' own tests now cover them.

| Found | Chosen | Not chosen |
|---|---|---|
| Right after `kill -9` of the agent, 9 of 12 `break`s succeeded with nothing armed, and the next request was missed | Orders wait up to 2 s after a session's end for the next one: 0 of 12 | The same wait for stacks. A pause ends by itself about 2 s after a host is lost, so the reader would get nothing in place of a gap. |
| `break` was refused while only a wrapper script had joined | It waits 2 s for a Go program | Leaving it pending, which turns a breakpoint on a database into silence |
| `invite` failed right after `coordinator` was started, and a new agent gave the old one only 1 s to go | They wait 3 s and 4 s | Making every command wait: `status` is how scripts ask |
| `agent --join TICKET` showed the ticket in `ps` for its whole life | It execs itself, with the ticket in the environment | Overwriting the arguments, which needs `unsafe` and would not reach `--fleet`'s supervisor |
| 40 s of faults wrote 100 MB of stacks, and the limit of 50,000 stacks allowed 50 GiB | Limits in bytes | |
| Killing everything at once left a folder in `/dev/shm` | The departing agent drops it once the hits are on disk | Dropping it whenever its processes are gone, which loses the hits of an agent that restarts because its disk failed |

Only the protocol number kept versions apart, and nothing makes anyone raise it. Now the versions must match too.

On a shared 32-core machine at a load of 60 to 110, client commands took 15 to 60 ms, the first `break` 0.5 to 0.8 s,
and the first `stack --locals` 0.3 to 0.4 s. `lull build` took 24 s with an empty cache, and 0.4 s with a full one.
After the coordinator was killed in a pause and restarted, hits were captured for 8 to 11 s before one could stop the fleet.

## Following the README again

From a fresh clone as `nobody`: the tour, Fernhill's commands, and a new module with gRPC and net/http through the prompt, DAP and the page.

| Found | Chosen |
|---|---|
| `lull` was not on the `PATH` after `go install` | The README puts it there |
| `lull debug` right after `lull up &` knew no fleet | It waits 3 s, as `invite` does |
| Fernhill's commands built it optimised, where the walk-through's line is refused | They use `--debug-main` |
| A second run in the same folders was judged with the first: 120 processes, and its start-up counted as 5 election events | `check` and `wait` refuse such a record. Refusing in `plan` would miss a second `lull up`. |

The tour was clean once on two threads and twice on four. The manual asks for four free cores, for slack.
