# Holds as a state machine, and telling hosts apart

## Holds

Three faults had one cause: the rules were spread over the handlers, between calls that each took the lock. `set` asked only whether its user had a hold,
so anyone could pause and then change another's stop. A step that runs the fleet has no hold, so revoking its user, or `continue --force`, found nothing to end.

Now every rule is in `floor.Machine`, and a stop belongs to the first hold. Stopping the clock returns a number that the rules need at once. Passing the
machine a clock to call was the smaller change, but transcripts would then not show it. So it is an effect, whose answer is the next event, under the same lock.
A ticket or a breakpoint is checked under that lock too, which replaced taking a hold, checking again and undoing it.

## Revoking `eve`

Refusing unknown names was not enough: tickets need no database, so after a lost disk no name is known, and revoking must still work. A revocation now counts under
the name in lower case, added to the old counts for each spelling, so old tickets keep their meaning. A name near a known one is revoked, and the command fails.

## Hosts

A host was known by a random name in its disk. That fails both ways: a copied disk has the same one, and an emptied disk has another.
Hostnames alone fail too, since several agents may share a machine. So an agent says where it runs (boot, PID namespace, home), and the coordinator
asks whether the name's present holder still answers. One that does not is replaced, though it may only be cut off. If it returns, it joins under another name.
