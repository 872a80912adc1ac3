# Where the time goes in the standard case

## The question

One machine carries a tenth of the real-sized Fernhill, and its hosts share a kernel, a disk and no network. So it cannot say where the time goes at full size:
600 processes with real heaps and 40 builds, 20,000 requests/s, 250 engineers with 25 stepping, 100 logpoints, ten waiting stops and short live ones.
Which machines are busy, and with what? Which phase has the long tail, and who is in it?

With small heaps, that load needs [64 hosts of 4 cores](sixty-machines.md). This fleet has 66, over which the large heaps spread evenly. Three coordinators and the benchmark have a machine of 8 cores each.
