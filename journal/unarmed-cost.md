# What lull costs with nothing armed

The targets are 2% of Fernhill's throughput, 5% of an empty echo's, and 5 ns on `time.Now`. Fernhill read anything from
13% lost to 0.2% gained, so the measurement came first. Profiles are from a shared AMD EPYC machine (family 26). The tables
are from one of 32 threads (family 25) that ran only these benchmarks, several at once.

## A measurement that resolves 1%

The fleets ran one after the other, and the machine's speed varied by 15% between rounds. They also differed in more than
lull: `fernhill run` gives each service a session, `lull agent --fleet` gives each host one, and the kernel's autogroups
share out CPU time by session. How much that mattered was not measured. Now `fernhill run` starts both.

| Option | Why not |
|---|---|
| Both fleets up, and loaded in turn | An idle Fernhill takes over a core to sample its clocks, and lull's agents would run in the plain fleet's turn |
| Stop each fleet in turn | The plain one would hold elections |
| Both on the same cores, comparing CPU for each request | It cannot see a cost that is a wait |
| **Each on half of the cores, swapping halves every 100 ms** | Chosen, and the only one built |

Two starts of one build still differ by about 2%, so each round has new fleets and new copies of the programs. Fourteen rounds
of 4 s give ±1.4%, and 30 about 1%. Twelve runs of plain against plain gave -0.7 to +0.8%, each within its interval.

## Where it went

`perf record -e cpu-clock` over both fleets, at commit abfdf2d, as shares of the fleet under lull: the hooks' own functions 0.5%,
the clock stub 0.4%, the daemons 0.35%, and more allocation. Most samples in the first two follow a load or a function's entry,
so they look like cache misses: a service is woken for one call. The daemons' share was 0.9% when the machine was three times slower.
Part of Fernhill's CPU goes to sampling clocks whatever the load, so 1% of its CPU is more than 1% of its requests.

| Found | Done |
|---|---|
| A token was validated, copied and stored as a header, then removed. With a deadline it was gRPC's ninth field, which doubles the slice. | HTTP/1.1 cuts it from the read buffer, and HPACK sets it aside. Any other form takes the old way. |
| A hook's `defer` took three functions past the compiler's limit for cheap defers | Two moved to smaller functions, and one became a call before each return |
| `ServerStream` grew from 440 to 520 bytes, and objects over 512 have a header and a slower path | It holds a pointer |
| Decoding a token was the largest hook, probably for its table | Eight characters at a time, by arithmetic |
| A struct was filled field by field and then copied whole, which stalls | Filled in place |
| Each read of the time made a bit test for rare clocks | The two usual clocks pass one comparison |

The first hook on `conn.readRequest` named a function that Go 1.27 has renamed; `TestBuilds` caught it. Eight more bytes beside
`goid` seemed to cost 0.4% in `casgstatus`, in one profile, so that field went beside `bubble`.

## Results

Three alternating runs each, in two sittings. Fernhill had 12 rounds a run in the first, and 14 in the second.

| | dd55bb7 | f139a1e | abfdf2d | 41e7e54 |
|---|---|---|---|---|
| Fernhill, four threads each, % lost | 5.8, 6.1, 6.3 | 2.6, 2.8, 2.5 | 2.8, 3.2, 2.1 | 2.3, 3.3, 2.4 |
| Fernhill, six threads each | 4.9, 5.8, 5.7 | 1.9, 1.7, 1.9 | 2.8, 2.9, 2.2 | 2.7, 2.6, 2.8 |
| gRPC echo | | 2.7, 1.7, 3.2 | 4.2, 6.7, 5.2 | 2.6, 2.2, 2.7 |
| HTTP echo | | 5.2, 3.9, 4.4 | 5.6, 6.0, 6.8 | 5.3, 3.7, 3.6 |
| `time.Now`, idle machine, ns added | 2.5 to 3.0 | 2.4 to 3.0 | 2.5 to 3.1 | 2.2 to 3.3 |
| `time.Now`, saturated machine | 4.2 to 6.4 | 3.4 to 6.1 | 4.2, 3.6, 4.8 | 3.5, 10.3, 3.9 |

**Fernhill still misses 2%, and these changes gained nothing there that the measurement can resolve.** The profile explains only
about half of the loss. The echoes gained, but HTTP is not clearly under 5%.

The earlier 5.5 to 6.1 ns was taken beside other benchmarks, and what the stub adds rises with the machine's load. The shorter test
took it from 2.6 to 2.0 ns on family 26, and made no clear difference on family 25. The 10.3 ns is from a run in which the
machine's threads waited 506 s for their host.

Not built: a `g` of 480 bytes, which needs a new layout of records; one copy of the stub's code for all processes, which needs an
executable shared file; and one read for both of `time.Now`'s clocks in a `lull build`. By the profile, each is worth 0.1 to 0.3%.

## Which path a live fleet takes

The control word of three hosts was sampled every 2 ms. The stub's short path was closed for 0 to 5% of the time, while hosts
corrected their clocks, and for about 1.1 s after a pause. A small correction lasts at most 100 ms and comes once a second,
so drift, which one machine does not have, can close it for a tenth of the time at most. A capturing breakpoint on the freight route closed it for 38%.

## Over 5% on six threads

At 20dd6a51 Fernhill lost 5.4 to 7.6% with three threads for each fleet, where b451e66 had lost 2.6 to 4.0%. The guess was the hooks for listing and picking requests.
**The profile did not bear that out.** The machines have no hardware counters, so this is again `perf record -e cpu-clock` over both fleets of one race.
These are shares of the samples of the fleet under lull, in three races on a quiet machine.

| | 20dd6a51 | After the changes below |
|---|---|---|
| The hooks' own functions | 0.8 to 0.9% | 0.7 to 0.8% |
| The clock stub and the detours of system calls, or the code that replaces the stub | 0.75 to 0.8% | 0.3 to 0.4% |
| The daemons | 0.9 to 1.1% | 0.6 to 0.7% |
| The program's own functions, with their kept variables, over the plain build's | 0.0 to 0.2% | 0.2% |

| Found | Done | Its own gain, in samples on a busy machine |
|---|---|---|
| Every system call of a Go program passed two detours, in two pages that each process has to itself | A `lull build` makes reads, writes and the runtime's poll with an instruction of its own | With the next row, 310 of 28,000 became 116. The detours were about a third of them. |
| Each reading of the clock jumped through the vDSO's last page to the stub's. Most samples were at the first instruction or load in a page. | A `lull build` has the short path in its own code. The agent gives it addresses and masks, so it knows nothing of the page's layout. | |
| The search for strays made three look-ups in `/proc` for each process of the machine. It comes 15 to 30 s after an agent starts, so only some races saw it. | It asks a pidfd for the parent first, and looks at each parent once | It was 24% of the daemons' samples |
| The load meter parsed all of `/proc/stat`, and looked for quotas twice at each reading | It parses its own cores, and keeps the list of quotas | It was 15% of them |
| A dozen loops woke the coordinator at different moments, and several woke each agent | They sleep to a common beat | Waking was 27% of them. These three rows together took 1,660 samples to 610. |
| Preparing builds ahead takes 5% of a core for a young fleet's first minute | A host that stays full puts it off, so its first breakpoint does that work | Not measured by itself |
| A channel's counter took it from 112 bytes to 128 | It has 16 bits, in padding. Numbers now repeat, so each send clears a stale entry, and a receiver looks up its sender under the channel's lock. | `makechan`'s 0.3 to 0.4% of an empty call left the profile |
| A `LullCall` had seven fields, so it was stored by the byte and loaded whole, which stalls | It has four | Two functions with 0.4% of an empty gRPC call left the profile |
| Each gRPC call hashed its method's name | A table by length and last byte | 0.5% of an empty call |
| Encoding a token copied a fresh array; a call from no request ran the picker; each header line was searched for "ull"; a `clientStream` had passed 256 bytes | None does now | At most 0.2% each. The last two are unproven. |

Two more guesses were wrong or not shown. `adjustframe` has 60% more samples under lull, but all of stack growth costs the same in both fleets. And `gopark`'s stamp showed in only one profile.

Races of other pairs, with twelve rounds each and so about ±1.5, divide the loss. A plain build under lull lost 2.9% before and 1.9% after. A `lull build` with no lull lost 2.6% and 1.8%.
The profile still explains only half of the whole, of which the clock samplers' fixed share of the CPU accounts for a part.

Not tried: the agent's patches give each process its own copy of four hot pages of the runtime, and of the vDSO. `gogo`, which lies near a patch, has twice its usual samples. `lull build` could make those patches in the file.

Six runs of each, in turn, with four rounds of 5 s on six threads. Five races shared a quiet machine. Builds were not yet prepared ahead.

| | % lost | Mean |
|---|---|---|
| 20dd6a51 | 4.9, 4.6, 6.1, 4.1, 7.8, 5.9 | 5.6 |
| With the changes | 5.3, 4.2, 3.4, 3.9, 4.2, 4.3 | 4.2 |

**One run is still over 5%, and 2% is far off.** The single rounds under `perf` lost more: 7.5 to 11.9% before, and 4.5 to 11.5% after.

Empty calls were not measured well after the changes. On a busy machine, with one link, 20dd6a51 lost 8.4% of gRPC, 6.4% of HTTP and 7.6% of NATS requests.
One profiled pair each gave 5.4% before and 4.5% after for gRPC, and 6.4% and 6.6% for HTTP, which then still had one more call in each read and write.
The benchmarks now take `-layouts` and `-mine`. A quiet run of those, and of all transports, timed out on a starved machine and gave no figures.
