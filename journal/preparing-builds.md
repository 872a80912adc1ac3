# Preparing builds before their first breakpoint

## The problem

A build's first breakpoint took 370 to 480 ms on four threads, where its limit is about 70. A trace of the calls showed four parts, one after another.

| Part | ms |
|---|---|
| The binary comes at 200 MiB/s, and is then read three times to check it | 190 to 210 |
| The reader inflates the DWARF | 55 to 75 |
| It indexes every unit, and places the breakpoint | 50 to 55 |
| The hosts ask for the roots | 35 to 90 |

Then every other build came and was loaded, since any may be a caller. That burst is what [puts the brake on](bugs/first-breakpoint-brakes.md).
Sending builds ahead at full speed had been tried before, and cost a young fleet 10% of its throughput.

## Options

| Option | Result |
|---|---|
| **Fetch and load each build ahead, slowly** | Chosen. The first breakpoint took 42 ms in a fleet that was 100 s old. |
| **Pace an awaited build by its host's idle cores,** and list its roots beside its first plan | Chosen, for builds that are too young. Together they gave 290 ms. The roots' share fell from 95 ms to 15, and the transfer's from 210 to 150. |
| **Check the file once, and reuse each part's memory** | Chosen. A profile put these at 9 ms of waiting, and at 45 ms of CPU time in page faults. They were not timed alone. |
| Send only the sections that are needed | Not built. A plan reads the code, the runtime's tables, the DWARF and the annotations, which are nearly all of the file. |
| Have `lull build` write the tables | Not built. It could save only the second and third parts, for a larger binary, and nothing for a plain build. |
| Inflate the DWARF while the rest comes | Not built. It could save 35 ms, but a reader would have to open a file that is not whole yet. |
| Begin sooner on a host with idle cores | Not built. The coordinator's cores may be busy when the host's are not. |

## What it costs

A build that has run for 10 s comes at 4 MiB/s. Its reader then works for a tenth of the time. Builds take turns, and the one with the most processes goes first.
Fernhill's six builds took 55 s. Meanwhile the daemons together used 5% of one core more than afterwards. The reader grew from 28 MB to 230 MB.

On three saturated cores, that was about 2% of Fernhill's throughput. So a host whose cores are full puts its build off. A fleet whose hosts are always full therefore gains nothing, and its first breakpoint still brakes.

The host that sends a build keeps a copy, in case a lone coordinator loses its disk. That copy is also written slowly, with a sync after each piece, since one large sync could delay a service's own.

## What is left

- The first `lull break` of each user asks every host what will notice a pause. On 60 machines that took 392 ms, of which 337 were one host's.
  Setting the breakpoint meanwhile would hide that, but the manual promises the warning before the first pause.
- A host that stays full holds up the builds after its own.
