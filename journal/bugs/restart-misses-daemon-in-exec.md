# `restart` returned early if a wrapper's daemon was in the middle of an exec

`TestRestartOfAWrapperReturnsWithItsProgramArmed/daemon` failed in 4 of 96 runs on crowded cores.

**Cause.** A process has no record of its family between an exec and the agent's work on it. The service then seemed to have ended and left nothing.

**Fix.** A process with the launch's mark also keeps the service from counting as ended.
