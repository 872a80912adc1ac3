# Forks of large processes

## The problem

A process stands still while the kernel copies its page tables, so one of over 96 MiB was not forked. Its snapshots paused the fleet, and [at real sizes](real-sizes.md) 250 engineers left the clock a rate of 0.01.

## What a fork takes

| For 1 GiB, in ms | Small pages | Huge pages | Huge pages, each split by one write |
|---|---|---|---|
| The fork | 19 | 0.8 | 6 |
| Listing its pages with `PAGEMAP_SCAN` | 1.6 | 0.03 | 3.2 |
| The same with `smaps_rollup` | 11.6 | 0.16 | 5.8 |
| Reading the fork | 227 | 221 | 236 |
| Collapsing into huge pages | 646 | | 325 |

## Memory

The thread that collects a fork also guards it.
