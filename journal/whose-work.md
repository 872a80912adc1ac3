# Whose work is this?

`testdata/shapes/owners` hands each request's work over in one of 13 ways. The work knows its request's id, so the test compares every stop's
callers, trace id and `--mine` with that. With the rule of [proof.md](proof.md), 10 of the 13 failed.

| Way | Before | Now |
|---|---|---|
| `http.TimeoutHandler`; middleware with its own goroutine or pool | No proof, so `--mine` never fired | Proven by a hook where the handler is called |
| A framework's context, which holds the request and hides its values; one that embeds that; a detached context | The same | Proven by a search of the context's fields |
| A group commit whose jobs have their contexts | The leader's callers, trace id and tag, as proven | A gap |
| Messages on a hijacked connection | The opener's trace id and tag | A gap |

## Contexts that hide their request

| Option | Why not, or why |
|---|---|
| Know gin's keys | One framework, by name |
| A child counts as proven while its starter waits for it | A leader may wait for others' jobs, and the child may call before the wait begins |
| Mark each context that a handler makes | A handler may make a worker's long-lived context |
| **Look for the request in the context's fields, by type** | Chosen. It runs only if `Value` found nothing. |

The search reads fields that the program may be changing. A torn interface would crash it, so it trusts the type only of an embedded or immutable one. For
any other it takes the data word, and follows first fields to a seal, with each address checked against the heap.

A variable that holds the `*http.Request` proves only if it is an argument. A worker may have captured the request that started it, and the test has one.

A wrong guess came out under load, in a few of 900 stops. A word left on a reused stack named an earlier request, so the copier copied that one's
callers, and the stored stack said `returned`. Such a word no longer outweighs the live request that started the goroutine.

## A handler with another request's context

It may be doing that request's job, or using a client that kept the context. Believing the context would be right for the first, and believing the handler for the
second, so neither counts. A context whose request is over is ignored: nothing of it waits.

A job with no context looks like the leader's own. That another handler is parked on a channel in the job was considered as a sign. A server's own pool
or `done` channel gives the same sign, so it was not built.

## Panics

A list of 13 package prefixes said which recovers are a library's own, and a panic that had been recovered once was never reported. `encoding/json` recovers and
panics again, so such a panic was lost. The hooks now note on the panic whether it has left a handler, and whether it has been reported.

## Hiding the tag

The tag was an FNV hash of a name, sent to every server. A keyed hash would still be the same in each of a user's calls, and a random one needs room and a
directory. It is now masked with SipHash of the call's link, which never repeats. That takes no bytes, and only tagged calls pay for it. The key is in
the orders, which every agent stores. The clock's key changes with each revocation, and the fleet's name is public.

## A Go program's own system calls

| Option | Why not, or why |
|---|---|
| Detour Go's `SYSCALL` to the libc hook | It would serve plain builds too. But it would run on a goroutine's small stack, and for all of the runtime's own waits. |
| Hook each function of `x/sys/unix` | It misses `Syscall` by number, and each new version |
| **Hook `syscall.RawSyscall6`, and do the work on the system stack** | Chosen. Reads and writes pay one comparison. |

Correcting only the clocks would have broken what worked: a timerfd's deadline from `unix.ClockGettime` was real time on both sides. So timers count fleet time too.
That broke Fernhill's probe, whose ticker must be real: the checker saw hundreds of pauses. The probe now creates its timer past the hook.
Across a pause of 8 s, 19 kinds of wait of 1 s took at most 1.004 s (`go test ./e2e/stock -run GoSystemCalls -v`).

## What it cost

`go test ./internal/weave -run xxx -bench Echo -benchtime 30x`, old and new side by side on two cores, which they swapped, at load averages of 75 to 120.
The new build also has the hooks that record a gRPC call's method. Each figure's error is 0.5 to 1.3 points.

| Change in an empty echo's calls, three runs | gRPC | HTTP/1.1 |
|---|---|---|
| 8092e76 | -4.0, -3.6, -3.5% | -3.7, -2.5, -2.5% |
| With these hooks | -4.9, -4.2, -4.3% | -2.9, -2.3, -2.7% |

Before that, a build with only the port to Go 1.28 gave -4.3, -3.6 and -4.1% for gRPC beside -3.6, -3.4 and -3.7%, so half of that difference may be the layout of the code.
