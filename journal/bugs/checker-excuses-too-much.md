# The checker and two expected failures passed results that break promises

- **Found by** a model's audit of the tests, with forged records. A pause of 60 s passed after a leader's outage of 6 s.
- **Cause.** Each excuse was written for one run, and matched many more faults than that run's.
- **Fix.** `resume` judges every failure of the leader. Only failures that are in force double the tolerance. `jumps` also prints its raw figure.
  Harm to another follower excuses no election. A following coordinator's fault excuses no lost hit or snapshot, another host's no lost hit, and a step no lost snapshot.
  The expected failures for a first breakpoint's brake and for a dropped host have upper bounds.
- **Tests.** `verify/check/excuses_test.go`, each of which fails with the earlier checker. A real record of the short form passes the tightened checks. No storm has been judged by them yet.
- **Still too wide.** Harm to any service excuses any failed request for 10 s, since a failed request's trail is not recorded. A leader's fault excuses a lost snapshot for as long.
  Any step in a breakpoint's life excuses its stops that were let go, and a record's are always excused. Any failure excuses `returned` beyond a queue.
