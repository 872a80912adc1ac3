# Proving a request, and hiding the hooks

Figures are from a shared 32-core machine, with Go 1.26.8 and grpc-go 1.85.0.

## One rule in place of three guesses

Three packages guessed whether a goroutine with no context still worked for the request that started it: the hooks by
who else had sent on a channel, the reader by the shape of the loops in its source, and the tree by both. They were wrong both
ways. A batch taken under a lock was shown with its starter as the caller. A goroutine that collected its own children's results
in `for range replicas` was taken for a poller, so the stack ended and the tree drew the handler below its grandchild.

| Option | Why not, or why |
|---|---|
| Mend the guesses | No sound one was found for a batch ([caller-context.md](caller-context.md)), and they need the source, which an agent no longer has |
| End the stack wherever there is no proof | Real fan-outs drop their contexts all the time |
| **Show the starter, and say that it is only that** | Chosen. It deleted five hooks on channels and `sync.Cond`, and the study of loops. |

A worker that a request started, and that a channel then feeds, used to end in `untraced`. Now it shows that starter, marked, which has
usually returned. A tag is sent on only with proof, so `--mine` no longer fires below a goroutine that dropped its context.

Two bounds remain, and both only leave frames out. With no request, a starter is shown only while it waits in a `WaitGroup`, or
every worker's tree would be the whole process. A handler that has read on to a stream's next message counts as returned.

Recording the sender at a channel was designed and not built. A free list hands over a pointer just as a queue does, and each rule for
telling them apart (the first channel, the outermost receive, a channel that the receiver never sends on) was another guess.

## Streams that nobody is reading

A link names a goroutine's record, which held only the call that it was inside. Each record now has a ring of entries for calls that are
open. An entry outlives its goroutine, since a fan-out's children often open streams and end. Whoever ends the call frees the entry with one
compare-and-swap, the transport included, so a body that is abandoned by its context leaks nothing. A fixed array would have said `returned`
for the streams that did not fit. A call that is not in the ring now needs no search of all goroutines.

## Telling a peer's token from a forwarded one

| Option | Why not, or why |
|---|---|
| A checksum of the connection's ports | NAT changes them |
| The case of the header's name | Some proxies keep it |
| No space after the colon | Built first. It saves a byte, but would break a server that splits lines on a colon and a space. |
| **Two spaces; in HPACK, never indexed and not Huffman coded** | Chosen. It costs one byte. |

The token used to be cut from the read buffer, which missed the first request on a connection. That was harmless while every token
was removed, so the hook moved into `net/textproto`.

Replacing a forwarded token would break the signature of a proxy with hooks that sits behind one without. So a token that a signature
lists is left alone.

## What it cost

A goroutine pointed into its request's context, and so kept all of it alive. The request is now a separate object with no pointers.
Plain, old and new builds ran side by side on one core, each in six random layouts of its code:

| Change in an empty echo's calls, median | gRPC | HTTP/1.1 |
|---|---|---|
| 1920e80 | -3.4% | -2.7%, -3.2% |
| A separate request, and a record of 192 bytes | -4.3% | -3.9% |
| gRPC's context inside its stream, and a record of 128 bytes | -3.3% | -4.4%, -3.9% |
| The same with a `g` of 544 bytes, after another change (1920e80 in that sitting: -4.0%, -4.5%) | -5.1% | -5.5% |
| A `g` of 512 bytes, and all that a call touches in one line of its record (the same sitting) | -2.3% | -2.5% |

The middle half of the rounds spans 2 to 5 points. A longer run of the last row's HTTP, 252 rounds, gave -2.8% against 1920e80's -3.9%.
A test now holds the `g` to 512 bytes.

The layout of the code matters as much as the hooks do. `BenchmarkEcho` has only the linker's default one. In three runs of 16 rounds, it gave
-3.5, -3.5 and -3.6% for gRPC (1920e80: -2.8, -3.1, -3.5%), and -4.1, -4.9 and **-5.1%** for HTTP (-1.5, -2.3, -2.4%).

## Other people's tests

`e2e/parity` found nothing in these hooks but the two tests that assert bytes and sizes. It did show that keeping variables
readable changed what is inlined, and when `append` starts on the stack. Both were mended. Its first difference was its own: it gave the two
runs different values of `PWD`. The hook in the HTTP parser first fitted only Go 1.26. Since a hook that does not fit now only warns,
`TestBuilds` and `e2e/parity` fail on that warning.

At 6fadab6, `-all -seed 4 -for 5s` gave the same result for 11,782 tests and subtests of 51 packages, through 305 pauses, 3,955 breakpoints,
161 stops, 59 steps and 538,343 hits. Only the three listed tests differed, and the one for `append`, which was mended later. One `lull break` gave no answer within a minute, beside grpc-go's
`test` package, at a load average of about 130. Three more runs of that package did not repeat it, and its cause is not known.
