# A fleet file's value was cut at a comma, or lost its first word

`env: {HOSTS: a,b}` gave `HOSTS=a` and an empty variable `b`. `PASSWORD: !abc` and `PASSWORD: &abc` gave an empty password. Nothing said so.

**Cause.** YAML reads those as a second key, a tag and an anchor.

**Fix.** Each is refused, with its line and the advice to use quotes. Joining the parts again would have been a guess.

**Test.** `TestAValueThatYAMLWouldCutIsRefused` in `internal/fleetfile`.
