# Which pages a snapshot has

## The problem

The first rule was "a touched page is copied, an untouched anonymous page is zero, and 16 MiB of files". It left out shared memory
that the process had written, mappings of over 256 GiB, protected pages and the huge page of zeros. It took a System V segment with
the id 0 for anonymous memory, and so read it as zeros. One `memfd_secret` page failed the whole copy.

So the oracle came first: `TestRandomMappingsAgreeWithTheKernel` has a child make 24 random mappings and do random things to them,
and compares each page with `/proc/PID/mem`. The old code passed none of its first 24 seeds. Half of them did not end within 4 s. The likely
cause is that `process_vm_readv` waits for a `userfaultfd`'s handler, which is frozen. That fault, and untouched pages that are not zero
under such a handler, were known only from this test.

## Decisions

| Question | Chosen | Why, and what else was considered |
|---|---|---|
| Listing pages | `PAGEMAP_SCAN`, or else the entries of `pagemap` | Entries cost 8 bytes for each page, there or not, so they cannot list a terabyte. The scan needs Linux 6.7. The test runs both ways on every seed. |
| Reading them | `process_vm_readv` for pages that are present, and `/proc/PID/mem` for the rest and after any failure | The second reads protected pages and never waits for a handler, but goes a page at a time. |
| Proving zeros | One read of a missing page in each anonymous mapping | It fails under a `userfaultfd`. `smaps` says so with no side effect, and was built first. But the kernel visits every page to write it: beside the copy, a partial copy of a 1 GB heap took 57 to 64 ms against 33 to 43. |
| Shared pages that are not in the page tables | `SEEK_DATA` on the file, as the kernel's documentation of `pagemap` advises | Reading a hole would allocate it. Files on FUSE or a network are not even opened, since their server may be frozen. Without privilege nothing leads to a nameless file, and `mincore` answers only for the caller's own mappings, so that stays a limit. |
| Who wrote a shared page | Any that is writable or nameless counts as written | The page tables do not say. |
| Large shared memory | It comes after all private memory | Otherwise a database's mapped file would turn every snapshot of its process into a small partial one. |

The copy costs what it did. Medians of 15, in three turns on four cores of a busy machine, old and new:

| ms | Old | New |
|---|---|---|
| 10 MB | 3.1, 3.9, 3.0 | 3.2, 4.1, 4.0 |
| 1 GB, whole | 172, 214, 221 | 203, 217, 214 |
| 1 GB, in part | 44, 54, 60 | 51, 63, 64 |

The machine had no swap and no reserved huge pages. The test asks for both, and uses them where they exist. Write-protected
missing pages, which the kernel lists as swapped, did take the path of swapped ones.

## Storage

- **One order of steps.** `base/statefile` syncs the data, names the file and syncs the folder. A draft is an `O_TMPFILE`, so no
  handler of signals or sweep is needed to keep services' memory from being left behind.
- **Builds are named first and synced later,** since the first stop in a new build waits for its binary. A snapshot waits for that sync.
- **Evict after storing.** Making room as a snapshot grew cost its owner all her others when it then proved too large. Its size is
  not known until it has been compressed. Keeping a quarter of the quota empty would have cost everyone that room, so drafts may go a quarter over it.
- **Weigh before decoding.** One byte of CBOR can stand for a struct of a kilobyte, and zstd packs 32 MiB of them into 1 KB. The
  library's limit on an array's length does not stop arrays in arrays, and a low one would refuse real dumps of a million ranges. So
  `base/weighed` adds up the memory first, by the value's type. The format did not change.
