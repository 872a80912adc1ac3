# Reading stacks and variables

Times are from a 32-core AMD EPYC virtual machine that other work shared (load average 30 to 70),
with Go 1.26.8 and Delve 1.27.2. Each can be a factor of two off on a quiet one.

## One Delve target for each build

The prototype added a target for each process: 37 ms each, nearly all of it a scan of the DWARF.
Instead there is one target for each build, and each read points its backend at a process's memory.
A process costs one file descriptor. The price is that reads of one build on one host take turns.

Position-independent processes each have their own base, which Delve bakes into its tables.

| Option | Why not, or why |
|---|---|
| Symbols for each process | 0.3 s and 14 MiB each, for a small HTTP server |
| Turn off address randomisation | Changes the service |
| **Load at an impossible base, and convert each word that points into the image as it is read** | Shared like any other build. Numbers and strings are converted back for display. |

Symbols took 14 MiB and 0.22 to 0.33 s for a build with 5 MiB of DWARF, hence the cache's estimate of
three times the DWARF. That was checked on this one build only.

## Optimised variables

The first version trusted Delve, and only hid the words of a split value that the DWARF leaves out,
which Delve shows as zero or in the wrong field. Then the sample fleet showed a URL field holding a
header's name. Go's location lists are right about registers, but:

- they go on naming a stack slot after another value has taken it;
- they go on naming the old value's slot after an assignment;
- they miss the slot that holds an argument, so callers' arguments were often unavailable.

To measure this, a test writes random programs and reads every variable at the same points in the
optimised and the `-N -l` build. Ten programs of 100 functions gave 259,865 values. They assign far
more, and use far less, than real code does.

    go test ./internal/inspect -run MatchTheUnoptimised -v -truth.functions 100 -truth.seed N

| Reader | Right | Wrong | Unavailable |
|---|---|---|---|
| Delve | 113,835 | 44,057 (28% of those shown) | 101,973 |
| Follow each value through the machine code (`-truth.annotate=false`) | 111,637 | 11,777 (9.5%) | 136,451 |
| **The same, knowing the lines that assign to it** | 101,277 | 70 (0.07%) | 158,518 |

No variable that is assigned only once was wrong in either of lull's rows. Those of the last 70 that were looked
at came from an assignment that the compiler dropped, delayed or shared with another expression, while
an old value stayed in use. Hiding every variable that may have been reassigned would remove most, and
every loop's accumulator with them.

What failed on the way:

- Ending a value's life at the instructions of an assignment's line. A dropped or constant assignment
  has none. What works is the source's order: a value must have appeared since the last assignment that
  is sure to have run, and if others may have run, the code must still use it.
- Looking locations up inside the call instruction, not at the return address. For Delve's lookup that
  lost arguments, since the list switches to the slot only after the call.
- Relying on the source. A staging host has none, so `lull build` appends the assignments' lines to the
  binary: 3.6 KB compressed for the sample fleet's service.

The runtime's stack maps were not used. They cover only pointers, and would hide every dead argument,
such as the request in most callers.

### Matching versions

The 70 wrong values, and the 9.5% in every library frame, had one cause: the tracker believed the order in which
values appear in the machine code. Two harder tests showed more. A wider generator adds copies, swaps, counters, `switch`,
`break` and fields. The other arms every simple line of some standard packages, and reads three frames at each.

The tracker was replaced. The source's graph (`x/tools/go/cfg`) gives each line one *version* of a variable: an assignment,
the end of a statement, or the top of a loop. The machine code's values are numbered in the same way. A value is shown if the DWARF
names it, and it is computed on that assignment's lines, or chosen by that statement's last branches from the right assignments.

Seeds 11 to 15 and these eight packages led to no change in it. The commands are in `docs/inspecting.md`.

| | Before: right, wrong, shown | After |
|---|---|---|
| The first generator | 50,431, 26, 41.2% | 47,353, 0, 38.7% |
| The wider one | 22,508, 259, 34.7% (two seeds; the others' hits did not line up) | 82,372, 0, 48.6% |
| Standard packages | 38,266, 602, 60.7% | 36,576, 0, 55.2% |
| Both generators, with no source (seeds 11 and 12) | See above | 11,624, 0, and 61,307 marked unsure, of which 10,388 were wrong |

With no source, a dropped `x = 5` leaves no trace at all, so no rule could be sure. Hiding those values would leave
a stock binary with almost nothing, so they are marked. A condition may still use one, since refusing would end `--if` on such binaries.

What was wrong on the way:

- "The DWARF is right about registers." A range runs on into the next block in memory, and over a move into its register.
  In `flate`'s `writeBlock`, `eof` was said to be in RSI for 579 bytes that use it for other things.
- After `a = b`, or a swap in a loop, each value has both names. A value is now refused if a later copy could explain it. That cost 3 to 5% of the wider generator's values.
- Calls that panic were taken to return, jump tables to lead anywhere, and write barriers to spoil every register. Each made false joins, which hid right values.
- An enclosing loop's value passed for that of an inner loop which ended it.
- Some wrong values were wrong hits. The first statement mark of a line can be on a jump, or an early load, on only one way into it.
  Moving past those cut the lines with other counts than in the unoptimised build from 50 of 1,925 to 28 of 1,943. The rest were not studied.

Twelve more wide programs then showed two more faults, 11 wrong values in 199,014 shown: a dropped literal's name had passed to an
unrelated value, and a reloaded operand was taken for its line's result. After those were fixed, 16 new ones (seeds 51 to 54, 61 to 64,
71 to 74 and 81 to 84) had none in 264,262. Rarer faults of this kind are likely.

In `go/printer`, two readings of one variable in memory still differ between the builds. The line that is armed has its code after
calls that change the variable, so each reading is true of its moment.

The digest of every file adds about 1 MB to the sample fleet's service, and 0.45 s on four cores to its link.
Reading ten hops took 0.89 to 1.26 ms before and 0.94 to 1.09 ms after, and the first time 0.95 to 1.28 ms and 1.05 to 1.72 ms
(`go test ./internal/inspect -run xxx -bench Stack -benchtime 30x`, three alternating runs on four shared cores).
In the sample fleet, from a stop to the stack took 8.5 to 13.4 ms before and 10.9 to 12.1 ms after, and the first time 14.7 to 30.6 ms and 13.5 to 27.9 ms
(`go test ./e2e/inspecting -run xxx -bench Stack -benchtime 10x`, likewise).

### Dead pointers

Even `-N` code does not keep a dead pointer's object alive, or adjust it when the stack moves. So lull asks
the allocator about each pointer in a frame. It is stale if it leads to a free span or slot, to another
stack, or to an object newer than a collection that found the goroutine waiting. A place that was freed and
refilled by an object that has since survived a collection cannot be told from the original.

### Setting a variable

Setting an argument in an unoptimised function had no effect: the code had stored it, and went on using
the register. The same analysis finds such copies, and they are changed too.

A new string goes in the file that the trap stub shares with the process. The collector ignores pointers outside its heap,
as it does a literal's. Delve had set a string made with `+` to a nil pointer with a length, which crashed the service.

## One hit for each run of a line

A test marks about 50 lines with how often they run, and checks three builds. It and the end-to-end
tests led to these departures from Delve's choice of addresses:

| Case | Now |
|---|---|
| A copy inlined into a wrapper (method value, generic instance) | Armed; Delve skips wrappers |
| Two inlined copies in a row share one row of the line table | Each copy's ranges are searched too |
| The line is only an inlined call | The hit starts at the line's frame, not the callee's |
| The line also opens a function literal | Only the statement |
| The body of an `if` became a conditional move, so it runs on every pass | Refused. Testing the flags at the move would work, but shows another line. |

`go test ./e2e/inspecting -long`, run once: hits equalled the line's counter for 101,180 captures through 123
kills of agents and the coordinator, and for 100,940 logpoint hits through 84. 1,000 new members each hit on
their first request. No service died in 1,000 rounds of arming, killing its agent and clearing, under load.

### Lines that the optimiser moves

28 of 1,943 lines had other counts than in the unoptimised build, and that left out those with no hits at all in the optimised one.
A statement mark can be on the last test of an inlined call, in a write barrier, on a load made long before, or on a failed bounds check.
Calls, branches and stores keep their order, so a trap now goes before a line's first one. A line with none has no sure place.

| For such a line | Why not, or why |
|---|---|
| Refuse it | Four in five of the doubtful lines count rightly, and breakpoints that worked would stop working |
| Trap where the source's order would put it | That instruction is another line's, and so is the frame |
| **Warn if it is out of order with other lines' calls and branches, inlined, or has no code** | Chosen |

A condition on an unsure variable gets a warning too. Refusing it would end `--if` on plain builds that are away from their source.

| Packages | Go | Equal | Equal, warned | Different, warned | Different, silent | Refused |
|---|---|---|---|---|---|---|
| The eight in `docs/inspecting.md` | 1.26.8 | 1,831 | 125 | 44 | 0 | 195 |
| | 1.27.3 | 1,843 | 124 | 43 | 0 | 196 |
| `encoding/json,encoding/xml,compress/flate,regexp/syntax,bufio` | 1.26.8 | 1,825 | 88 | 22 | 0 | 193 |
| | 1.27.3 | 1,431 | 88 | 26 | 0 | 164 |
| `go/parser,go/scanner,go/printer,go/token,go/ast,text/tabwriter,time` | 1.26.8 | 1,707 | 177 | 34 | 0 | 210 |
| | 1.27.3 | 1,691 | 179 | 29 | 0 | 215 |
| `strconv,strings,bytes,sort,path,io,net/url,encoding/csv,go/format,mime,context` | 1.26.8 | 635 | 45 | 9 | 0 | 52 |
| | 1.27.3 | 640 | 41 | 10 | 0 | 56 |

Rules that left none silent in the first list left 8 in the next two with Go 1.26.8, and 11 with 1.27.3. Most were calculations put off past a
later branch. The rules for those were made before the last list was run, though two of its packages are the test's default.
Three packages were tried and left out, since they differ between runs or builds: `text/template` ranges over maps, `reflect` searches the
binary's own types, and `fmt` is still running when the program says that it is done.

At lines with a warning, 3 values of about 7,400 differed with each release of Go, in `bufio` and `go/printer`. The trap was at another moment, and
they were in memory. The test counts those apart.

The wider runs found two wrong values, which are fixed:

- Go 1.27 counts a loop down if its body does not use the counter, and the DWARF gives that count the counter's name. A value that
  counts down is now believed only where the source subtracts.
- The DWARF's addresses for a block can leave out a call that is inlined in it. The block's variables were then missing, and in
  `time.LoadLocationFromTZData`, `name` showed the argument that it shadows. The source now says where each scope ends.

## Speed

Ten hops with variables in one frozen process (`go test ./internal/inspect -bench Stack`):

| Change | ms |
|---|---|
| Delve's unwinder, and all variables one level deep | 12.8 |
| Remember the frames and the variables' places for each call site; keep Delve's module data | 7.9 |
| Share the pages of constant data between reads | 6.3 |
| Do not load the servers, clients and contexts that a summary cuts off anyway | 1.5 |

The sample fleet, from the news of a stop to ten services' stack with variables, on an open connection
(`go test ./e2e/inspecting -bench Stack -benchtime 20x`; three alternating runs):

| | Median, ms | First hit, ms |
|---|---|---|
| Callers read two at a time; common library functions warmed | 36.8, 34.5, 31.0 | 70, 61, 85 |
| **All read side by side behind a walk up the links; lighter summaries; stacks in flight rehearsed at arming** | 21.8, 23.7, 16.9 | 24, 35, 23 |

Asking again takes 6 ms, for 118 KB of JSON. The command `lull stack --locals --json` takes 25 ms, of which
13 is starting the binary and 6 more is what any call to the coordinator costs.

| | Measured | Aim |
|---|---|---|
| Arming 40 members of one build on two hosts, cold | 421 and 584 ms | 1 s |
| The same with symbols loaded | 73 and 79 ms | 300 ms |
| A false condition in the stub | 4.0 and 6.4 µs | 5 µs |
| A false condition in the agent | 410 to 530 µs | 300 µs: **missed** |
| Listing 2,000 goroutines | 14 ms | |

Of the agent's pass, evaluation is 75 µs. Delve scans every global for any name that is not a local,
even `nil`. So globals are replaced by their addresses when the
breakpoint is set, and the logic is done outside Delve. The rest is probably threads waking one another; yielding
to the handler on the thread that took the bell made no clear difference.
