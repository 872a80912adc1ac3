# systemd would have stopped restarting a daemon that failed quickly

Found by reading the units.

**Cause.** By default systemd gives up after five starts in 10 s, even with `Restart=always`.

**Fix.** All three units have `StartLimitIntervalSec=0`.

**Test.** There is none, and this setting has not been tried under systemd.
