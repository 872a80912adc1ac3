# One format for every copy of a process

## The problem

A capture and a stop's stack were an `image`: ranges of bytes, with threads of one type, as CBOR with numbers for keys. A snapshot, a kept stop and a record's step were a `dump`: pages in chunks, with threads of two other types, as CBOR with names.
Each had its own index, its own rules for a read that fails, and its own `target.Process`. A dump stored Go structs of the trap as they happened to be, and neither said which architecture it was of.

Three changes are planned, and each would have had to be made twice or been a migration: masks of live words, deltas against an earlier copy, and bytes that stay on hosts.
In a prototype that re-encoded 40 of Fernhill's snapshots, only 20 of 101 MB were live, while 45 MB of pages changed each time. So neither masks nor deltas did much alone, at 9.2 and 3.5 MB a snapshot against 16.1. Together, in chains of at most eight, they took 1.04 MB.

## Options

| Option | Judgement |
|---|---|
| A third format, with both others converted | Every stored stack would need converting or a second decoder, for nothing that the image's keys cannot give. |
| The dump for both | A capture is 64 KB of small objects. Whole pages would multiply that, and it has no place for words that changed under the copy. |
| ELF core files | Other tools could open them. But they cannot say "not captured", share pages between steps, or be read by the chunk when compressed. An export can be added. |
| **The image for both** | Stored stacks are already in it. Only dumps need a decoder, of 60 lines. |

Old files are converted as they are read, and not rewritten. Users keep saved files, so the decoder must stay in any case. A rewrite would also change hashes that three coordinators have agreed on, and would need room for up to 40 GB more.

## The format

An image is a CBOR map with numbers for keys. A number is never used again, and an absent field means what it meant before it existed.

| Part | What it has |
|---|---|
| What it is | The architecture; the scope, which is a request or the process; the manner of standing still, which is parked, forked or paused; the moment, on the fleet's clock; the build and where that was loaded; why it is not whole |
| Threads | One type for all: general registers as a list in DWARF's order, the PC, flags, float registers as bytes, and the hit's number |
| Memory | Four lists, of which the first that has an address decides: the same as in a base image, copied, zero, and mapped but left out. Words that changed under the copy fail. |
| Contents | Those of the copied ranges, one after another: in the image itself, or in chunks of 64 KiB, or still on their host |
| The request | Its goroutines and chain, for an image that lacks the call records |

`image.Memory` has the one rule for a read. An `image.Store` gives it contents and bases: a snapshot's file is one, and a host's buffer another. `target.Copy` is the one `target.Process` over an image.

There are two containers, since their jobs differ. A hit holds its stack's images inline, in S2, so they are in the hit's own commit. A snapshot's file holds images and chunks as checksummed blocks, and lists them by moment. Its mark is now 3.

## How the planned changes fit

Each chunk names its own coding and place. That is what the dump lacked: it had one flag for all its chunks, and a place was a pair with no room for more.

| Change | What is added | What old data means |
|---|---|---|
| Masks of live words | A coding whose chunk is 1 KiB of mask, and then the live words. The store fails a read of a dead word as left out. | Codings 0 and 1 have every word. |
| Deltas | A coding with a second mask, of the words that are as in the base. `Same` already does that for whole ranges, and `Store.Base` already walks and bounds the chain. | No chunk refers to the base. |
| A base in another snapshot, and bytes in hosts' segments | Key 4 of a chunk names its segment. `Base` is a chunk too, so it gets that for nothing. A store that asks hosts takes the file's place. A member names its image's segment beside its block. | No segment means the image's own file. |
| Keeping only the request's pages after an hour | A new image with fewer ranges and the same `Mapped`, so the rest reads as left out | |
| Another architecture | Another name, and that architecture's registers in the same fields | No name means amd64. |

Masks and deltas were later built as [layers](snapshot-layers.md). At the time none of these was, and the code has no unused field for them. A coding or an architecture that this release does not know is refused by name. A segment's key would be ignored, so the release that adds it must raise the file's mark, as any change of a stored format does.

## What is still two

- A snapshot's manifest stores its hit's thread as the trap's struct, since several hits of one pause share an image and private steps read that field. Another architecture needs one more field there.
- There are still two makers: `image/copier` follows types for a request, and `snapshot/dump` lists pages for a process. The copier can now read a fork, which is how [a snapshot's stack is stored first](bugs/read-snapshot-goes-with-leader.md).
- Snapshots still pass through a host's buffer and the leader.

## Cost

A request's thread now keeps its flags and 160 bytes of float state, so that private steps could run from any image. A chunk's place takes about four bytes more.
Outside tests, the change added about 950 lines and removed 720, moves included. The decoder for dumps, the store's interface and the fields' comments outweigh the second reader that went.

## Tests

`TestStackOfFormat3Opens`, `TestASnapshotOfFormat1Opens` and `TestASnapshotOfFormat2OpensWhole` read bytes that earlier releases wrote, and e2e/release opens each release's snapshots and saved files.
`FuzzImage` compares every read that succeeds with a search for each byte. `FuzzDump` and `FuzzManifest` give both decoders any bytes under good checksums.
