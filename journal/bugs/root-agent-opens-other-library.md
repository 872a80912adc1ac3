# A root agent opened whatever a library's path led to

- **Found by** a reading of what the agent opens on a service's word.
- **Showed:** A process that knew the first page of a private Go program could name it as its plugin, and the agent opened it. A link or a pipe in a library's place was opened too.
- **Cause:** Five places opened a mapped file by its path, and none made sure that it was the mapped one.
- **Fix:** `proc.MappedFile` opens it through `map_files`, or by a path that leads to a regular file with the mapping's device and inode. Where `stat` and `maps` disagree on those, it maps the file and compares two lines of `maps`. A plugin that was replaced by a copy is still read, if the service's user may read that.
- **Cost:** None measured.
- **Test:** `TestAPluginThatIsNotMappedIsOpenedOnlyIfItsUserMayReadIt`, `TestAMappedFileIsNotWhateverItsPathLeadsTo`.
