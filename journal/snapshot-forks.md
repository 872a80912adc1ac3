# Snapshots with no pause

## The problem

A snapshot was a short pause of the whole fleet. So it could not be taken while a host was silent or the fleet ran for a step, and an idle snapshot breakpoint made each lost host cost everyone 8 s.
With 60 engineers, the pauses and their ramps left the clock a rate of 0.1 to 0.6.

## Options

| Design | Why, or why not |
|---|---|
| Freeze each process for its copy | Measured earlier: 4 to 45 ms with its clock running, and longer if its agent stalls. Ten copies must also fit in the time that the request can wait. |
| Hold the host's clock for that | Hides 10 ms, which is too little for a host with several of the request's processes, and spends the skew. |
| Copy while it runs, and compare pages before and after | Not built. A page that changes and changes back would lie, and the busiest pages would be missing. |
| Write-protect with `userfaultfd` | Not built. With no privilege, the kernel's own writes then fail, and containers' filters forbid the call. |
| **Fork** | The kernel makes a copy of one moment for the price of the page tables. All else happens after the request has gone on, and a full buffer holds nobody. |
