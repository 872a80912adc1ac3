# `lull recover` is refused in a lone fleet that once had three coordinators

- **Found by:** a model tester of backups and restores.
- **How it shows:** A fleet goes on with one coordinator, after `--alone` or `--restore`. When that loses its database, `lull recover` says that a host knows of several coordinators, and names those that are long gone. A start with `--alone`, which the refusal advises, works.
- **Cause:** A host keeps the last list of several that it has heard, and [the refusal](recover-supersedes-two-sound-disks.md) goes by that list.
- **Open:** Nothing was built. A founder on an old disk also says that it is alone, so a host that forgot the list at that word would let a recovery supersede two sound disks.
  The list needs the era in which it was heard, and the answer that carries it names none.
- **Test:** `TestAFleetThatWentOnAloneRecoversLikeAnyLoneOne`, which is expected to fail.
