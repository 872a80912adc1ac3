# A right hit has a doubt, since passes in shares have no times

Open. The mark is true: the coordinator cannot tell that the hit is right.

**How it shows.** One host uses up its share of a count in a burst, and its next passes wait while another host gives its share back. If that takes over 15 ms, as on full cores, a hit among them says that it was counted after passes that may be later.

**Cause.** A pass under a share is one atomic add in its process. So all that is known of its time is that it came before the report.

**To try.** The trap stub could store the time of the counter's latest pass. That would cost every miss a reading of the clock and a second write to a shared line.

**Test.** `TestAHitAfterAReturnedShareHasNoDoubt` in `internal/coordinator/counts` is expected to fail.
