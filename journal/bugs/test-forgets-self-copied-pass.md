# A test of a lost disk expected no pass to have copied itself

Found by `TestCountedPassesThatWaitForAReaderOutliveTheirDisk`, which failed once on busy cores.

- **How it showed.** Five passes never all became undecided. Halting the agent for the first pass gave four undecided, and one counted.
- **Cause.** A thread whose agent is late copies itself. The next agent rightly reads that copy, and counts the pass.
- **Fix.** The undecided and the counted passes must add up to exactly five, and no more may be counted than have copied themselves. The product is unchanged.
