# A saved snapshot of a plain build lacked constants and getters

Found by a model tester of the operator's tools. They worked in the fleet, and not in `lull open`.

**Cause.** They come from the build's source, which the file did not have.

**Fix.** It has the source that the coordinator keeps. That alone was not enough, since the libraries' files take some seconds to come. So `save` waits for them.

**Cost.** The file is larger, and shows the program's whole source to whoever has it.

**Test.** `TestASavedSnapshotHasItsBuildsSource`.
