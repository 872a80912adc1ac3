# The checker and two expected failures passed results that break promises

- **Found by** a model's audit of the tests, with forged records. A pause of 60 s passed after a leader's outage of 6 s.
- **Cause.** Each excuse was written for one run, and matched many more faults than that run's.
- **Fix.** `resume` judges every failure of the leader. Only failures that are in force double the tolerance. `jumps` also prints its raw figure.
  Harm to another follower excuses no election. A following coordinator's fault excuses no lost hit or snapshot, another host's no lost hit, and a step no lost snapshot.
  The expected failures for a first breakpoint's brake and for a dropped host have upper bounds.
  A failed request records its way, and only harm there excuses it. A gap beyond a queue needs a fault on the mail's way. A lost snapshot, or a refusal to read one, needs a fault that was in force.
  Only a stop may be let go, and only for a step or a record of its own time.
- **Tests.** `verify/check/excuses_test.go`, each of which fails with the earlier checker.
