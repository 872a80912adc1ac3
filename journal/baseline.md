# The baseline: stop by broadcast

The first lull that did the whole job told every host to stop with one datagram, repeated every 50 ms (`internal/broadcast`).
Each host held its clock when it heard, went on from its own held value, and steered back to the others at up to 10%.
It is commit `dd55bb7789`, and the figures below were taken a few minutes before it, at `00d3ead`.
It is kept in history as the measure for later versions: `go run ./bench --lull PATH` takes a binary from any commit.

## Figures

`go run ./bench`, Fernhill at 25 processes, judged from the services' side. The one machine had 32 virtual cores and was
busy with builds (load average 20 to 40). Times are median / worst, in ms.

| | One machine, 50 stops | One machine, one 2-minute pause | 5 machines of 2 cores, 20 stops | One machine, five hosts 80 ms away, 20 stops |
|---|---|---|---|---|
| Worst skew | 7.0 | 1.4 | 17.1 | 405.9 |
| Hit to last stop | 0.9 / 3.7 | 1.0 | 2.6 / 13.0 | 83 / 163 |
| Largest jump | 2.7 | 0.0 | 0.5 | 1.2 |
| Hit to full stack | 64 / 141 | 118 | 65 / 132 | 1,051 / 1,364 |
| `continue` to all running | 17 / 25 | 18 | 14 / 18 | 97 / 109 |
| Checker | clean | clean | clean | 6 election events, 1 failed request |

The baseline beside later commits, on a quiet machine, is in [performance](../docs/performance.md).

## What it showed

- With no slow host a broadcast is good enough most of the time, but nothing bounds it: one late host out of five real ones
  already gave 17 ms.
- With slow hosts the error adds up. Each stop leaves a slow host up to 80 ms ahead, and stops came faster than steering
  took that back, so skew reached five times the delay.
- Reading the stack, not stopping, took most of the time. Its JSON was 307 KB, mostly long renderings of contexts and clients.
