# Private steps in every client

## The problem

Private steps worked only in the command line and the prompt. An editor's step keys refused a snapshot, so its user still stopped the fleet to see the next line. The page could not step at all.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| What a client keeps | Only the step's id. A step changes nothing, so it is repeated for up to 15 s while a reader or a leader is replaced. | A session in the coordinator, which a new leader would lack |
| `until --changes` in editors | A data breakpoint, with Continue and Reverse Continue. It names its frame by the function, since steps change frames' numbers. | A console command alone, which also works |
| The line's basis in Delve's API | `State.When`, which Delve prints after each command in a recording, and a mark on the first frame for editors | The adapter's standard error, which nobody watches |
| A value's basis there | A mark on each number and string inside it | A mark on the name, which `print` does not show. Or one on the type, of which editors make expressions. |
| `Recorded` | Always true. Delve asks once, as it connects, and any stop's hit may come as a snapshot. | True only with `--snapshot`. GoLand has been run with neither. |
| A hit that could not stop the fleet | Editors open it, and a real stop takes its place. Delve's clients hear nothing between commands, so theirs waits a second for a real stop. | Opening it at once, which on a busy line would leave the fleet held behind the user's back |
| A coding agent's step | One tool call answers with the line, the source and the variables | Three calls, each of which costs the agent a turn |
| When the page is a session | From its first stop or live step. Its other breakpoints outlast the tab, as before. | Always, which would end a snapshot's breakpoint with the tab |
| An editor's threads | Kept while steps stay in one goroutine | Listing a process's goroutines at each step |

## What went wrong

- **A handler that returned `false` cancelled the filter's Enter.** `onclick: a && b()` does that. The browser test found it.
- **A watch set before its variable's declaration is refused** when it is used, since the variable has no memory yet. The editor stays, and says so.

## Measured

`next` and the variables, from the bottom of Fernhill's ten services under load. The fleet of 25 processes, lull and the client shared four cores, on a busy machine. Each client took 240 steps, and the page 160 in each of two runs.

    go test ./e2e/frontend -run - -bench EachInterface -benchtime 3x

| Client | Median, ms | p99, ms |
|---|---|---|
| The API, connected | 7.1 | 21 |
| MCP, with the source | 8.0 | 14 |
| The prompt, with the source and the changes | 11.3 | 20 |
| An editor: threads, stack, scopes and variables | 11.8 | 26 |
| Delve's client, which has each variable read by its own call | 18.3 | 81 |
| Two commands, each with a process and a handshake | 27.4 | 38 |
| The page, at first | 91 and 93 | 144 and 157 |
| The page, now | 48 and 52 | 111 and 117 |

The page was the worst. It drew itself four times for a step, in 44 ms altogether, and asked for the stack and the variables one after the other.
Leaving folded library frames out of the document took the drawing to 31 ms. Reading both at once, before the address changes, leaves one drawing.
What remains is a stack of 60 KB of JSON, whose fetch took 18 ms, and a Chromium with no GPU that paints the last step on the same cores.

It added 1230 lines and removed 136, besides 608 of tests.
