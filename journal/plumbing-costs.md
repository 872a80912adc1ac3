# The fixed costs of the plumbing

A capture made about 20 calls between daemons, and a third of the agents' CPU there was context switches. With 999 hosts the
coordinator took 364 MB idle, and a warm `break` 712 ms. `lull stack --locals` and the idle agent both missed their targets.

All figures below are from four threads of a machine whose other threads were busy, so its speed drifted by up to a factor of two.
"Before" is commit abfdf2d. Alternatives took turns, three times unless it says otherwise.

## One call

A throw-away program sent 100 bytes and got 1,000 back, 10,000 times in a row, between two processes over TLS on loopback.

| Transport | Median, µs | CPU of both ends, µs | |
|---|---|---|---|
| HTTP/2 in `net/http` (before) | 120 to 148 | 212 to 256 | |
| grpc-go | 113 to 143 | 192 to 229 | |
| yamux, a stream for each call | 95 to 124 | 207 to 261 | |
| smux, the same | 97 to 130 | 194 to 255 | |
| HTTP/1.1 | 88 to 106 | 160 to 187 | A connection carries one call at a time, so a far host pays a handshake for each further one |
| drpc | 75 to 96 | 149 to 185 | The same |
| `net/rpc` | 81 to 98 | 117 to 151 | Frozen. It has no cancelling, size limit or sign of life, and adding those is most of what was written |
| **Plain frames** | 73 to 89 | 105 to 130 | |
| The same, written from a new goroutine | 73 to 80 | 103 to 116 | So a full socket need not keep a caller past its deadline |

No library that cancels and multiplexes was much cheaper than HTTP/2, so lull has its own frames, on `crypto/tls`. They share the
port with HTTPS, and TLS picks between the two. Each call becomes an `http.Request`, so there is one set of guards and limits.
That commit alone (539d81c against its parent) took the median captured request from 19.4 to 21.3 ms down to 14.7 to 17.7 ms,
where a plain one takes 4 ms. The p99 fell less: from 30 to 33 ms down to 29 to 30 ms.

Frames give up HTTP/2's flow control. The later frames of a request are read only as its handler asks, so a stranger cannot fill
the memory. But a request of over 16 KB that waits in its guard holds up its connection. Guards wait only during a recovery or a join.

| Codec, for a stack of 117 KB | Decode, warm and first, µs | Encode, warm, µs |
|---|---|---|
| `encoding/json` (before) | 1,000; 1,100 to 2,000 | 160 to 210 |
| The JSON v2 experiment | 400; 630 | 250 |
| `segmentio/encoding` | 200; 410 | 88 |
| `goccy/go-json` | 170; 440 | 60 |
| **`fxamacker/cbor`** | 240; 400 | 83 |

CBOR won although two JSON libraries are as quick: it carries packed stacks as plain bytes, and it reads input from the network
without their pointer arithmetic. This replaces the choice in [sharing](sharing.md).

## Many hosts

| `./e2e/cost` | Before | After |
|---|---|---|
| 200 real agents with 2,000 processes (`-bench LargeFleet -hosts 200`): warm capturing `break`, ms | 276, 118, 134 | 125, 86, 59 |
| The coordinator's CPU for a `break` and a `clear`, ms | 227, 112, 123 | 87, 41, 33 |
| Its memory, idle and at most, MB | 74 to 80; 91 to 98 | 52 to 53; 53 to 55 |
| 1,000 stand-ins (a draft of `-bench Coordinator`): `break`, ms | 79 to 120 | 28 to 39 |
| The coordinator's memory, idle and at most, MB | 358 to 363; 412 to 415 | 161 to 168; 172 to 187 |

"After" is commit f9d8c15. Commit 550ad0b then gave the collector more room, which adds about 25 MB. The stand-ins match the 364 MB
of 999 real hosts. Most of the saving is HTTP/2's buffers and goroutines. One connection for each host, in place of two, was not tried.

A `break` sent every host all breakpoints, compared the whole roster once for each host, and got every inventory back. Now orders
go as patches, and whole only after a call has failed. With 250 other breakpoints set, a `break` took the same 34 ms (one run).
A host with no member is asked to resolve only if it has gained a process since it was last asked.

The guess that these calls made the 712 ms was mostly wrong: they explain about 100 ms. The rest must be engaging the horizon,
and the slowest of 999 hosts and disks. That was not measured again.

**Not waiting for hosts with no member** would cut the slowest-host part, and was rejected. If the coordinator died just after
`break` returned, such a host could start a member unarmed. A breakpoint for an empty group would be on one disk only.

A pitfall: with 300 agents and 3,000 processes on four threads, every agent once lost the coordinator for over 10 s. That was about
30 s after the start, when each agent searches all of the machine's processes for strays. Launches had also piled up; the benchmark now paces them.

## Starting a command

Medians of 300 interleaved runs, twice, against one coordinator, in ms. The machine was in a slow spell.

| | Before | After |
|---|---|---|
| An empty Go program; one that imports `net/http` | 2.6; 4.5 | |
| `lull version` | 8.3 | 8.2 |
| `lull wait --json` | 12.8 to 13.0 | 11.3 to 11.8 |
| `lull stack --locals --json` | 17.6 to 17.7 | 13.9 to 14.0 |

Of the last gain, 2.7 ms is the frames and CBOR, and 1 ms was reading struct tags to turn nil lists into empty ones.

The start itself did not shrink. It is page faults, spread over the runtime and many initialisers. The largest are `cilium/ebpf`,
which Delve imports, then the metrics library and `procfs`: 2 to 3% of the command each. Only a second binary would avoid them all.

| Tried | Result |
|---|---|
| X25519 alone, with no post-quantum half | Saves 0.2 to 0.6 ms. Not worth weaker secrecy for tickets and variables. |
| `GOMAXPROCS=1` | Up to 0.9 ms slower. |
| A binary with no libc, as releases are | No change. |

`lull run` is unchanged: it added 7.4 to 10.2 ms before, and 8.5 to 10.3 ms after. Besides that start, it is mostly the system calls
that the agent makes in the new process, one ptrace stop each.

## The idle agent

One wake-up of a Go program costs about ten context switches and 0.3 ms here, mostly in the runtime's monitor thread. The guard of
sockets made half of them, by reading the clock ten times a second. A clock can be slow only on a curve that allows it, so the guard
now sleeps until such a curve is written. The agent went from 0.73 to 0.87% of a core down to 0.40 to 0.43%.

The four heartbeats a second stay: with fewer, the watchdog would kill a hung agent later, or a slow one sooner. The watchdog
itself woke twice for each, and now wakes once.
